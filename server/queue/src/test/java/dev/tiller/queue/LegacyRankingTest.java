package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.RankQueues;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Queue rows of data format 1 lack {@code has_dead_letters}. */
class LegacyRankingTest {
  private final TestCluster cluster = new TestCluster();

  /** Only a scan of the queue's messages would find the dead letters of data format 1. */
  @Test
  void formerDeadLetterQueueIsRankedOnlyWithItsFlag() {
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setMaxAttempts(1).setDeadLetterQueueId(BILLING));
    cluster.sendMessages(DISPATCH, "k", "poison");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.nack(worker.takeOnlyGrant());
    cluster.catalog.editSettings(DISPATCH, settings -> settings.clearDeadLetterQueueId());
    checkState(countRankedQueues() == 1, "the queue is not ranked with has_dead_letters");

    TestShard shard = cluster.getShard(BILLING);
    shard.restoreRows(
        Map.copyOf(
            Maps.transformEntries(
                shard.rows,
                (key, value) ->
                    key.table() == Tables.QUEUE
                        ? RowCodec.parseRow(QueueRow.parser(), value).toBuilder()
                            .clearHasDeadLetters()
                            .build()
                            .toByteString()
                        : value)));

    assertThat(countRankedQueues()).isZero();
    assertThat(cluster.sumStatistic(BILLING, ShardQueueStats::getReadyCount)).isEqualTo(1);
  }

  private int countRankedQueues() {
    RankQueues.Builder request =
        RankQueues.newBuilder().setOrder(RankQueues.Order.DEAD_LETTERS).setMaxCount(9);
    return cluster
        .callAdmin(
            RouteKeys.getQueueStart(BILLING), ShardAdminRequest.newBuilder().setRankQueues(request))
        .getShardAdmin()
        .getQueueRanksCount();
  }
}
