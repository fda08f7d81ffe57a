package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queue deletions and token revocations that a broker's metadata cache lacks. */
class StaleMetadataScenarioTest {
  /** From the start of 2025 to the simulated wall clock at time 0. */
  private static final long ORIGIN_AGE_MS = 64_310_400_000L;

  private static final String QUEUE = "orders";
  private static final String OTHER_QUEUE = "invoices";
  private static final String KEY = "key";
  private static final long HOUR_MS = 3_600_000;
  private static final QueueOptions OPTIONS =
      QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMinutes(5));

  private final SimulatedCluster cluster =
      Stream.iterate(1L, seed -> seed + 1)
          .map(StaleMetadataScenarioTest::startCluster)
          .filter(candidate -> candidate.listBrokers().size() == 3)
          .findFirst()
          .orElseThrow();
  private final Scheduler scheduler = cluster.getScheduler();
  private final AdminClient admin = cluster.getAdmin();
  private TillerClient application;
  private String token;
  private int clientCount;

  @BeforeEach
  void createQueuesAndToken() {
    cluster.awaitResult(admin.setBalancingEnabled(false));
    cluster.awaitResult(admin.setControllerReplicaCount(3));
    cluster.awaitResult(admin.createQueue(QUEUE, OPTIONS));
    cluster.awaitResult(admin.createQueue(OTHER_QUEUE, OPTIONS));
    token =
        cluster.awaitResult(
            admin.createToken("token", List.of(new TokenGrant("", true, true, true))));
    application = cluster.createTokenClient(cluster.createClientThread("application"), token);
    scheduler.runForMs(6000);
  }

  @Test
  void fencingTokensRiseAcrossDeletions() {
    long previousToken = 0;
    for (int count = 0; count < 8; count++) {
      for (int index = 0; index < 3; index++) {
        Delivery delivery = sendAndReceive(cluster.getOperatorClient(), QUEUE);
        // A queue's first token may be as high as its leader's clock.
        long clockToken = index == 0 ? 1024 * (ORIGIN_AGE_MS + scheduler.getNowMs()) : 0;
        assertThat(delivery.fencingToken())
            .isBetween(previousToken + 1, Math.max(previousToken + 1, clockToken));
        previousToken = delivery.fencingToken();
        LowLevelClient requests = cluster.getOperatorClient().getLowLevelClient();
        cluster.awaitResult(requests.commit(delivery.lease(), StateChange.KEEP, List.of()));
      }
      assertThat(tryRecreateQueue(QUEUE)).isTrue();
    }
  }

  @Test
  void aShardThatCannotReachTheControllerSavesNoSendForARecreatedQueue() {
    moveQueueToNewBrokers();
    Producer producer = application.openProducer();
    cluster.awaitResult(producer.send(createMessage(QUEUE)));
    isolateNewBrokers(HOUR_MS);

    boolean saved = tryRecreateQueue(QUEUE) && awaitSuccess(producer.send(createMessage(QUEUE)));

    verifyMessageCountAfterPartition(QUEUE, saved ? 1 : 0);
  }

  @Test
  void aShardThatCannotReachTheControllerCommitsNoOutputForARecreatedQueue() {
    moveQueueToNewBrokers();
    cluster.awaitResult(application.openProducer().send(createMessage(OTHER_QUEUE)));
    cluster.awaitResult(application.openProducer().send(createMessage(QUEUE)));
    isolateNewBrokers(HOUR_MS);

    boolean recreated = tryRecreateQueue(OTHER_QUEUE);
    if (recreated) {
      application
          .newWorker(QUEUE)
          .start((message, transaction) -> transaction.send(OTHER_QUEUE, KEY, message.body()));
      scheduler.runForMs(5000);
    }

    verifyMessageCountAfterPartition(OTHER_QUEUE, recreated ? 1 : 0);
  }

  @Test
  void anUnconfirmedDeletionNamesItsShardAndSurvivesAControllerFailover() {
    int shardId = moveQueueToNewBrokers();
    isolateNewBrokers(HOUR_MS);

    assertThatThrownBy(() -> cluster.awaitResult(admin.deleteQueue(OTHER_QUEUE)))
        .hasMessageContainingAll("OUTCOME_UNKNOWN", "shard " + shardId + " confirms");
    restartBrokers(cluster.listBrokers().subList(0, 3));
    scheduler.runForMs(10_000);

    assertThatThrownBy(() -> cluster.awaitResult(admin.createQueue(OTHER_QUEUE, OPTIONS)))
        .hasMessageContainingAll("UNAVAILABLE", "shard " + shardId + " confirms");
    cluster.awaitResult(admin.createQueue("unaffected", OPTIONS));
    verifyMessageCountAfterPartition(OTHER_QUEUE, 0);
  }

  @Test
  void aRevokedTokenDoesNotWorkAfterAllBrokersRestart() {
    Producer producer = cluster.awaitResult(application.openProducerAsync("producer"));
    cluster.awaitResult(producer.send(createMessage(QUEUE)));
    postponeCacheSaves();
    cluster.awaitResult(admin.revokeToken("token"));

    restartBrokers(cluster.listBrokers());

    verifyTokenIsRefused(producer);
  }

  @Test
  void aRevokedTokenDoesNotWorkOnRestartedBrokersThatCannotReachTheController() {
    moveQueueToNewBrokers();
    Producer producer = cluster.awaitResult(application.openProducerAsync("producer"));
    cluster.awaitResult(producer.send(createMessage(QUEUE)));
    postponeCacheSaves();
    cluster.awaitResult(admin.revokeToken("token"));

    isolateNewBrokers(HOUR_MS);
    restartBrokers(cluster.listBrokers().subList(3, 6));
    for (SimulatedBroker broker : cluster.listBrokers().subList(0, 3)) {
      cluster.getNetwork().blockPath("application", broker.toString(), HOUR_MS);
    }
    scheduler.runForMs(10_000);

    verifyTokenIsRefused(producer);
  }

  @Test
  void aChangedSettingDoesNotRevertOnRestartedBrokersThatCannotReachTheController() {
    moveQueueToNewBrokers();
    cluster.awaitResult(application.openProducer().send(createMessage(QUEUE)));
    postponeCacheSaves();
    cluster.awaitResult(admin.updateQueue(QUEUE, OPTIONS.withMaxDepth(1)));

    isolateNewBrokers(HOUR_MS);
    restartBrokers(cluster.listBrokers().subList(3, 6));

    assertThat(awaitSuccess(application.openProducer().send(createMessage(QUEUE)))).isFalse();
    verifyMessageCountAfterPartition(QUEUE, 1);
  }

  @Test
  void aValidTokenWorksOnRestartedBrokersThatCannotReachTheController() {
    assertThat(tryRecreateQueue(OTHER_QUEUE)).isTrue();
    moveQueueToNewBrokers();

    isolateNewBrokers(HOUR_MS);
    restartBrokers(cluster.listBrokers().subList(3, 6));

    assertThat(sendAndReceive(application, QUEUE).key()).isEqualTo(KEY);
  }

  @Test
  void aCachedQueueIdFailsNoSendToARecreatedQueue() {
    Producer producer = cluster.awaitResult(application.openProducerAsync("producer"));
    cluster.awaitResult(producer.send(createMessage(QUEUE)));
    assertThat(tryRecreateQueue(QUEUE)).isTrue();

    assertThat(cluster.awaitResult(producer.send(createMessage(QUEUE))).sequence()).isEqualTo(2);
  }

  @Test
  void aBrokerWithAStaleCatalogFailsNoRequestForARecreatedQueue() {
    SimulatedBroker staleBroker = addIsolatedBroker();
    assertThat(tryRecreateQueue(QUEUE)).isTrue();
    List<Message> messages = List.of(createMessage(QUEUE));
    Supplier<TillerClient> clients = () -> createClientOf(staleBroker);

    cluster.awaitResult(clients.get().openProducer().send(createMessage(QUEUE)));
    LowLevelClient sender = clients.get().getLowLevelClient();
    long epoch = cluster.awaitResult(sender.openProducer("producer", 0)).epoch();
    cluster.awaitResult(sender.send("producer", epoch, 1, messages));
    TillerClient committer = clients.get();
    String lease = sendAndReceive(committer, OTHER_QUEUE).lease();
    cluster.awaitResult(committer.getLowLevelClient().commit(lease, StateChange.KEEP, messages));
    cluster.awaitResult(application.openProducer().send(createMessage(OTHER_QUEUE)));
    List<Integer> attempts = new ArrayList<>();
    clients
        .get()
        .newWorker(OTHER_QUEUE)
        .start(
            (message, transaction) -> {
              attempts.add(message.attempt());
              transaction.send(QUEUE, KEY, message.body());
            });
    scheduler.runForMs(20_000);

    assertThat(attempts).containsExactly(1);
    assertThat(cluster.awaitResult(clients.get().getLowLevelClient().readState(QUEUE, KEY)))
        .isEmpty();
    assertThat(
            cluster
                .awaitResult(clients.get().getAdminClient().getMessageAdmin().getQueueStats(QUEUE))
                .ready())
        .isEqualTo(4);
    assertThat(
            cluster.awaitResult(
                clients.get().getLowLevelClient().receive(QUEUE, ReceiveOptions.DEFAULT)))
        .hasSize(1);
  }

  @Test
  void aRevokedTokenCannotVouchOnABrokerThatCannotReachTheController() {
    String address = addIsolatedBroker() + ":1";
    BrokerDescription broker =
        cluster.awaitResult(application.getAdminClient().describeBroker(address));
    cluster.awaitResult(admin.revokeToken("token"));

    assertThat(awaitSuccess(application.getAdminClient().vouchForDisk(broker, List.of())))
        .isFalse();
    assertThat(awaitSuccess(admin.vouchForDisk(broker, List.of()))).isTrue();
  }

  @Test
  void aBrokerThatLostTheControllerDescribesItselfOnlyToTheRootToken() {
    String address = addIsolatedBroker() + ":1";
    AdminClient tokenHolder = application.getAdminClient();
    cluster.awaitResult(tokenHolder.describeBroker(address));
    cluster.awaitResult(admin.revokeToken("token"));
    scheduler.runForMs(5000);

    assertThat(awaitSuccess(tokenHolder.describeBroker(address))).isFalse();
    assertThat(awaitSuccess(tokenHolder.getBrokerMetrics(address))).isFalse();
    assertThat(awaitSuccess(admin.describeBroker(address))).isTrue();
    assertThat(awaitSuccess(admin.getBrokerMetrics(address))).isTrue();
  }

  @Test
  void aChangeOfSettingsSucceedsOnlyOnceEveryShardHasConfirmedIt() {
    int shardId = moveQueueToNewBrokers();
    isolateNewBrokers(HOUR_MS);
    QueueOptions options = OPTIONS.withMaxDepth(1);

    assertThatThrownBy(() -> cluster.awaitResult(admin.updateQueue(QUEUE, options)))
        .hasMessageContainingAll("OUTCOME_UNKNOWN", "shard " + shardId + " confirms");
    cluster.awaitResult(admin.putQueue(OTHER_QUEUE, OPTIONS));
    isolateNewBrokers(0);
    scheduler.runForMs(15_000);
    cluster.awaitResult(admin.updateQueue(QUEUE, options));
  }

  /** Adds a broker without replicas, which then reaches no other broker. */
  private SimulatedBroker addIsolatedBroker() {
    cluster.addBroker();
    scheduler.runForMs(3000);
    isolateNewBrokers(HOUR_MS);
    scheduler.runForMs(5000);
    return cluster.listBrokers().get(3);
  }

  private TillerClient createClientOf(SimulatedBroker broker) {
    return cluster.createTokenClient(
        cluster.createClientThread("client" + clientCount++), token, List.of(broker + ":1"));
  }

  private static SimulatedCluster startCluster(long seed) {
    return new SimulatedCluster(
        new Scheduler(seed, null),
        new SimpleMeterRegistry(),
        Map.of(
            "control.cache-save-interval-ms",
            "5000",
            "control.planner.repair-delay-ms",
            Long.toString(HOUR_MS)),
        new ClusterCredential("secret"));
  }

  private void verifyTokenIsRefused(Producer producer) {
    AdminClient tokenHolder = application.getAdminClient();
    SimulatedBroker lastBroker = cluster.listBrokers().get(cluster.listBrokers().size() - 1);
    List<CompletableFuture<?>> requests =
        List.of(
            producer.send(createMessage(QUEUE)),
            application.getLowLevelClient().readState(QUEUE, KEY),
            tokenHolder.listTokens(),
            tokenHolder.describeBroker(lastBroker + ":1"),
            tokenHolder.getBrokerMetrics(lastBroker + ":1"));
    assertThat(requests).map(this::awaitSuccess).containsOnly(false);
  }

  private void verifyMessageCountAfterPartition(String queue, int expectedCount) {
    isolateNewBrokers(0);
    scheduler.runForMs(15_000);
    cluster.awaitResult(admin.putQueue(queue, OPTIONS));
    assertThat(cluster.awaitResult(admin.getMessageAdmin().getQueueStats(queue)).ready())
        .isEqualTo(expectedCount);
  }

  /** The new queue makes each broker save its cache, which postpones the next save. */
  private void postponeCacheSaves() {
    scheduler.runForMs(6000);
    cluster.awaitResult(admin.createQueue("saved", OPTIONS));
    scheduler.runForMs(1000);
  }

  private boolean tryRecreateQueue(String queue) {
    boolean deleted = awaitSuccess(admin.deleteQueue(queue));
    assertThat(awaitSuccess(admin.createQueue(queue, OPTIONS))).isEqualTo(deleted);
    return deleted;
  }

  /** Moves the shard of {@link #QUEUE} away from the controller's brokers, and returns its ID. */
  private int moveQueueToNewBrokers() {
    int shardId = findQueueShard().shardId();
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      cluster.addBroker();
      scheduler.runForMs(3000);
      cluster.awaitResult(admin.moveReplica(shardId, brokerId, brokerId + 3));
      scheduler.runForMs(8000);
    }
    assertThat(findQueueShard().replicaIds()).containsExactly(4, 5, 6);
    return shardId;
  }

  private ClusterStatus.Shard findQueueShard() {
    long routeKey = RouteKeys.getQueueStart(cluster.awaitResult(admin.getQueue(QUEUE)).id());
    return cluster.awaitResult(admin.getClusterStatus(true)).shards().stream()
        .filter(shard -> shard.startKey() <= routeKey && routeKey < shard.endKey())
        .findFirst()
        .orElseThrow();
  }

  private void isolateNewBrokers(long durationMs) {
    for (SimulatedBroker oldBroker : cluster.listBrokers().subList(0, 3)) {
      for (SimulatedBroker newBroker : cluster.listBrokers().stream().skip(3).toList()) {
        cluster.getNetwork().blockPath(oldBroker.toString(), newBroker.toString(), durationMs);
        cluster.getNetwork().blockPath(newBroker.toString(), oldBroker.toString(), durationMs);
      }
    }
  }

  private static void restartBrokers(List<SimulatedBroker> brokers) {
    brokers.forEach(broker -> broker.crashProcess(false));
    brokers.forEach(SimulatedBroker::startProcess);
  }

  private Delivery sendAndReceive(TillerClient client, String queue) {
    cluster.awaitResult(client.openProducer().send(createMessage(queue)));
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(5));
    return cluster.awaitResult(client.getLowLevelClient().receive(queue, options)).get(0);
  }

  private boolean awaitSuccess(CompletableFuture<?> request) {
    return cluster.awaitResult(request.handle((result, failure) -> failure == null));
  }

  private static Message createMessage(String queue) {
    return Message.of(queue, KEY, new byte[0]);
  }
}
