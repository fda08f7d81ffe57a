package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueOrder;
import dev.tiller.client.admin.QueueRanking;
import dev.tiller.client.admin.RankedQueue;
import dev.tiller.client.admin.RankingQuery;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.client.admin.WorkerInfo;
import dev.tiller.protocol.RouteKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class QueueReportScenarioTest {
  private static final String PARKING = "parking";
  private static final ReceiveOptions LONG_LEASE =
      ReceiveOptions.DEFAULT
          .withWaitTime(Duration.ofSeconds(5))
          .withLeaseDuration(Duration.ofMinutes(1));

  @ScenarioTest
  void rankingsAreExactAcrossSplitsAndRightAfterAFailover(Pipeline pipeline) {
    LowLevelClient requests = pipeline.startApplication().getRequests();
    pipeline.awaitResult(
        pipeline.getAdmin().createQueue(PARKING, QueueOptions.DEFAULT.withMaxAttempts(1)));
    // This queue is never empty, so its bound stays at the time of its first message.
    saveMessages(pipeline, OUTPUT, 1);
    saveMessages(pipeline, PARKING, 1);
    pipeline.saveOnManyKeys(12);
    long inputDepth = pipeline.getStats(INPUT).ready();
    pipeline.runForMs(5000);
    saveMessages(pipeline, OUTPUT, inputDepth - 1);
    pipeline.awaitResult(
        requests.commit(receiveLease(pipeline, requests, OUTPUT), StateChange.KEEP, List.of()));
    pipeline.awaitResult(requests.nack(receiveLease(pipeline, requests, PARKING), null, "failed"));
    splitInput(pipeline);

    for (String queue : List.of(OUTPUT, PARKING)) {
      pipeline.replaceLeader(queue);

      assertThat(rankQueues(pipeline, new RankingQuery(QueueOrder.AGE, 1)))
          .containsExactly(PARKING);
      assertThat(rankQueues(pipeline, new RankingQuery(QueueOrder.DEPTH, 1)))
          .containsExactly(INPUT);
      assertThat(rankQueues(pipeline, new RankingQuery(QueueOrder.PARKED, 9)))
          .containsExactly(PARKING);
      assertThat(rankQueues(pipeline, new RankingQuery(QueueOrder.AGE, 9)))
          .containsExactly(PARKING, INPUT, OUTPUT);
      assertThat(rankQueues(pipeline, new RankingQuery(QueueOrder.DEPTH, "", "PUT", 9)))
          .containsExactly(INPUT, OUTPUT);
    }
    saveMessages(pipeline, PARKING, 1);
    assertThat(rankQueues(pipeline, new RankingQuery(QueueOrder.RATE, 1))).containsExactly(PARKING);
    pipeline.awaitResult(pipeline.getAdmin().deleteQueue(PARKING));
    assertThat(rankQueues(pipeline, new RankingQuery(QueueOrder.AGE, 1))).containsExactly(INPUT);
  }

  /** Every message joins its key at once, because a tail starts only at a page of ready keys. */
  static Stream<Pipeline> createPipelinesWithoutSpilling() {
    return Pipeline.createConfiguredPipelines(
        Map.of(
            "queue-memory-bytes",
            "10000000",
            "queue.sizes.max-ready-keys",
            "1000",
            "queue.sizes.page-rows",
            "256"));
  }

  @ParameterizedTest
  @MethodSource("createPipelinesWithoutSpilling")
  void upperBoundOfAnAgeIsMarkedAndDisplacesNoOlderQueue(Pipeline pipeline) {
    LowLevelClient requests = pipeline.startApplication().getRequests();
    // Three searches are needed to read the second message of each key.
    int keyCount = 150;
    pipeline.saveOnManyKeys(keyCount);
    pipeline.runForMs(5000);
    saveMessages(pipeline, OUTPUT, 1);
    pipeline.runForMs(5000);
    pipeline.saveOnManyKeys(keyCount);
    Stream.generate(() -> receiveLease(pipeline, requests, INPUT))
        .limit(keyCount)
        .toList()
        .forEach(
            lease -> pipeline.awaitResult(requests.commit(lease, StateChange.KEEP, List.of())));

    assertThat(pipeline.getStats(INPUT).oldestAgeExact()).isFalse();
    assertThat(rankQueues(pipeline, new RankingQuery(QueueOrder.AGE, 1))).containsExactly(OUTPUT);
    assertThat(pipeline.getStats(INPUT).oldestAgeExact()).isTrue();
  }

  @ScenarioTest
  void rankingLeavesOutOnlyTheQueuesOfAnUnavailableShardAndSaysSo(Pipeline pipeline) {
    AdminClient admin = pipeline.getAdmin();
    pipeline.saveOnManyKeys(12);
    saveMessages(pipeline, OUTPUT, 1);
    splitInput(pipeline);
    pipeline.addBroker();
    pipeline.addBroker();
    pipeline.runForMs(5000);
    ClusterStatus.Shard shard = pipeline.findShard(INPUT);
    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      pipeline.awaitResult(
          admin.moveReplica(shard.shardId(), brokerId, brokerId + Pipeline.BROKER_COUNT));
      pipeline.runForMs(10_000);
    }
    pipeline.listBrokers().subList(3, 5).forEach(broker -> broker.getProcess().pauseForMs(600_000));

    QueueRanking ranking =
        pipeline.awaitResult(
            admin.getMessageAdmin().rankQueues(new RankingQuery(QueueOrder.DEPTH, 9)));

    assertThat(ranking.complete()).isFalse();
    assertThat(ranking.queues()).extracting(RankedQueue::name).containsExactly(OUTPUT);
  }

  @ScenarioTest
  void pagesHoldEachMessageOnceAcrossKeysAndShards(Pipeline pipeline) {
    MessageAdmin admin = pipeline.getAdmin().getMessageAdmin();
    pipeline.saveOnManyKeys(12);
    pipeline.saveMessages(KEY, "abcdefgh");
    splitInput(pipeline);
    List<String> messageIds = new ArrayList<>();

    String cursor = null;
    do {
      Page<StoredMessage> page =
          pipeline.awaitResult(admin.peekMessagePage(INPUT, null, cursor, 3));
      assertThat(page.items()).hasSizeLessThanOrEqualTo(3);
      page.items().forEach(message -> messageIds.add(message.messageId()));
      cursor = page.nextCursor();
    } while (cursor != null);

    assertThat(messageIds).doesNotHaveDuplicates().hasSize((int) pipeline.getStats(INPUT).ready());
  }

  @ScenarioTest
  void pollingWorkerCountsUntilShortlyAfterItsLastCommit(Pipeline pipeline) {
    MessageAdmin admin = pipeline.getAdmin().getMessageAdmin();
    LowLevelClient requests = pipeline.startApplication().getRequests();
    pipeline.saveMessages(KEY, "ab");
    String lease = receiveLease(pipeline, requests, INPUT);

    pipeline.runForMs(15_000);
    assertThat(pipeline.awaitResult(admin.listWorkers(INPUT)))
        .singleElement()
        .matches(WorkerInfo::polling);
    pipeline.awaitResult(requests.commit(lease, StateChange.KEEP, List.of()));
    assertThat(pipeline.getStats(INPUT).workers()).isEqualTo(1);
    pipeline.runForMs(13_000);
    assertThat(pipeline.getStats(INPUT).workers()).isZero();
  }

  private static void splitInput(Pipeline pipeline) {
    AdminClient admin = pipeline.getAdmin();
    long splitKey =
        RouteKeys.ofHash(pipeline.awaitResult(admin.getQueue(INPUT)).id(), Integer.MIN_VALUE);
    pipeline.awaitResult(admin.splitShard(pipeline.findShard(INPUT).shardId(), splitKey));
    pipeline.runForMs(5000);
    assertThat(pipeline.awaitResult(admin.getQueue(INPUT)).shardCount()).isGreaterThan(1);
  }

  private static void saveMessages(Pipeline pipeline, String queue, long count) {
    for (long index = 0; index < count; index++) {
      pipeline.saveMessage(Message.of(queue, KEY, new byte[1]));
    }
    pipeline.runForMs(5000);
  }

  private static String receiveLease(Pipeline pipeline, LowLevelClient requests, String queue) {
    return pipeline.awaitResult(requests.receive(queue, LONG_LEASE)).get(0).lease();
  }

  private static List<String> rankQueues(Pipeline pipeline, RankingQuery query) {
    QueueRanking ranking =
        pipeline.awaitResult(pipeline.getAdmin().getMessageAdmin().rankQueues(query));
    assertThat(ranking.complete()).isTrue();
    return ranking.queues().stream().map(RankedQueue::name).toList();
  }
}
