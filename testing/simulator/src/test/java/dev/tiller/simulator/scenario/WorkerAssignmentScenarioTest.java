package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.Producer;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Eight workers of concurrency 1 serve a queue with four equal shards. */
class WorkerAssignmentScenarioTest {
  private static final int SHARD_COUNT = 4;
  private static final int WORKER_COUNT = 8;
  private static final int SHARD_INDEX_SHIFT = 30;
  private static final int MAX_WAIT_MS = 100;

  private final List<Application> applications = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();

  /** The index of the worker of each delivery. */
  private final List<Integer> receivers = new ArrayList<>();

  private final List<CompletableFuture<Void>> blockedHandlers = new ArrayList<>();
  private Producer producer;
  private boolean handlersBlock;
  private int keyCount;

  static Stream<Pipeline> createPipelines() {
    return Pipeline.createConfiguredPipelines(Map.of("queue-memory-bytes", "10000000"));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void eachClientServesOneShardBeforeAndAfterAFailover(Pipeline pipeline) {
    startWorkersAndSplitQueue(pipeline, 2);
    List<Set<Integer>> clients = List.of(Set.of(0, 1), Set.of(2, 3), Set.of(4, 5), Set.of(6, 7));

    List<Set<Integer>> assignment = findAssignment(pipeline);
    assertThat(assignment).containsExactlyInAnyOrderElementsOf(clients);

    pipeline.replaceLeader(INPUT);
    pipeline.runForMs(3000);
    assertThat(findAssignment(pipeline)).isEqualTo(assignment);
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void everyIdleWorkerGetsAMessageOfAShardWhoseOwnWorkersAreBusy(Pipeline pipeline) {
    startWorkersAndSplitQueue(pipeline, 1);
    handlersBlock = true;

    for (int count = 0; count < WORKER_COUNT; count++) {
      deliverMessage(pipeline, 0);
    }

    assertThat(receivers).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void workerThatBecomesIdleGetsAWaitingMessageOfAnotherShard(Pipeline pipeline) {
    startWorkersAndSplitQueue(pipeline, 1);
    handlersBlock = true;
    for (int count = 0; count < WORKER_COUNT; count++) {
      deliverMessage(pipeline, count % SHARD_COUNT);
    }
    saveMessage(pipeline, 0);
    pipeline.runForMs(1000);

    blockedHandlers.get(2).complete(null);
    pipeline.runForMs(MAX_WAIT_MS);

    assertThat(receivers).hasSize(WORKER_COUNT + 1).endsWith(receivers.get(2));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void shardIsServedAfterItsWorkersPauseOrDie(Pipeline pipeline) {
    startWorkersAndSplitQueue(pipeline, 1);
    Set<Integer> paused = findWorkers(pipeline, 0);

    paused.forEach(index -> pipeline.awaitResult(workers.get(index).pause()));
    Set<Integer> killed = findWorkers(pipeline, 0);
    assertThat(killed).doesNotContainAnyElementsOf(paused);

    for (int index : killed) {
      applications.get(index).getProcess().kill();
      pipeline.resetConnections(applications.get(index));
    }
    // A message that overtook the closes would be leased to a dead worker until its expiry.
    killed.forEach(index -> pipeline.awaitDisconnection(applications.get(index)));
    assertThat(findWorkers(pipeline, 0)).doesNotContainAnyElementsOf(paused);
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void shardIsServedWhileItsWorkersProcessesAreStopped(Pipeline pipeline) {
    startWorkersAndSplitQueue(pipeline, 1);
    Set<Integer> stopped = findWorkers(pipeline, 0);
    stopped.forEach(index -> applications.get(index).getProcess().pauseForMs(60_000));
    // These messages use the credit that the stopped workers have left on the shard.
    stopped.forEach(unused -> saveMessage(pipeline, 0));

    assertThat(findWorkers(pipeline, 0)).doesNotContainAnyElementsOf(stopped);
  }

  private void startWorkersAndSplitQueue(Pipeline pipeline, int workersPerClient) {
    producer = pipeline.startApplication().client().openProducer();
    for (int index = 0; index < WORKER_COUNT; index++) {
      if (index % workersPerClient == 0) {
        applications.add(pipeline.startApplication());
      }
      int workerIndex = index;
      workers.add(
          applications
              .get(index / workersPerClient)
              .client()
              .newWorker(INPUT)
              .startAsync((message, transaction) -> handleMessage(workerIndex)));
    }
    int queueId = pipeline.awaitResult(pipeline.getAdmin().getQueue(INPUT)).id();
    for (int index = 1; index < SHARD_COUNT; index++) {
      long splitKey = RouteKeys.ofHash(queueId, index << SHARD_INDEX_SHIFT);
      pipeline.awaitResult(
          pipeline.getAdmin().splitShard(findShard(pipeline, splitKey).shardId(), splitKey));
      pipeline.runUntil(() -> findShard(pipeline, splitKey).startKey() == splitKey);
      pipeline.runForMs(1000);
    }
  }

  private CompletableFuture<Void> handleMessage(int workerIndex) {
    receivers.add(workerIndex);
    if (!handlersBlock) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    blockedHandlers.add(result);
    return result;
  }

  private List<Set<Integer>> findAssignment(Pipeline pipeline) {
    return IntStream.range(0, SHARD_COUNT).mapToObj(index -> findWorkers(pipeline, index)).toList();
  }

  /** Returns the workers that get four successive messages of one shard. */
  private Set<Integer> findWorkers(Pipeline pipeline, int shardIndex) {
    receivers.clear();
    for (int count = 0; count < 4; count++) {
      deliverMessage(pipeline, shardIndex);
    }
    return new HashSet<>(receivers);
  }

  private void deliverMessage(Pipeline pipeline, int shardIndex) {
    int expectedCount = receivers.size() + 1;
    saveMessage(pipeline, shardIndex);
    pipeline.runForMs(MAX_WAIT_MS);
    assertThat(receivers).as("deliveries after %d ms", MAX_WAIT_MS).hasSize(expectedCount);
  }

  private void saveMessage(Pipeline pipeline, int shardIndex) {
    String key;
    do {
      key = "key" + keyCount++;
    } while (RouteKeys.ofKey(0, ByteString.copyFromUtf8(key)) >> SHARD_INDEX_SHIFT != shardIndex);
    pipeline.awaitResult(producer.send(createMessage(key, "a")));
  }

  private static ClusterStatus.Shard findShard(Pipeline pipeline, long routeKey) {
    return pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true)).shards().stream()
        .filter(shard -> shard.startKey() <= routeKey && routeKey < shard.endKey())
        .findFirst()
        .orElseThrow();
  }
}
