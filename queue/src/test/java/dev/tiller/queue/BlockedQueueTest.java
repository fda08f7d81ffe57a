package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.DiskReserve;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** On full disks, each of two queues has the held outputs of one source before those of another. */
class BlockedQueueTest extends PreparedCommitFixture {
  private static final String LARGE_BODY = "f".repeat(70_000);

  /** The outputs of one source for one queue take over three times the allowance. */
  private static final int COMMIT_COUNT = 100;

  /** The large outputs that use the allowances of a queue and of all blocked queues. */
  private static final int MAX_STORED_COUNT = 32;

  /** The outboxes need memory for 80,000 records. */
  BlockedQueueTest() {
    super(new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 1 << 30));
  }

  @Test
  void twoShardsExchangeTheirOutboxesAtTheDrainRate() {
    List<Integer> outputQueueIds = List.of(AUDIT, BILLING);
    decideCommits(List.of(DISPATCH, BILLING + 1), outputQueueIds, List.of(LARGE_BODY));

    consumeOutputs(outputQueueIds, 5000);
    assertThat(countOutboxRows()).isPositive();
    consumeOutputs(outputQueueIds, 15_000);

    assertThat(countOutboxRows()).isZero();
    assertThat(source.countRows(Tables.MESSAGE) + destination.countRows(Tables.MESSAGE)).isZero();
  }

  @Test
  void twoShardsExchange10000SmallOutputs() {
    exchangeSmallOutputs(100);
  }

  @Test
  @ExpectedToFail(
      value = "The outbox's credit omits the overhead that each stored message is charged",
      withExceptions = AssertionFailedError.class)
  void twoShardsExchange40000SmallOutputs() {
    exchangeSmallOutputs(400);
  }

  @Test
  void destinationsWithoutAnOutboxAreLimitedUntilTheReserveRecovers() {
    List<Integer> outputQueueIds = decideCommitsOnSeparateShards();

    consumeOutputs(outputQueueIds, 20_000);
    assertThat(countOutboxRows()).isGreaterThanOrEqualTo(2 * (COMMIT_COUNT - MAX_STORED_COUNT));
    cluster.shards.forEach(shard -> shard.store.setDiskReserve(DiskReserve.SUFFICIENT));
    consumeOutputs(outputQueueIds, 2500);

    assertThat(countOutboxRows()).isZero();
    assertThat(cluster.shards).allMatch(shard -> shard.countRows(Tables.MESSAGE) == 0);
  }

  @Test
  @ExpectedToFail(
      value = "One destination must store all outputs of a source before any can be consumed",
      withExceptions = AssertionFailedError.class)
  void destinationsWithoutAnOutboxStoreTheOutputsBehindHeldOnes() {
    consumeOutputs(decideCommitsOnSeparateShards(), 20_000);

    assertThat(countOutboxRows()).isZero();
  }

  private void exchangeSmallOutputs(int outputsPerCommit) {
    List<Integer> outputQueueIds = List.of(AUDIT, BILLING);
    decideCommits(
        List.of(DISPATCH, BILLING + 1),
        outputQueueIds,
        Collections.nCopies(outputsPerCommit, "f".repeat(200)));

    consumeOutputs(outputQueueIds, 120_000);

    assertThat(countOutboxRows()).isZero();
  }

  /** Returns the IDs of the output queues. */
  private List<Integer> decideCommitsOnSeparateShards() {
    checkState(cluster.splitShard(RouteKeys.getQueueStart(AUDIT)), "the split was refused");
    List<Integer> outputQueueIds = List.of(BILLING, TRACKING);
    decideCommits(List.of(DISPATCH, AUDIT), outputQueueIds, List.of(LARGE_BODY));
    return outputQueueIds;
  }

  /** Lets each input queue's outputs reach only the output queue with the same index. */
  private void decideCommits(
      List<Integer> inputQueueIds, List<Integer> outputQueueIds, List<String> crossingBodies) {
    List<Commit.Builder> commits = new ArrayList<>();
    for (int queueIndex = 0; queueIndex < inputQueueIds.size(); queueIndex++) {
      int queueId = inputQueueIds.get(queueIndex);
      cluster.catalog.putQueue(queueId, "input-" + queueId);
      List<OutgoingMessage> outputs = new ArrayList<>();
      outputs.add(createMessage(outputQueueIds.get(queueIndex), "o", "held"));
      for (String body : crossingBodies) {
        outputs.add(createMessage(outputQueueIds.get(1 - queueIndex), "o", body));
      }
      for (int index = 0; index < COMMIT_COUNT; index++) {
        commits.add(leaseInput(queueId, "k" + index, outputs.toArray(OutgoingMessage[]::new)));
      }
      acceptOnlySource(cluster.getShard(outputQueueIds.get(queueIndex)), cluster.getShard(queueId));
    }
    for (Commit.Builder commit : commits) {
      checkState(!worker.commit(commit).isEnded(), "a commit was refused");
    }
    cluster.loop.advanceMs(RETRY_TIME_MS);
    checkState(
        countOutboxRows() == (long) commits.size() * crossingBodies.size(),
        "a commit has no held output");
    for (TestShard shard : cluster.shards) {
      shard.store.setDiskReserve(DiskReserve.EXHAUSTED);
      shard.setReachable(true);
    }
  }

  private static void acceptOnlySource(TestShard shard, TestShard acceptedSource) {
    shard.transferInterceptor =
        call -> {
          if (getHeader(call).sourceStartKey() == acceptedSource.range.start()) {
            shard.service.onCall(call);
          } else {
            call.fail(FailureCode.UNAVAILABLE, "unreachable");
          }
        };
  }

  private void consumeOutputs(List<Integer> queueIds, int durationMs) {
    List<TestWorker> consumers =
        queueIds.stream().map(queueId -> cluster.subscribeWorker(queueId, 10)).toList();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      cluster.loop.advanceMs(10);
      consumers.forEach(TestWorker::drainMessages);
    }
    consumers.forEach(consumer -> consumer.getSubscription().disconnect());
  }

  private long countOutboxRows() {
    return cluster.shards.stream().mapToLong(shard -> shard.countRows(Tables.OUTBOX)).sum();
  }
}
