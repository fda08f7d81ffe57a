package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.AnonymousSession;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.proxy.ProtocolCalls;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ChangeMoveTask;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.MoveTask;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * The scripts of {@link LateRequestScenarioTest}. Each makes requests of its type, and returns the
 * later requests that their copies must not undo.
 */
final class LateRequestCases {
  /** Lets a commit with one small output be prepared. */
  static final Map<String, String> SETTINGS =
      Map.of(
          "queue.prepares.min-saved-bytes",
          "1",
          "queue.prepares.max-bytes",
          "100000",
          "queue.prepares.timeout-ms",
          "2000");

  private static final String NAME = "name";
  private static final Duration LONG_LEASE = Duration.ofMinutes(30);
  private static final List<TokenGrant> GRANTS = List.of(new TokenGrant("", true, true, false));

  record Case(String type, String laterEvent, Function<LateRequestCases, Runnable> script) {
    @Override
    public String toString() {
      return type + " after " + laterEvent;
    }
  }

  private final Pipeline pipeline;
  private final AdminClient admin;
  private final MessageAdmin messages;
  private final LowLevelClient requests;
  private final LateTopicCases topics;

  LateRequestCases(Pipeline pipeline) {
    this.pipeline = pipeline;
    admin = pipeline.getAdmin();
    messages = admin.getMessageAdmin();
    topics = new LateTopicCases(pipeline);
    requests = pipeline.startApplication().getRequests();
  }

  static List<Case> listCases() {
    return List.of(
        new Case("send", "a purge", LateRequestCases::sendThenPurge),
        new Case("commit", "another commit", LateRequestCases::commitTwice),
        new Case("store_records", "a purge", LateRequestCases::transferThenPurge),
        new Case(
            "query_watermark", "another transfer", LateRequestCases::recoverPrepareThenTransfer),
        new Case("nack", "another lease", LateRequestCases::nackThenLease),
        new Case("renew", "another lease", LateRequestCases::renewThenLease),
        new Case("subscribe", "another subscription", LateRequestCases::subscribeTwice),
        new Case("update_subscription", "another subscription", LateRequestCases::subscribeTwice),
        new Case("acquire_isolation_lock", "another claim", LateRequestCases::isolateTwice),
        new Case("open_session", "another open", LateRequestCases::openTwice),
        new Case("open_session", "another reset", LateRequestCases::resetTwice),
        new Case("open_session", "a deletion", LateRequestCases::openThenDelete),
        new Case("close_session", "another session", LateRequestCases::closeThenOpen),
        new Case("delete_producer", "an open", LateRequestCases::deleteThenOpen),
        new Case("resolve_key", "another failure", LateRequestCases::retryThenPark),
        new Case("purge_queue", "a send", LateRequestCases::purgeThenSend),
        new Case("redrive_messages", "a send", LateRequestCases::redriveThenSend),
        new Case("put_queue", "another update", LateRequestCases::updateTwice),
        new Case("put_queue", "a deletion", LateRequestCases::createThenDelete),
        new Case("delete_queue", "a creation", LateRequestCases::deleteThenCreate),
        new Case("log_catalog_version", "a creation", LateRequestCases::deleteThenCreate),
        new Case("change_move_task", "another start", LateRequestCases::startMoveTaskTwice),
        new Case("put_topic", "a deletion", cases -> cases.topics.createThenDelete()),
        new Case("put_topic", "another update", cases -> cases.topics.updateTwice()),
        new Case("delete_topic", "a creation", cases -> cases.topics.deleteThenCreate()),
        new Case(
            "put_subscription", "its deletion", cases -> cases.topics.subscribeThenUnsubscribe()),
        new Case(
            "delete_subscription",
            "its creation",
            cases -> cases.topics.unsubscribeThenSubscribe()),
        new Case("create_token", "a revocation", LateRequestCases::createThenRevoke),
        new Case("add_token_secret", "a cancellation", LateRequestCases::rotateThenCancel),
        new Case("revoke_token_secret", "another rotation", LateRequestCases::finishThenRotate),
        new Case("put_quota", "a deletion", LateRequestCases::setThenDeleteQuota),
        new Case("delete_quota", "a creation", LateRequestCases::deleteThenSetQuota),
        new Case("revoke_token", "a creation", LateRequestCases::revokeThenCreate),
        new Case("configure_cluster", "the opposite", LateRequestCases::configureTwice),
        new Case("upgrade_cluster", "a configuration", LateRequestCases::upgradeThenConfigure),
        new Case("drain_broker", "a cancellation", LateRequestCases::drainThenCancel),
        new Case("join_cluster", "a removal", LateRequestCases::joinThenRemove),
        new Case("heartbeat", "a removal", LateRequestCases::joinThenRemove),
        new Case("remove_broker", "a join", LateRequestCases::removeThenJoin),
        new Case("split_shard", "another split", LateRequestCases::splitTwice),
        new Case("move_replica", "the opposite", LateRequestCases::moveTwice),
        new Case("transfer_leader", "the opposite", LateRequestCases::transferLeaderTwice),
        new Case("vouch_for_disk", "a restart", LateRequestCases::vouchThenRestart),
        new Case("create_backup", "another backup", LateRequestCases::createBackupTwice),
        new Case("upload_cut", "another backup", LateRequestCases::createBackupTwice),
        new Case(
            "record_backup_created_at_ms", "another backup", LateRequestCases::createBackupTwice),
        new Case("restore_cluster", "a send", LateRequestCases::restoreThenSend),
        new Case("init_cluster", "a send", LateRequestCases::initThenSend));
  }

  private Runnable sendThenPurge() {
    pipeline.saveMessages(KEY, "a");
    long epoch = awaitResult(requests.openProducer(NAME)).epoch();
    awaitResult(requests.send(NAME, epoch, 1, List.of(createMessage(KEY, "b"))));
    return () -> purgeQueue(INPUT);
  }

  private Runnable startMoveTaskTwice() {
    ProtocolCalls calls = new ProtocolCalls(pipeline.startApplication().client());
    LongConsumer starter =
        runnerId ->
            awaitResult(
                calls.writeController(
                    ControllerRequest.newBuilder()
                        .setChangeMoveTask(
                            ChangeMoveTask.newBuilder()
                                .setQueue(INPUT)
                                .setTask(MoveTask.newBuilder().setRunnerId(runnerId)))));
    starter.accept(1);
    return () -> starter.accept(2);
  }

  private Runnable commitTwice() {
    pipeline.saveMessages(KEY, "abc");
    awaitResult(startCommit(receiveLease(), "a"));
    return () -> awaitResult(startCommit(receiveLease(), "b"));
  }

  private Runnable transferThenPurge() {
    separateQueues();
    commitTwice();
    return () -> purgeQueue(OUTPUT);
  }

  private Runnable recoverPrepareThenTransfer() {
    separateQueues();
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    pipeline.transferLeadership(pipeline.findShard(OUTPUT).shardId(), replicas.get(1));
    Runnable secondCommit = commitTwice();
    String lease = receiveLease();
    pipeline.blockPath(replicas.get(1).getProcess(), replicas.get(0).getProcess(), 1000);
    CompletableFuture<?> commit = startCommit(lease, "");
    pipeline.runForMs(100);
    pipeline.replaceLeader(INPUT);
    awaitResult(commit);
    return () -> {
      secondCommit.run();
      awaitHealthyShards();
    };
  }

  private Runnable nackThenLease() {
    pipeline.saveMessages(KEY, "a");
    awaitResult(requests.nack(receiveLease(), Duration.ZERO, "failed"));
    return this::receiveLease;
  }

  private Runnable renewThenLease() {
    pipeline.saveMessages(KEY, "a");
    awaitResult(
        admin.updateQueue(INPUT, QueueOptions.DEFAULT.withMaxHoldTime(Duration.ofHours(12))));
    String lease = receiveLease();
    awaitResult(requests.renew(lease, Duration.ofHours(10)));
    return () -> {
      awaitResult(requests.release(lease));
      receiveLease();
    };
  }

  /** The worker has one handler, which blocks on the second message. */
  private Runnable subscribeTwice() {
    Pipeline.Application application = pipeline.startApplication();
    application
        .client()
        .newWorker(INPUT)
        .concurrency(1)
        .startAsync(
            (message, transaction) ->
                Pipeline.decodeBody(message).equals("a")
                    ? CompletableFuture.completedFuture(null)
                    : new CompletableFuture<>());
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(1000);
    return () -> {
      pipeline.resetConnections(application);
      pipeline.runForMs(1000);
      List.of("1", "2", "3", "4", "5", "6").forEach(key -> pipeline.saveMessages(key, "b"));
    };
  }

  private Runnable isolateTwice() {
    awaitResult(admin.updateQueue(INPUT, QueueOptions.DEFAULT.withMaxAttempts(2)));
    awaitResult(startCommit(leaseLastAttempt(), "a"));
    return this::leaseLastAttempt;
  }

  private Runnable openTwice() {
    awaitResult(requests.openProducer(NAME));
    return () -> awaitResult(requests.openProducer(NAME));
  }

  private Runnable resetTwice() {
    awaitResult(requests.resetProducer(NAME, 501));
    return () -> awaitResult(requests.resetProducer(NAME, 51));
  }

  private Runnable openThenDelete() {
    long epoch = awaitResult(requests.openProducer(NAME)).epoch();
    return () -> awaitResult(admin.getProducerAdmin().deleteProducer(NAME, epoch));
  }

  private Runnable closeThenOpen() {
    awaitResult(
        requests.closeAnonymousSession(awaitResult(requests.openAnonymousSession(INPUT)).id()));
    return () -> {
      AnonymousSession session = awaitResult(requests.openAnonymousSession(INPUT));
      awaitResult(
          requests.send(session.id(), session.epoch(), 1, List.of(createMessage(KEY, "a"))));
    };
  }

  private Runnable deleteThenOpen() {
    openThenDelete().run();
    return () -> awaitResult(requests.openProducer(NAME));
  }

  private Runnable retryThenPark() {
    pipeline.saveMessages(KEY, "a");
    awaitResult(requests.park(receiveLease(), "failed"));
    KeyInfo key = awaitResult(messages.describeKey(INPUT, KEY));
    awaitResult(messages.retryHead(key.headReference()));
    return () -> awaitResult(requests.park(receiveLease(), "failed"));
  }

  private Runnable purgeThenSend() {
    pipeline.saveMessages(KEY, "a");
    purgeQueue(INPUT);
    return () -> pipeline.saveMessages(KEY, "b");
  }

  private Runnable redriveThenSend() {
    pipeline.saveMessages(KEY, "a");
    awaitResult(messages.redriveMessages(INPUT, OUTPUT, 100, count -> {}));
    return () -> pipeline.saveMessages(KEY, "b");
  }

  private Runnable updateTwice() {
    awaitResult(admin.updateQueue(INPUT, QueueOptions.DEFAULT.withMaxAttempts(7)));
    return () -> awaitResult(admin.updateQueue(INPUT, QueueOptions.DEFAULT.withMaxAttempts(8)));
  }

  private Runnable createThenDelete() {
    awaitResult(admin.createQueue(NAME, QueueOptions.DEFAULT));
    return () -> awaitResult(admin.deleteQueue(NAME));
  }

  private Runnable deleteThenCreate() {
    awaitResult(admin.deleteQueue(INPUT));
    return () -> {
      awaitResult(admin.createQueue(INPUT, QueueOptions.DEFAULT));
      pipeline.saveMessages(KEY, "a");
    };
  }

  private Runnable createThenRevoke() {
    awaitResult(admin.createToken(NAME, GRANTS));
    return () -> awaitResult(admin.revokeToken(NAME));
  }

  private Runnable revokeThenCreate() {
    createThenRevoke().run();
    return () -> awaitResult(admin.createToken(NAME, GRANTS));
  }

  private Runnable rotateThenCancel() {
    awaitResult(admin.createToken(NAME, GRANTS));
    awaitResult(admin.rotateToken(NAME));
    return () -> awaitResult(admin.cancelTokenRotation(NAME));
  }

  private Runnable finishThenRotate() {
    rotateThenCancel();
    awaitResult(admin.finishTokenRotation(NAME));
    return () -> awaitResult(admin.rotateToken(NAME));
  }

  private Runnable setThenDeleteQuota() {
    awaitResult(admin.getQuotaAdmin().setQuota(NAME, new QuotaLimits(1L, 1, 1)));
    return () -> awaitResult(admin.getQuotaAdmin().deleteQuota(NAME));
  }

  private Runnable deleteThenSetQuota() {
    setThenDeleteQuota().run();
    return this::setThenDeleteQuota;
  }

  private Runnable configureTwice() {
    awaitResult(admin.setBalancingEnabled(true));
    return () -> awaitResult(admin.setBalancingEnabled(false));
  }

  /** {@link UpgradeScenarioTest} delays a request that was refused. */
  private Runnable upgradeThenConfigure() {
    awaitResult(admin.upgradeCluster());
    return configureTwice();
  }

  private Runnable drainThenCancel() {
    int brokerId = addBroker();
    awaitResult(admin.drainBroker(brokerId));
    return () -> awaitResult(admin.cancelDrain(brokerId));
  }

  private Runnable joinThenRemove() {
    int brokerId = addBroker();
    return () -> {
      pipeline.listBrokers().get(brokerId - 1).crashProcess(false);
      awaitResult(admin.removeBroker(brokerId));
    };
  }

  private Runnable removeThenJoin() {
    joinThenRemove().run();
    return this::addBroker;
  }

  private Runnable splitTwice() {
    splitShard();
    return this::splitShard;
  }

  private Runnable moveTwice() {
    int brokerId = addBroker();
    ClusterStatus.Shard shard = pipeline.findShard(INPUT);
    int followerId = shard.leaderId() % Pipeline.BROKER_COUNT + 1;
    moveReplica(shard.shardId(), followerId, brokerId);
    return () -> moveReplica(shard.shardId(), brokerId, followerId);
  }

  private Runnable transferLeaderTwice() {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    int shardId = pipeline.findShard(INPUT).shardId();
    pipeline.transferLeadership(shardId, replicas.get(1));
    return () -> pipeline.transferLeadership(shardId, replicas.get(0));
  }

  private Runnable vouchThenRestart() {
    awaitResult(admin.vouchForDisk(awaitResult(admin.describeBroker("broker1:1")), List.of()));
    return () -> {
      pipeline.listBrokers().get(0).crashProcess(false);
      pipeline.listBrokers().get(0).startProcess();
      awaitHealthyShards();
    };
  }

  private Runnable createBackupTwice() {
    Runnable createBackup = () -> awaitResult(pipeline.getCluster().createBackup());
    createBackup.run();
    return createBackup;
  }

  private Runnable restoreThenSend() {
    awaitResult(pipeline.getCluster().createBackup());
    pipeline.awaitErrorCode(pipeline.getCluster().restoreBackup(""));
    return () -> pipeline.saveMessages(KEY, "a");
  }

  private Runnable initThenSend() {
    awaitResult(
        admin.initCluster(
            List.of("broker1:1", "broker2:1", "broker3:1"),
            ClusterOptions.DEFAULT.withReplicaCount(Pipeline.BROKER_COUNT)));
    return () -> pipeline.saveMessages(KEY, "a");
  }

  private String receiveLease() {
    return receiveLease(LONG_LEASE);
  }

  private String receiveLease(Duration leaseDuration) {
    ReceiveOptions options =
        ReceiveOptions.DEFAULT
            .withWaitTime(Duration.ofSeconds(10))
            .withLeaseDuration(leaseDuration);
    return awaitResult(requests.receive(INPUT, options)).get(0).lease();
  }

  private String leaseLastAttempt() {
    pipeline.saveMessages(KEY, "a");
    receiveLease(Duration.ofMillis(500));
    return receiveLease();
  }

  private CompletableFuture<?> startCommit(String lease, String state) {
    return requests.commit(
        lease,
        StateChange.set(state.getBytes(UTF_8)),
        List.of(Message.of(OUTPUT, KEY, new byte[100])));
  }

  private void purgeQueue(String queue) {
    awaitResult(messages.purgeQueue(queue, count -> {}));
  }

  private void separateQueues() {
    int shardId = pipeline.findShard(INPUT).shardId();
    if (shardId == pipeline.findShard(OUTPUT).shardId()) {
      int queueId =
          Math.max(
              awaitResult(admin.getQueue(INPUT)).id(), awaitResult(admin.getQueue(OUTPUT)).id());
      awaitResult(admin.splitShard(shardId, RouteKeys.getQueueStart(queueId)));
      pipeline.runUntil(
          () -> pipeline.findShard(INPUT).shardId() != pipeline.findShard(OUTPUT).shardId());
      awaitHealthyShards();
    }
  }

  private void splitShard() {
    int shardCount = awaitResult(admin.getClusterStatus(false)).shardCount();
    awaitResult(admin.splitShardIntoParts(1, 2));
    awaitStatus(status -> status.shardCount() > shardCount && status.shards().isEmpty());
  }

  private void moveReplica(int shardId, int sourceId, int targetId) {
    awaitResult(admin.moveReplica(shardId, sourceId, targetId));
    pipeline.runUntil(() -> !pipeline.findShard(INPUT).replicaIds().contains(sourceId));
    awaitStatus(status -> status.shards().isEmpty());
  }

  private int addBroker() {
    pipeline.addBroker();
    awaitStatus(
        status ->
            status.brokers().stream().filter(ClusterStatus.Broker::up).count()
                > Pipeline.BROKER_COUNT);
    pipeline.runForMs(1000);
    return pipeline.listBrokers().size();
  }

  private void awaitHealthyShards() {
    pipeline.runForMs(5000);
    awaitStatus(status -> status.shards().isEmpty());
  }

  /** The status has only the shards that are not healthy. */
  private void awaitStatus(Predicate<ClusterStatus> condition) {
    pipeline.runUntil(() -> condition.test(awaitResult(admin.getClusterStatus(false))));
  }

  private <T> T awaitResult(CompletableFuture<T> operation) {
    return pipeline.awaitResult(operation);
  }
}
