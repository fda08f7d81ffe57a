package dev.tiller.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.AsyncHandler;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.Transaction;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.network.SimulatedNetwork;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.runtime.SimulatedThread;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three simulated brokers with two queues. A handler appends the body to its key's state and emits
 * it to {@link #OUTPUT}, so a state shows every lost, repeated or reordered effect.
 */
final class Pipeline {
  static final String INPUT = "input";
  static final String OUTPUT = "output";
  static final String KEY = "key";
  static final int LEASE_MS = 5000;
  static final int BROKER_COUNT = 3;

  private static final int SEED_COUNT = Integer.getInteger("scenario.seedCount", 3);
  private static final int SETTLE_MS = 1000;

  /** A client in its own process. */
  record Application(TillerClient client, SimulatedThread thread) {
    SimulatedProcess getProcess() {
      return thread.getProcess();
    }

    LowLevelClient getRequests() {
      return client.getLowLevelClient();
    }

    /** Returns a handler that stages its effects and finishes after {@code durationMs}. */
    AsyncHandler createHandler(long durationMs, Consumer<ReceivedMessage> onDelivery) {
      return (message, transaction) -> {
        onDelivery.accept(message);
        stageEffects(message, transaction);
        return CompletableFuture.runAsync(() -> {}, task -> thread.schedule(durationMs, task));
      };
    }
  }

  private final long seed;
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private int applicationCount;

  private Pipeline(long seed, Map<String, String> settings) {
    this.seed = seed;
    scheduler =
        new Scheduler(seed, Boolean.getBoolean("scenario.trace") ? System.err::println : null);
    Map<String, String> fixedSettings = new TreeMap<>(settings);
    fixedSettings.put("queue.timing.revocation-retention-ms", "600000");
    fixedSettings.put("max-pending-commit-bytes", "1000");
    cluster = new SimulatedCluster(scheduler, meters, fixedSettings);
  }

  private Pipeline(Pipeline source, int brokerCount) {
    seed = source.seed;
    scheduler = source.scheduler;
    cluster = source.cluster.startEmptyCopy(brokerCount);
  }

  /** Returns the pipelines of the first seeds that draw three brokers. */
  static Stream<Pipeline> createPipelines() {
    return createConfiguredPipelines(Map.of());
  }

  /** Like {@link #createPipelines}, with {@code settings} instead of their random values. */
  static Stream<Pipeline> createConfiguredPipelines(Map<String, String> settings) {
    return createSizedPipelines(BROKER_COUNT, settings);
  }

  /** Like {@link #createConfiguredPipelines}, with {@code brokerCount} brokers. */
  static Stream<Pipeline> createSizedPipelines(int brokerCount, Map<String, String> settings) {
    return Stream.iterate(1L, seed -> seed + 1)
        .map(seed -> new Pipeline(seed, settings))
        .filter(pipeline -> pipeline.listBrokers().size() == brokerCount)
        .limit(SEED_COUNT)
        .map(Pipeline::createQueues);
  }

  static Message createMessage(String key, String body) {
    return Message.of(INPUT, key, body.getBytes(UTF_8));
  }

  static String decodeBody(ReceivedMessage message) {
    return new String(message.body(), UTF_8);
  }

  static void stageEffects(ReceivedMessage message, Transaction transaction) {
    byte[] state = transaction.getState();
    String prefix = state == null ? "" : new String(state, UTF_8);
    transaction.setState((prefix + decodeBody(message)).getBytes(UTF_8));
    if (message.queue().equals(INPUT)) {
      transaction.send(OUTPUT, message.key(), message.body());
    }
  }

  /** Starts other brokers, into which a backup of this pipeline can be restored. */
  Pipeline startEmptyCopy(int brokerCount) {
    return new Pipeline(this, brokerCount);
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  AdminClient getAdmin() {
    return cluster.getAdmin();
  }

  void addBroker() {
    cluster.addBroker();
  }

  List<SimulatedBroker> listBrokers() {
    return cluster.listBrokers();
  }

  /** Returns the sum of a counter over all brokers. */
  double readCounter(String name) {
    return meters.get(name).counter().count();
  }

  ReplicaInspector createInspector() {
    return new ReplicaInspector(cluster);
  }

  SimulatedNetwork getNetwork() {
    return cluster.getNetwork();
  }

  void transferLeadership(int shardId, SimulatedBroker target) {
    int targetId = listBrokers().indexOf(target) + 1;
    awaitResult(getAdmin().transferLeader(shardId, targetId));
    runForMs(2 * SETTLE_MS);
  }

  /** Returns the shard of {@link #KEY} in a queue. */
  ClusterStatus.Shard findShard(String queue) {
    int queueId = awaitResult(getAdmin().getQueue(queue)).id();
    long routeKey = RouteKeys.ofKey(queueId, ByteString.copyFromUtf8(KEY));
    return awaitResult(getAdmin().getClusterStatus(true)).shards().stream()
        .filter(shard -> shard.startKey() <= routeKey && routeKey < shard.endKey())
        .findFirst()
        .orElseThrow();
  }

  /** Returns the brokers, starting with the leader of the shard of {@link #KEY} in a queue. */
  List<SimulatedBroker> listReplicas(String queue) {
    List<SimulatedBroker> brokers = new ArrayList<>(listBrokers());
    int leaderId = findShard(queue).leaderId();
    // After an election, the status names no leader until the next heartbeat.
    for (int pollCount = 0; leaderId == 0 && pollCount < 10; pollCount++) {
      runForMs(100);
      leaderId = findShard(queue).leaderId();
    }
    Collections.swap(brokers, 0, leaderId - 1);
    return brokers;
  }

  Application startApplication() {
    return startApplication(listBrokers());
  }

  /** Starts a client that looks up queues at the first of {@code seeds}. */
  Application startApplication(List<SimulatedBroker> seeds) {
    SimulatedThread thread = cluster.createClientThread("application" + ++applicationCount);
    ClientEnvironment environment =
        new ClientEnvironment(
            thread,
            cluster.getNetwork(),
            scheduler.getRandom().split(),
            thread,
            () -> true,
            () -> {});
    List<String> addresses =
        seeds.stream().map(broker -> broker.getProcess().getHost() + ":1").toList();
    return new Application(
        new DefaultClient(environment, ClientSettings.createDefault(addresses)), thread);
  }

  /** Saves one message for each character of {@code bodies}. */
  void saveMessages(String key, String bodies) {
    bodies.chars().forEach(body -> saveMessage(createMessage(key, Character.toString(body))));
  }

  void saveMessage(Message message) {
    Producer producer = cluster.getOperatorClient().openProducer();
    awaitResult(producer.send(message));
    awaitResult(producer.closeAsync(Duration.ofSeconds(1)));
  }

  /** Saves the body {@code a} on each of {@code keyCount} keys and returns the expected states. */
  Map<String, String> saveOnManyKeys(int keyCount) {
    Map<String, String> expectedStates = new TreeMap<>();
    IntStream.range(0, keyCount).forEach(index -> expectedStates.put(KEY + index, "a"));
    expectedStates.forEach(this::saveMessages);
    return expectedStates;
  }

  void blockPath(SimulatedProcess source, SimulatedProcess target, long durationMs) {
    cluster.getNetwork().blockPath(source.getHost(), target.getHost(), durationMs);
  }

  /** Loses the replies if {@code durationMs} is above the client's silence timeout. */
  void blockReplies(Application application, long durationMs) {
    listBrokers()
        .forEach(broker -> blockPath(broker.getProcess(), application.getProcess(), durationMs));
  }

  /** Closes an application's connections, which loses the frames on their way to it. */
  void resetConnections(Application application) {
    cluster.getNetwork().disconnectProcess(application.getProcess(), false);
  }

  void awaitDisconnection(Application application) {
    runUntil(() -> !cluster.getNetwork().hasConnectedPeer(application.getProcess()));
  }

  /** Kills the leader of a queue and restarts it once the others have elected a successor. */
  void replaceLeader(String queue) {
    SimulatedBroker leader = listReplicas(queue).get(0);
    leader.crashProcess(false);
    runForMs(2000);
    leader.startProcess();
  }

  /** Restarts all brokers together from the backups of their disks. */
  void restoreDisks() {
    for (SimulatedBroker broker : listBrokers()) {
      broker.crashProcess(false);
      broker.getDisk().restoreBackup();
    }
    listBrokers().forEach(SimulatedBroker::startProcess);
    runForMs(10_000);
  }

  void runForMs(long durationMs) {
    scheduler.runForMs(durationMs);
  }

  void runUntil(BooleanSupplier condition) {
    scheduler.runUntil(condition, SimulatedCluster.PROGRESS_TIMEOUT_MS, this::toString);
  }

  <T> T awaitResult(CompletableFuture<T> operation) {
    return cluster.awaitResult(operation);
  }

  /** Returns the code with which an operation fails, or null if it succeeds. */
  @Nullable ErrorCode awaitErrorCode(CompletableFuture<?> operation) {
    try {
      awaitResult(operation);
      return null;
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof TillerException failure) {
        return failure.getCode();
      }
      throw exception;
    }
  }

  QueueStats getStats(String queue) {
    return awaitResult(getAdmin().getMessageAdmin().getQueueStats(queue));
  }

  String readState(String queue, String key) {
    return awaitResult(cluster.getOperatorClient().getLowLevelClient().readState(queue, key))
        .map(state -> new String(state, UTF_8))
        .orElse("");
  }

  /** Drains both queues, then checks each key's state in both, and that the replicas are equal. */
  void verifyEffects(Map<String, String> expectedStates) {
    for (String queue : List.of(INPUT, OUTPUT)) {
      drainQueue(queue);
      expectedStates.forEach(
          (key, expected) ->
              assertThat(readState(queue, key))
                  .as("%s: state of %s in %s", this, key, queue)
                  .isEqualTo(expected));
    }
    new ReplicaInspector(cluster).awaitEqualReplicas();
  }

  void drainQueue(String queue) {
    startApplication().client().newWorker(queue).concurrency(8).start(Pipeline::stageEffects);
    runUntil(
        () -> {
          QueueStats stats = getStats(queue);
          return stats.ready() + stats.leased() == 0 && stats.outboxLag().isZero();
        });
    runForMs(SETTLE_MS);
  }

  @Override
  public String toString() {
    return "seed " + seed;
  }

  private Pipeline createQueues() {
    // A script names leaders and followers, so the balancer must not exchange them.
    awaitResult(getAdmin().setBalancingEnabled(false));
    QueueOptions options = QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMillis(LEASE_MS));
    awaitResult(getAdmin().createQueue(INPUT, options));
    awaitResult(getAdmin().createQueue(OUTPUT, options));
    new ReplicaInspector(cluster).awaitEqualReplicas();
    runForMs(SETTLE_MS);
    return this;
  }
}
