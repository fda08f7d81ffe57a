package dev.tiller.controller.agent;

import dev.tiller.controller.backup.BackupEnvironment;
import dev.tiller.controller.backup.BackupFailures;
import dev.tiller.controller.backup.ShardUpload;
import dev.tiller.controller.wire.CutReport;
import dev.tiller.controller.wire.CutShard;
import dev.tiller.controller.wire.UploadCut;
import dev.tiller.shard.replica.CutSource;
import dev.tiller.shard.replica.CutSource.ShardCut;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * A broker's side of {@link BackupJob}: uploads the shards that the last request lists, within its
 * rate limit. Without requests, the cut's snapshots expire, which ends the uploads. Owned by the
 * agent's loop.
 */
final class CutUploader {
  /** Each may buffer a part of an S3 upload. */
  private static final int MAX_RUNNING_COUNT = 2;

  /** Unused rate that an upload may still spend, because timers fire late. */
  private static final int MAX_BURST_MS = 20;

  private static final class Upload {
    final ShardUpload copier;
    final long maxBytesPerS;
    CutShard progress = CutShard.getDefaultInstance();
    boolean isStarted;
    boolean isCancelled;

    /** Whether it counts towards {@link #MAX_RUNNING_COUNT}. */
    boolean isRunning;

    Upload(ShardUpload copier, long maxBytesPerS) {
      this.copier = copier;
      this.maxBytesPerS = maxBytesPerS;
    }
  }

  private final AgentEnvironment environment;
  private final BackupEnvironment backups;

  /** By shard ID, in the order in which they start. */
  private final Map<Integer, Upload> uploads = new LinkedHashMap<>();

  private long cutNumber;
  private long lastRequestMs;
  private int runningCount;

  /** The time at which the rate limit has covered all bytes written so far. */
  private double nextPageMs = Double.NEGATIVE_INFINITY;

  CutUploader(AgentEnvironment environment) {
    this.environment = environment;
    backups = environment.backups();
  }

  CutReport handleRequest(UploadCut request) {
    CutSource cuts = backups.cuts();
    if (request.getFinished()) {
      cuts.releaseCuts(request.getCutNumber());
    }
    CutReport.Builder report = CutReport.newBuilder().setLastCutNumber(cuts.getLastCutNumber());
    if (request.getCutNumber() < cutNumber) {
      return report.build();
    }
    retainUploads(
        request.getCutNumber() == cutNumber ? Set.copyOf(request.getShardIdsList()) : Set.of());
    cutNumber = request.getCutNumber();
    lastRequestMs = environment.loop().getMonotonicMs();

    Map<Integer, ShardCut> cutsByShard = new HashMap<>();
    for (ShardCut cut : cuts.listCuts(cutNumber)) {
      cutsByShard.put(cut.getShardId(), cut);
      report.addShards(describeShard(cut));
    }
    for (int shardId : request.getShardIdsList()) {
      ShardCut cut = cutsByShard.get(shardId);
      if (cut != null && !uploads.containsKey(shardId)) {
        addUpload(request, cut);
      }
    }
    startUploads();
    return report.build();
  }

  private CutShard.Builder describeShard(ShardCut cut) {
    Upload upload = uploads.get(cut.getShardId());
    return (upload == null ? CutShard.newBuilder() : upload.progress.toBuilder())
        .setShardId(cut.getShardId())
        .setStartKey(cut.getRange().start())
        .setEndKey(cut.getRange().end())
        .setSizeBytes(cut.getSizeBytes());
  }

  private void addUpload(UploadCut request, ShardCut cut) {
    if (uploads.isEmpty()) {
      environment.loop().schedule(CutSource.RETENTION_MS, this::expireUploads);
    }
    ShardUpload copier =
        new ShardUpload(backups.locations(), request, cut, environment.random().nextLong());
    uploads.put(cut.getShardId(), new Upload(copier, request.getMaxBytesPerS()));
  }

  /** Drops the credentials of a backup whose coordinator is gone. */
  private void expireUploads() {
    long delayMs = lastRequestMs + CutSource.RETENTION_MS - environment.loop().getMonotonicMs();
    if (delayMs <= 0) {
      retainUploads(Set.of());
    } else if (!uploads.isEmpty()) {
      environment.loop().schedule(delayMs, this::expireUploads);
    }
  }

  private void retainUploads(Set<Integer> shardIds) {
    uploads.forEach(
        (shardId, upload) -> {
          if (!shardIds.contains(shardId)) {
            cancelUpload(upload);
          }
        });
    uploads.keySet().retainAll(shardIds);
  }

  /** The next upload need not wait for its thread, which a hung directory may never return. */
  private void cancelUpload(Upload upload) {
    upload.isCancelled = true;
    if (upload.isRunning) {
      backups.submitCleanup(upload.copier.getStorage(), upload.copier::cancelRequests);
      releaseSlot(upload);
    }
  }

  private void releaseSlot(Upload upload) {
    if (upload.isRunning) {
      upload.isRunning = false;
      runningCount--;
    }
  }

  private void startUploads() {
    for (Upload upload : uploads.values()) {
      if (!upload.isStarted && runningCount < MAX_RUNNING_COUNT) {
        upload.isStarted = true;
        upload.isRunning = true;
        runningCount++;
        environment.loop().execute(() -> copyPage(upload));
      }
    }
  }

  private void copyPage(Upload upload) {
    if (upload.isCancelled) {
      finishUpload(upload);
      return;
    }
    environment.runWhenComplete(
        backups.submitLimitedTask(upload.copier.getStorage(), upload.copier::copyPage),
        progress -> onPageCopied(upload, progress),
        exception -> {
          String error = BackupFailures.toFailure(exception).getDetail();
          upload.progress = CutShard.newBuilder().setError(error).build();
          finishUpload(upload);
        });
  }

  private void onPageCopied(Upload upload, CutShard progress) {
    long pageBytes = progress.getWrittenBytes() - upload.progress.getWrittenBytes();
    upload.progress = progress;
    long nowMs = environment.loop().getMonotonicMs();
    nextPageMs =
        Math.max(nextPageMs, (double) (nowMs - MAX_BURST_MS))
            + 1000.0
                * pageBytes
                / Math.min(upload.maxBytesPerS, backups.cuts().recordCopiedBytes(pageBytes));
    Runnable next = progress.hasResult() ? () -> finishUpload(upload) : () -> copyPage(upload);
    if (nextPageMs < nowMs + 1) {
      next.run();
    } else {
      environment.loop().schedule((long) nextPageMs - nowMs, next);
    }
  }

  private void finishUpload(Upload upload) {
    backups.submitCleanup(upload.copier.getStorage(), upload.copier::close);
    releaseSlot(upload);
    startUploads();
  }
}
