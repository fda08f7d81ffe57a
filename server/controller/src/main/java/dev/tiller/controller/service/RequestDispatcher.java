package dev.tiller.controller.service;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.TokenPrincipal;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.shard.AuditLog;
import dev.tiller.shard.Call;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.TicketIssuer;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Authorizes and executes requests against loaded metadata. Owned by the shard's loop. */
final class RequestDispatcher {
  private final RowStore rows;
  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final ControlSettings settings;
  private final MetadataBarrier barrier;
  private final WriteGuard guard;
  private final QueueCatalog queues;
  private final TopicCatalog topics;
  private final TokenRegistry tokens;
  private final QuotaRegistry quotas;
  private final HeartbeatResponder heartbeats;
  private final ClusterAdministration administration;
  private final ClusterReporter reporter;
  private final UpgradeFinalizer upgrades;
  private final CutRounds cuts;

  /** Assembles the parts of the controller and starts its planning rounds. */
  RequestDispatcher(
      RowStore rows,
      MetadataStore store,
      ShardCaller shards,
      EventLoop loop,
      Executor planningExecutor,
      RandomGenerator random,
      ControlSettings settings,
      MeterRegistry meters) {
    this.rows = rows;
    this.loop = loop;
    this.metadata = store.getMetadata();
    this.settings = settings;
    ClusterObserver observer = new ClusterObserver(store, loop, settings);
    ShardOperations operations = new ShardOperations(store, observer, loop, settings, meters);
    barrier = new MetadataBarrier(store, shards, loop, settings.brokerTimeoutMs());
    guard = new WriteGuard(metadata, new TicketIssuer<>(loop, random));
    tokens = new TokenRegistry(store, barrier, loop);
    quotas = new QuotaRegistry(store, loop);
    cuts = new CutRounds(store, shards, loop, settings.brokerTimeoutMs());
    RetirementDriver retirements =
        new RetirementDriver(store, shards, operations, barrier, loop, meters);
    retirements.resumeRetirements();
    OutdatedClientTracker outdatedClients = new OutdatedClientTracker(store, observer, loop);
    ShardMerger merger =
        new ShardMerger(
            store,
            shards,
            new MergeCandidates(metadata, shards, operations::isBusy, settings.planner()),
            retirements,
            () -> outdatedClients.pollClients() || cuts.isRunning(),
            loop);
    merger.schedulePolls();
    queues = new QueueCatalog(store, barrier, guard, merger::isReserved, loop, settings);
    topics = new TopicCatalog(store, queues, barrier, guard, loop);
    heartbeats = new HeartbeatResponder(store, observer, operations, loop, settings);
    administration = new ClusterAdministration(store, observer, operations, heartbeats);
    reporter = new ClusterReporter(metadata, observer, settings);

    upgrades = new UpgradeFinalizer(store, observer, loop, settings);
    new PlanningLoop(
            store, observer, operations, heartbeats, queues, loop, planningExecutor, settings)
        .scheduleRound();
  }

  void dispatchCall(Call call) {
    ControllerRequest request = call.getRequest().getController();
    try {
      if (request.hasInternal()) {
        dispatchInternalRequest(
            call, RequestChecks.parseInternalRequest(call.getPrincipal(), request.getInternal()));
        return;
      }
      if (request.hasUsageReport()) {
        // Nothing is stored, so the answer waits for no commit.
        UsageReport others = quotas.recordUsage(call.getPrincipal(), request.getUsageReport());
        call.respond(
            Response.newBuilder()
                .setController(ControllerResponse.newBuilder().setUsageReport(others)));
        return;
      }
      // The broker admitted the call with its cache, which may be older.
      if (call.getPrincipal() instanceof TokenPrincipal holder && holder.isRevokedIn(metadata)) {
        rows.afterCommit(() -> call.fail(Failures.TOKEN_REVOKED));
        return;
      }
      if ((request.hasGetClusterStatus() || request.hasUpgradeCluster())
          && reporter.isAwaitingHeartbeats()) {
        // The report would list running brokers as down, and their shards as leaderless.
        loop.schedule(settings.heartbeatIntervalMs() / 5, () -> dispatchCall(call));
        return;
      }
      long previousVersion = metadata.getVersion();
      ControllerResponse.Builder response =
          executeRequest(call.getPrincipal(), request, call.getRequest().getTicket());
      if (metadata.getVersion() != previousVersion
          || request.hasSplitShard()
          || request.hasTransferLeader()) {
        logChange(call.getPrincipal(), request);
      }
      respondWhenEffective(call, request, response);
    } catch (RefusalException refusal) {
      rows.afterCommit(() -> call.fail(refusal.getFailure()));
    }
  }

  private void respondWhenEffective(
      Call call, ControllerRequest request, ControllerResponse.Builder response) {
    Runnable respond = () -> call.respond(Response.newBuilder().setController(response));
    if (request.hasDeleteQueue() || request.hasRevokeToken() || request.hasRevokeTokenSecret()) {
      confirmVersion(metadata.getLastDeletionVersion(), call, respond);
    } else if (request.hasPutQuota() || request.hasDeleteQuota()) {
      confirmVersion(metadata.getVersion(), call, respond);
    } else if (request.hasUpgradeCluster()) {
      rows.afterCommit(
          () ->
              upgrades.awaitLevel(
                  call, () -> confirmVersion(metadata.getVersion(), call, respond)));
    } else if (request.hasPutQueue() && !response.getQueue().getCreated()) {
      // A retry changes nothing, but must wait for the change that its first attempt made.
      QueueRecord queue = queues.requireQueue(request.getPutQueue().getName());
      confirmVersion(queue.getSettingsVersion(), SettingsScope.getRange(queue), call, respond);
    } else if (request.hasTopic() && topics.getRequiredVersion(request.getTopic()) != 0) {
      confirmVersion(topics.getRequiredVersion(request.getTopic()), call, respond);
    } else {
      // A broker that misses a new queue or token asks for it.
      rows.afterCommit(respond);
    }
  }

  private void logChange(Principal principal, ControllerRequest request) {
    FieldDescriptor body =
        ControllerRequest.getDescriptor().findFieldByNumber(request.getBodyCase().getNumber());
    AuditLog.recordChange(
        rows,
        principal,
        body.getName(),
        switch (request.getBodyCase()) {
          case CREATE_TOKEN -> request.getCreateToken().toBuilder().clearSecretHash();
          case ADD_TOKEN_SECRET -> request.getAddTokenSecret().toBuilder().clearSecretHash();
          default -> (Message) request.getField(body);
        });
  }

  private void confirmVersion(long version, Call call, Runnable onConfirmed) {
    confirmVersion(version, ShardBarrier.ALL_KEYS, call, onConfirmed);
  }

  private void confirmVersion(long version, KeyRange range, Call call, Runnable onConfirmed) {
    Consumer<String> onTimeout =
        shard ->
            call.fail(
                FailureCode.OUTCOME_UNKNOWN,
                "the change is recorded, and completes when %s confirms it".formatted(shard));
    rows.afterCommit(
        () ->
            heartbeats.runAfterPropagation(
                () -> barrier.confirmVersion(version, range, onConfirmed, onTimeout)));
  }

  private ControllerResponse.Builder executeRequest(
      Principal principal, ControllerRequest request, Ticket ticket) {
    ControllerResponse.Builder response = ControllerResponse.newBuilder();
    switch (request.getBodyCase()) {
      case PUT_QUEUE ->
          response.setQueue(queues.putQueue(principal, request.getPutQueue(), ticket));
      case GET_QUEUE ->
          response.setQueue(queues.getQueue(principal, request.getGetQueue().getName()));
      case CHANGE_MOVE_TASK ->
          response.setQueue(queues.changeMoveTask(principal, request.getChangeMoveTask(), ticket));
      case DELETE_QUEUE -> queues.deleteQueue(principal, request.getDeleteQueue(), ticket);
      case TOPIC ->
          response.setTopicPage(topics.executeRequest(principal, request.getTopic(), ticket));
      case LIST_QUOTAS -> response.setQuotaList(quotas.listQuotas(principal));
      case LIST_QUEUES ->
          response.setQueuePage(queues.listQueues(principal, request.getListQueues()));
      default -> {
        RequestChecks.requireClusterRight(
            principal,
            request.hasGetClusterStatus() ? Principal.Right.READ : Principal.Right.ADMIN);
        guard.runClusterRequest(request, ticket, () -> executeClusterRequest(request, response));
      }
    }
    return response;
  }

  private void executeClusterRequest(
      ControllerRequest request, ControllerResponse.Builder response) {
    switch (request.getBodyCase()) {
      case GET_CLUSTER_STATUS ->
          response.setClusterReport(reporter.createReport(request.getGetClusterStatus()));
      case DRAIN_BROKER -> administration.drainBroker(request.getDrainBroker());
      case REMOVE_BROKER -> administration.removeBroker(request.getRemoveBroker().getBrokerId());
      case CONFIGURE_CLUSTER -> administration.configureCluster(request.getConfigureCluster());
      case UPGRADE_CLUSTER ->
          upgrades.requireVersion(request.getUpgradeCluster().getFeatureLevel());
      case SPLIT_SHARD -> administration.splitShard(request.getSplitShard());
      case MOVE_REPLICA -> administration.moveReplica(request.getMoveReplica());
      case TRANSFER_LEADER -> administration.transferLeader(request.getTransferLeader());
      case CREATE_TOKEN -> tokens.createToken(request.getCreateToken());
      case GET_TOKEN -> response.setToken(tokens.getToken(request.getGetToken().getName()));
      case REVOKE_TOKEN -> tokens.revokeToken(request.getRevokeToken());
      case ADD_TOKEN_SECRET -> tokens.addSecret(request.getAddTokenSecret());
      case REVOKE_TOKEN_SECRET -> tokens.revokeSecret(request.getRevokeTokenSecret());
      case PUT_QUOTA -> response.setQuotaList(quotas.putQuota(request.getPutQuota()));
      case DELETE_QUOTA -> quotas.deleteQuota(request.getDeleteQuota().getPrefix());
      case LIST_TOKENS -> response.setTokenList(tokens.listTokens(request.getListTokens()));
      default -> throw RequestChecks.createUnknownRequestRefusal();
    }
  }

  private void dispatchInternalRequest(Call call, InternalRequest request) {
    InternalResponse.Builder result = InternalResponse.newBuilder();
    switch (request.getBodyCase()) {
      case HEARTBEAT -> {
        administration.acceptHeartbeat(call, request.getHeartbeat());
        upgrades.raiseLevelIfConfirmed();
        return;
      }
      case START_CUT -> {
        guard.runCut(call.getRequest().getTicket(), () -> cuts.startCut(call));
        return;
      }
      case JOIN_CLUSTER ->
          guard.runJoin(
              request.getJoinCluster().getAddress(),
              call.getRequest().getTicket(),
              () -> administration.addBroker(request.getJoinCluster()));
      case RECORD_BACKUP_CREATED_AT_MS -> cuts.recordBackup(request.getRecordBackupCreatedAtMs());
      case FETCH_METADATA ->
          result.setMetadataPage(
              metadata.createPage(
                  request.getFetchMetadata().getAfterVersion(), settings.metadataPageSize()));
      default -> throw RequestChecks.createUnknownRequestRefusal();
    }
    ControllerResponse.Builder response =
        ControllerResponse.newBuilder().setInternal(result.build().toByteString());
    rows.afterCommit(() -> call.respond(Response.newBuilder().setController(response)));
  }
}
