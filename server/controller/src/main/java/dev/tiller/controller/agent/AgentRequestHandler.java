package dev.tiller.controller.agent;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.wire.GetIncarnation;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.ListReplicas;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.AgentResponse;
import dev.tiller.protocol.wire.BrokerDescription;
import dev.tiller.protocol.wire.CreateBackup;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetRouting;
import dev.tiller.protocol.wire.LocalReplica;
import dev.tiller.protocol.wire.LookupQueue;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.RestoreCluster;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.protocol.wire.VouchForDisk;
import dev.tiller.protocol.wire.VouchResult;
import dev.tiller.shard.AuditLog;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests that a broker's control agent serves. Owned by the agent's loop. */
final class AgentRequestHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(AgentRequestHandler.class);

  private final AgentContext context;
  private final LocalView localView;
  private final MetadataSynchronizer synchronizer;
  private final BooleanSupplier isStopping;
  private final BootstrapParticipant bootstrap;
  private final BackupCoordinator backups;
  private final CutUploader uploader;
  private final long incarnation;
  private boolean isProbingStore;

  AgentRequestHandler(
      AgentContext context,
      LocalView localView,
      MetadataSynchronizer synchronizer,
      BooleanSupplier isStopping,
      long incarnation) {
    this.context = context;
    this.localView = localView;
    this.synchronizer = synchronizer;
    this.isStopping = isStopping;
    bootstrap = new BootstrapParticipant(context, localView.getDiskOrigin());
    backups = new BackupCoordinator(context);
    uploader = new CutUploader(context.environment());
    this.incarnation = incarnation;
  }

  void onReplicasStarted() {
    bootstrap.onReplicasStarted();
  }

  void onCall(Call call) {
    Request request = call.getRequest();
    try {
      switch (request.getBodyCase()) {
        case GET_ROUTING -> sendRouting(call);
        case LOOKUP_QUEUE -> lookUpQueue(call, request.getLookupQueue());
        case AGENT -> handleAgentRequest(call, request.getAgent());
        default -> throw RequestChecks.createUnknownRequestRefusal();
      }
    } catch (RefusalException refusal) {
      call.fail(refusal.getFailure());
    }
  }

  private void sendRouting(Call call) {
    if (context.getClusterId().isEmpty()) {
      throw context.createNoClusterRefusal();
    }
    GetRouting request = call.getRequest().getGetRouting();
    localView.pollRouting(
        routing ->
            call.respond(
                Response.newBuilder().setRouting(PartialRouting.selectShards(routing, request))));
  }

  private void lookUpQueue(Call call, LookupQueue request) {
    String name = request.getName();
    RequestChecks.requireAnyRight(call.getPrincipal(), name);
    if (!request.getVerify() && context.metadata().findDestinationByName(name) != null) {
      answerLookup(call, request, null);
    } else if (request.getCacheOnly() && !request.getVerify()) {
      synchronizer.requestRefresh();
      answerLookup(call, request, null);
    } else {
      synchronizer.refreshFromController(failure -> answerLookup(call, request, failure));
    }
  }

  private void answerLookup(Call call, LookupQueue request, @Nullable Failure refreshFailure) {
    String name = request.getName();
    QueueRecord queue = context.metadata().findDestinationByName(name);
    if (queue != null && (refreshFailure == null || !request.getVerify())) {
      // The cache may accept a revoked token, so the answer has only what a send or receive needs.
      QueueDescriptor.Builder descriptor =
          QueueDescriptor.newBuilder().setName(name).setQueueId(queue.getQueue().getQueueId());
      descriptor.setMinSendDateMs(queue.getMinSendDateMs());
      if (queue.getQueue().getSettings().hasSqs()) {
        descriptor.getSettingsBuilder().setSqs(queue.getQueue().getSettings().getSqs());
      }
      call.respond(Response.newBuilder().setQueue(descriptor));
    } else if (refreshFailure != null) {
      call.fail(refreshFailure);
    } else {
      call.fail(RequestChecks.createQueueNotFoundRefusal(name).getFailure());
    }
  }

  private void handleAgentRequest(Call call, AgentRequest request) {
    if (request.hasInternal()) {
      handleInternalRequest(
          call, RequestChecks.parseInternalRequest(call.getPrincipal(), request.getInternal()));
      return;
    }
    RequestChecks.requireClusterRight(
        call.getPrincipal(),
        request.hasDescribeBroker() ? Principal.Right.READ : Principal.Right.ADMIN);
    switch (request.getBodyCase()) {
      case INIT_CLUSTER -> {
        ClusterInitialization initialization =
            new ClusterInitialization(context, call, request.getInitCluster());
        runAfterAudit(call, "init_cluster", request.getInitCluster(), initialization::start);
      }
      case RESTORE_CLUSTER -> {
        RestoreCluster restore = request.getRestoreCluster();
        RestoreCluster.Builder audited = restore.toBuilder();
        audited.getStorageBuilder().clearS3Credentials();
        ClusterInitialization initialization = new ClusterInitialization(context, call, restore);
        runAfterAudit(call, "restore_cluster", audited.build(), initialization::start);
      }
      case CREATE_BACKUP -> createBackup(call, request.getCreateBackup());
      case VOUCH_FOR_DISK -> vouchForDisk(call, request.getVouchForDisk());
      case DESCRIBE_BROKER -> localView.pollReplicas(reports -> describeBroker(call, reports));
      default -> throw RequestChecks.createUnknownRequestRefusal();
    }
  }

  private void createBackup(Call call, CreateBackup request) {
    if (!request.getBackupId().isEmpty()) {
      backups.awaitBackup(call, request.getBackupId());
      return;
    }
    backups.acceptRequest(request, call.getRequest().getTicket());
    CreateBackup.Builder audited = request.toBuilder();
    audited.getStorageBuilder().clearS3Credentials();
    runAfterAudit(call, "create_backup", audited.build(), () -> backups.startBackup(call, request));
  }

  private void handleInternalRequest(Call call, InternalRequest request) {
    InternalResponse.Builder response = InternalResponse.newBuilder();
    switch (request.getBodyCase()) {
      case FETCH_METADATA ->
          sendInternalResponse(
              call, response.setMetadataPage(synchronizer.serveFetch(request.getFetchMetadata())));
      case LIST_REPLICAS -> sendReplicaList(call, request.getListReplicas());
      case GET_INCARNATION -> sendIncarnation(call, request.getGetIncarnation());
      case PREPARE_BOOTSTRAP ->
          sendInternalResponse(
              call,
              response.setBootstrapPromise(
                  bootstrap.makePromise(request.getPrepareBootstrap().getArbiterAddress())));
      case BOOTSTRAP_ORDER ->
          bootstrap.executeOrder(
              request.getBootstrapOrder(), () -> sendInternalResponse(call, response), call::fail);
      case UPLOAD_CUT ->
          sendInternalResponse(
              call, response.setCutReport(uploader.handleRequest(request.getUploadCut())));
      case LOAD_BACKUP ->
          sendInternalResponse(
              call, response.setLoadProgress(bootstrap.pollLoad(request.getLoadBackup())));
      default -> throw RequestChecks.createUnknownRequestRefusal();
    }
  }

  private void sendReplicaList(Call call, ListReplicas request) {
    if (request.getProbesStore() && !isProbingStore) {
      isProbingStore = true;
      AgentEnvironment environment = context.environment();
      environment.runWhenComplete(
          environment.localRecords().putRecord("store-probe", ByteString.EMPTY),
          unused -> isProbingStore = false);
    }
    localView.pollReplicas(
        reports -> {
          InternalResponse.Builder response = InternalResponse.newBuilder();
          boolean isLeaving =
              isStopping.getAsBoolean() || context.environment().replicas().getStorageHangMs() > 0;
          response.getReplicaListBuilder().addAllReplicas(isLeaving ? List.of() : reports);
          sendInternalResponse(call, response);
        });
  }

  private void sendIncarnation(Call call, GetIncarnation request) {
    String address = request.getAddress();
    RequestChecks.checkAddress(address);
    if (request.getForward() && context.metadata().findBrokerId(address) != 0) {
      context
          .client()
          .getAgent(address)
          .sendRequest(
              InternalRequest.newBuilder().setGetIncarnation(request.toBuilder().clearForward()),
              response -> {
                if (request.getRequireDirectLink()
                    && !context.client().isDirectlyConnected(address)) {
                  call.fail(FailureCode.CONFLICT, address + " is reachable only through a relay");
                } else {
                  sendInternalResponse(call, response.toBuilder());
                }
              },
              failure -> call.fail(FailureCode.CONFLICT, address + ": " + failure.getDetail()));
    } else if (address.equals(context.configuration().address())) {
      sendInternalResponse(call, InternalResponse.newBuilder().setIncarnation(incarnation));
    } else {
      throw new RefusalException(FailureCode.NOT_FOUND, "the broker does not advertise " + address);
    }
  }

  private void describeBroker(Call call, List<ReplicaReport> reports) {
    int brokerId = context.membership().getBrokerId();
    BrokerDescription.Builder description =
        BrokerDescription.newBuilder()
            .setClusterId(brokerId == 0 ? "" : context.getClusterId())
            .setBrokerId(brokerId)
            .setAddress(context.configuration().address())
            .setZone(context.configuration().zone())
            .setIncarnation(incarnation);
    for (ReplicaReport report : reports) {
      description.addReplicas(
          LocalReplica.newBuilder()
              .setRoute(report.getRoute())
              .setVerified(report.getVerified())
              .setWaitReason(report.getWaitReason())
              .setBlockedByDemotion(report.getBlockedByDemotion()));
    }
    if (!reports.isEmpty()) {
      // Unlike an empty list, a partial one would look complete.
      description.addAllReplicas(listMissingReplicas(brokerId, reports));
    }
    sendResponse(call, AgentResponse.newBuilder().setBrokerDescription(description));
  }

  /** Describes each replica that only the metadata has as one without state. */
  private List<LocalReplica> listMissingReplicas(int brokerId, List<ReplicaReport> reports) {
    Set<Integer> localShardIds =
        reports.stream().map(report -> report.getRoute().getShardId()).collect(Collectors.toSet());
    return context.metadata().getShards().stream()
        .map(ShardRecord::getRoute)
        .filter(route -> route.getReplicaIdsList().contains(brokerId))
        .map(ShardRoute::getShardId)
        .filter(shardId -> !localShardIds.contains(shardId))
        .map(
            shardId ->
                LocalReplica.newBuilder()
                    .setRoute(ShardRoute.newBuilder().setShardId(shardId))
                    .setWaitReason("the replica is missing from the data directory")
                    .build())
        .toList();
  }

  private void vouchForDisk(Call call, VouchForDisk request) {
    if (request.getIncarnation() != incarnation) {
      throw new RefusalException(
          FailureCode.CONFLICT, "the broker restarted after the request's incarnation was read");
    }
    runAfterAudit(call, "vouch_for_disk", request, () -> vouchForSelectedReplicas(call, request));
  }

  /** Runs {@code change} once its audit line is written, or else fails {@code call}. */
  private void runAfterAudit(Call call, String action, Message parameters, Runnable change) {
    CompletableFuture<Boolean> written =
        AuditLog.writeLine(call.getPrincipal(), action, parameters)
            .handle((result, failure) -> failure == null);
    if (written.getNow(false)) {
      change.run();
      return;
    }
    context
        .environment()
        .runWhenComplete(
            written,
            isWritten -> {
              if (isWritten) {
                change.run();
              } else {
                call.fail(FailureCode.UNAVAILABLE, "the broker cannot write its audit log");
              }
            });
  }

  private void vouchForSelectedReplicas(Call call, VouchForDisk request) {
    Set<Integer> selectedIds = Set.copyOf(request.getShardIdsList());
    localView.pollReplicas(
        reports ->
            vouchForReplicas(
                call,
                reports.stream()
                    .map(ReplicaReport::getRoute)
                    .map(ShardRoute::getShardId)
                    .filter(shardId -> selectedIds.isEmpty() || selectedIds.contains(shardId))
                    .toList()));
  }

  private void vouchForReplicas(Call call, List<Integer> shardIds) {
    AgentEnvironment environment = context.environment();
    Map<Integer, CompletableFuture<Boolean>> results = new TreeMap<>();
    shardIds.forEach(id -> results.put(id, environment.replicas().vouchForReplica(id)));
    environment.runWhenComplete(
        CompletableFuture.allOf(results.values().toArray(CompletableFuture<?>[]::new)),
        unused -> {
          results.values().removeIf(isVouched -> !isVouched.join());
          LOGGER.warn("An operator vouched for the replicas of shards {}", results.keySet());
          VouchResult.Builder result = VouchResult.newBuilder().addAllShardIds(results.keySet());
          sendResponse(call, AgentResponse.newBuilder().setVouchResult(result));
        });
  }

  private static void sendInternalResponse(Call call, InternalResponse.Builder response) {
    sendResponse(call, AgentResponse.newBuilder().setInternal(response.build().toByteString()));
  }

  private static void sendResponse(Call call, AgentResponse.Builder response) {
    call.respond(Response.newBuilder().setAgent(response));
  }
}
