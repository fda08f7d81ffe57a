package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.DiskReserve;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Large outputs wait behind held ones on full disks. */
class BlockedQueueTest extends BlockedQueueFixture {
  private static final String LARGE_BODY = "f".repeat(70_000);

  /** The large outputs that use the allowances of a queue and of all blocked queues. */
  private static final int MAX_STORED_COUNT = 32;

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
  void destinationsStoreBlockedOutputsAtTheDrainRateWhileTheirVotersHaveSpace() {
    List<Integer> outputQueueIds = decideCommitsOnSeparateShards();
    setSpaceForBlockedOutputs(true);
    consumeOutputs(outputQueueIds, 5000);
    long rowCount = countOutboxRows();
    assertThat(rowCount).isBetween(1L, 2L * (COMMIT_COUNT - MAX_STORED_COUNT) - 1);

    setSpaceForBlockedOutputs(false);
    consumeOutputs(outputQueueIds, 5000);
    assertThat(countOutboxRows()).isEqualTo(rowCount);

    setSpaceForBlockedOutputs(true);
    consumeOutputs(outputQueueIds, 15_000);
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

  /** Returns the IDs of the output queues. */
  private List<Integer> decideCommitsOnSeparateShards() {
    checkState(cluster.splitShard(RouteKeys.getQueueStart(AUDIT)), "the split was refused");
    List<Integer> outputQueueIds = List.of(BILLING, TRACKING);
    decideCommits(List.of(DISPATCH, AUDIT), outputQueueIds, List.of(LARGE_BODY));
    return outputQueueIds;
  }
}
