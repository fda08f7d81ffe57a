package dev.tiller.controller.agent;

import dev.tiller.backup.BackupIds;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.backup.BackupCompletion;
import dev.tiller.controller.backup.BackupEnvironment.LocationTask;
import dev.tiller.controller.backup.BackupFailures;
import dev.tiller.controller.backup.UploadPlan;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.CutReport;
import dev.tiller.controller.wire.CutShard;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.StartCut;
import dev.tiller.controller.wire.UploadCut;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.BackupStatus;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Coordinates one backup: has the controller make a cut, reads the catalog, has one replica upload
 * each shard, and writes the manifest. It exists only in this broker's memory. See {@code
 * docs/internals/backup.md}. Owned by the agent's loop.
 */
final class BackupJob {
  private static final int POLL_INTERVAL_MS = 200;

  /** For the cut and the catalog, which need a leader of every shard. */
  private static final int CUT_TIMEOUT_MS = 30_000;

  /** A deferred follower reaches the cut within this time. */
  private static final int FOLLOWER_DELAY_MS = 1000;

  private static final int SILENCE_TIMEOUT_MS = 10_000;
  private static final int STALL_TIMEOUT_MS = 120_000;
  private static final int MISSING_SHARD_TIMEOUT_MS = 30_000;

  /** Exactly one of these is called. */
  interface Listener {
    void onCompleted(BackupStatus status);

    void onFailed(Failure failure);
  }

  private final AgentContext context;
  private final EventLoop loop;
  private final Listener listener;
  private final long createdAtMs;
  private final int idSuffix;
  private final UploadPlan plan;
  private final UploadCut.Builder request;
  private final List<BrokerPoller> pollers = new ArrayList<>();
  private long cutDeadlineMs;
  private long lastHealthyMs;
  private long uploadStartMs;
  private boolean isUploading = true;

  BackupJob(AgentContext context, BackupStorage storage, long maxBytesPerS, Listener listener) {
    this.context = context;
    this.listener = listener;
    loop = context.getLoop();
    createdAtMs = loop.getWallClockMs();
    idSuffix = context.environment().random().nextInt();
    plan = new UploadPlan(context.metadata().getCluster().getReplicaCount());
    request =
        UploadCut.newBuilder()
            .setBackupId(BackupIds.createId(createdAtMs, idSuffix))
            .setStorage(storage)
            .setMaxBytesPerS(maxBytesPerS);
  }

  /**
   * Lists the location first, so that an unusable one supersedes no other backup. The ID changes if
   * the location has a higher one.
   */
  void start() {
    useLocation(
        location -> BackupIds.createNextId(location, createdAtMs, idSuffix),
        backupId -> {
          request.setBackupId(backupId);
          cutDeadlineMs = loop.getMonotonicMs() + CUT_TIMEOUT_MS;
          requestCut();
        },
        this::failUploads);
  }

  BackupStatus getStatus() {
    return BackupStatus.newBuilder()
        .setBackupId(request.getBackupId())
        .setCreatedAtMs(createdAtMs)
        .setCopiedBytes(plan.getWrittenBytes())
        .setTotalBytes(plan.estimateTotalBytes())
        .build();
  }

  /** Fails the backup, unless it is writing its manifest or has ended. */
  void cancel(String reason) {
    failUploads(Failures.create(FailureCode.CONFLICT, reason));
  }

  private void requestCut() {
    if (isUploading) {
      context
          .client()
          .getController()
          .sendRequest(
              InternalRequest.newBuilder().setStartCut(StartCut.getDefaultInstance()),
              response -> {
                request.setCutNumber(response.getCutNumber());
                fetchCatalog();
              },
              failure -> retryOrFail(failure, this::requestCut));
    }
  }

  /** An earlier catalog could lack a queue of which the cut has messages. */
  private void fetchCatalog() {
    context
        .client()
        .fetchMetadata(
            context.client().getController(),
            0,
            update -> startUploads(ClusterMetadata.fromRecords(update.records())),
            failure -> retryOrFail(failure, this::fetchCatalog));
  }

  private void retryOrFail(Failure failure, Runnable retry) {
    if (isUploading
        && Failures.isRetriable(failure.getCode())
        && loop.getMonotonicMs() < cutDeadlineMs) {
      loop.schedule(POLL_INTERVAL_MS, retry);
    } else if (failure.getCode() == FailureCode.UNSUPPORTED_VERSION) {
      failUploads(failure);
    } else {
      cancel(failure.getDetail());
    }
  }

  private void startUploads(ClusterMetadata metadata) {
    uploadStartMs = loop.getMonotonicMs();
    lastHealthyMs = uploadStartMs;
    for (BrokerRecord broker : metadata.getBrokers()) {
      BrokerPoller poller = new BrokerPoller(broker);
      pollers.add(poller);
      poller.sendRequest();
    }
    advanceUploads(
        new BackupCompletion(
            request.getBackupId(), createdAtMs, metadata.getCluster(), metadata.listRecords()));
  }

  private void advanceUploads(BackupCompletion completion) {
    if (!isUploading) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    pollers.forEach(poller -> poller.checkTimeouts(nowMs));
    plan.assignShards(/* awaitsAllHolders= */ nowMs - uploadStartMs < FOLLOWER_DELAY_MS);
    UploadPlan.Problem problem = plan.findProblem();
    List<ShardBackup> results = plan.findResults();
    if (results != null) {
      isUploading = false;
      useLocation(
          location -> completion.writeManifest(location, results),
          this::recordBackup,
          listener::onFailed);
    } else if (problem != null
        && (problem.isPermanent() || nowMs - lastHealthyMs > MISSING_SHARD_TIMEOUT_MS)) {
      cancel(problem.description());
    } else {
      lastHealthyMs = problem == null ? nowMs : lastHealthyMs;
      loop.schedule(POLL_INTERVAL_MS / 2, () -> advanceUploads(completion));
    }
  }

  /** The backup is complete even if the controller does not learn of it, which raises an alert. */
  private void recordBackup(BackupManifest manifest) {
    long sizeBytes = manifest.getShardsList().stream().mapToLong(BackupReader::getSizeBytes).sum();
    BackupStatus status =
        getStatus().toBuilder()
            .setCopiedBytes(sizeBytes)
            .setTotalBytes(sizeBytes)
            .setClusterId(manifest.getClusterId())
            .build();
    context
        .client()
        .getController()
        .sendRequest(
            InternalRequest.newBuilder().setRecordBackupCreatedAtMs(createdAtMs),
            response -> listener.onCompleted(status),
            failure -> listener.onCompleted(status));
  }

  private void failUploads(Failure failure) {
    if (isUploading) {
      isUploading = false;
      listener.onFailed(failure);
    }
  }

  private <T> void useLocation(
      LocationTask<T> task, Consumer<T> onSuccess, Consumer<Failure> onFailure) {
    context
        .environment()
        .runWhenComplete(
            context.environment().backups().submitTask(request.getStorage(), task),
            onSuccess,
            exception -> onFailure.accept(BackupFailures.toFailure(exception)));
  }

  /** Exchanges the plan for a broker's report. Its last request releases the cut. */
  private final class BrokerPoller {
    private final BrokerRecord broker;
    private long lastAnswerMs = uploadStartMs;
    private long lastProgressMs = uploadStartMs;
    private long writtenBytes;

    BrokerPoller(BrokerRecord broker) {
      this.broker = broker;
    }

    void sendRequest() {
      UploadCut.Builder upload =
          isUploading
              ? request.clone().addAllShardIds(plan.listShardIds(broker.getBrokerId()))
              : UploadCut.newBuilder().setCutNumber(request.getCutNumber()).setFinished(true);
      Runnable repeat =
          upload.getFinished()
              ? () -> {}
              : () -> loop.schedule(POLL_INTERVAL_MS, this::sendRequest);
      context
          .client()
          .getAgent(broker.getAddress())
          .sendRequest(
              InternalRequest.newBuilder().setUploadCut(upload),
              response -> {
                onReport(response.getCutReport());
                repeat.run();
              },
              failure -> repeat.run());
    }

    void checkTimeouts(long nowMs) {
      if (nowMs - lastAnswerMs > SILENCE_TIMEOUT_MS) {
        plan.applyReports(broker.getBrokerId(), List.of());
      }
      if (nowMs - lastProgressMs > STALL_TIMEOUT_MS) {
        plan.failUploads(broker.getBrokerId(), "the upload makes no progress");
      }
    }

    private void onReport(CutReport report) {
      if (report.getLastCutNumber() > request.getCutNumber()) {
        cancel("a later backup has superseded it");
      }
      lastAnswerMs = loop.getMonotonicMs();
      long reportedBytes =
          report.getShardsList().stream().mapToLong(CutShard::getWrittenBytes).sum();
      if (reportedBytes != writtenBytes || plan.listShardIds(broker.getBrokerId()).isEmpty()) {
        lastProgressMs = lastAnswerMs;
      }
      writtenBytes = reportedBytes;
      plan.applyReports(broker.getBrokerId(), report.getShardsList());
    }
  }
}
