package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.RecordingCall;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Purges and deletions of queues with delayed messages, of both data formats. */
class DelayPurgeTest {
  private static final long QUEUE_START = RouteKeys.getQueueStart(DISPATCH);
  private static final long QUEUE_MIDDLE = RouteKeys.ofHash(DISPATCH, 1 << 31);
  private static final int MESSAGE_COUNT = 40;
  private static final long DELAY_MS = 60_000;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34})
  void purgeLeavesNoMessageThatBecomesDueDuringIt(int dueStep) {
    cluster.sendToKeys(DISPATCH, "ready", MESSAGE_COUNT, 0);
    cluster.sendToKeys(DISPATCH, "delayed", MESSAGE_COUNT, DELAY_MS);
    cluster.splitShard(QUEUE_MIDDLE);

    long purgedCount =
        purgeQueue(
            step -> {
              if (step == dueStep / 2) {
                cluster.splitShard(RouteKeys.ofHash(DISPATCH, 1 << 29));
                cluster.failOver(DISPATCH);
              }
              if (step == dueStep) {
                // The step then starts while due messages are in batches that scans do not see.
                cluster.shards.forEach(shard -> shard.store.setCommitsPaused(true));
                cluster.loop.advanceMs(DELAY_MS + 10);
              }
            });

    cluster.loop.advanceMs(2 * DELAY_MS);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).isEmpty();
    assertThat(purgedCount).isEqualTo(2 * MESSAGE_COUNT);
  }

  @Test
  void purgeDeletesAMessageWhoseMoveToItsKeyIsUncommitted() {
    cluster.sendToKeys(DISPATCH, "delayed", 1, DELAY_MS);

    purgeQueue(
        step -> {
          if (step == 1) {
            cluster.getShard(DISPATCH).store.setCommitsPaused(true);
            cluster.loop.advanceMs(DELAY_MS + 10);
          }
        });

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeAndDeletionFreeTheRowsOfMessagesThatAreNotDue(boolean deletesQueue) {
    cluster.sendToKeys(DISPATCH, "delayed", MESSAGE_COUNT, DELAY_MS);
    cluster.sendToKeys(AUDIT, "other", 1, DELAY_MS);
    cluster.splitShard(QUEUE_MIDDLE);

    if (deletesQueue) {
      cluster.catalog.deleteQueue(DISPATCH);
      cluster.failOver(DISPATCH);
      cluster.loop.advanceMs(TIMING.tickMs());
    } else {
      assertThat(purgeQueue(step -> {})).isEqualTo(MESSAGE_COUNT);
    }

    assertThat(countRowsContaining("delayed")).isZero();
    cluster.loop.advanceMs(2 * DELAY_MS);
    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages()).containsExactly("other0");
  }

  @Test
  void messagesOfFormat1KeepTheirDueTimeInBothHalvesOfASplit() {
    startWithLegacyRows();
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount))
        .isEqualTo(MESSAGE_COUNT);
    cluster.failOver(DISPATCH);
    cluster.findShard(QUEUE_MIDDLE).setReachable(true);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);

    cluster.loop.advanceMs(DELAY_MS - 1);
    assertThat(worker.takeGrants()).isEmpty();
    assertThat(cluster.getShard(DISPATCH).countRows(Tables.LEGACY_DELAYED)).isZero();
    cluster.loop.advanceMs(20);

    assertThat(worker.drainMessages())
        .hasSize(MESSAGE_COUNT)
        .doesNotHaveDuplicates()
        .doesNotContain("delayed1");
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount)).isZero();
  }

  @Test
  void purgeDeletesMessagesOfFormat1ThatAreNotYetMigrated() {
    startWithLegacyRows();

    assertThat(purgeQueue(step -> {})).isEqualTo(MESSAGE_COUNT);

    cluster.findShard(QUEUE_MIDDLE).setReachable(true);
    cluster.loop.advanceMs(DELAY_MS / 2);
    assertThat(countRowsContaining("delayed")).isZero();
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount)).isZero();
  }

  /**
   * Gives the left half of a split the rows of both halves, of which number 1 is purged. The right
   * half is unreachable, which stalls the migration.
   */
  private void startWithLegacyRows() {
    cluster.splitShard(QUEUE_MIDDLE);
    TestShard left = cluster.getShard(DISPATCH);
    TestShard right = cluster.findShard(QUEUE_MIDDLE);
    ByteString dueTime =
        ByteString.copyFrom(Longs.toByteArray(cluster.loop.getWallClockMs() + DELAY_MS));
    for (int number = 1; number <= MESSAGE_COUNT + 1; number++) {
      OutgoingMessage message = createMessage(DISPATCH, "delayed" + number, "");
      TransferRecord record =
          TransferRecord.newBuilder().setMessage(message).setDelayedNumber(number).build();
      left.rows.put(
          Tables.createKey(Tables.LEGACY_DELAYED, left.range.start(), dueTime, number),
          RowCodec.encodeRow(record, message.getKey()));
    }
    QueueRow.Builder counts = QueueRow.newBuilder().setLegacyPurgeNumber(2);
    right.rows.put(RowKey.of(Tables.QUEUE, QUEUE_MIDDLE), counts.build().toByteString());
    counts.setLegacyDelayedCount(MESSAGE_COUNT);
    left.rows.put(RowKey.of(Tables.QUEUE, QUEUE_START), counts.build().toByteString());
    right.setReachable(false);
    cluster.shards.forEach(TestShard::failOver);
    cluster.loop.runUntilIdle();
  }

  /**
   * Returns the purged count. Commits that {@code beforeStep} pauses resume once the step has
   * started.
   */
  private long purgeQueue(IntConsumer beforeStep) {
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance());
    request.getCursorBuilder().setRouteKey(QUEUE_START);
    long purgedCount = 0;
    for (int step = 0; ; step++) {
      beforeStep.accept(step);
      RecordingCall call =
          cluster.submitRequest(
              request.getCursor().getRouteKey(), Request.newBuilder().setShardAdmin(request));
      cluster.shards.forEach(TestShard::resumeCommits);
      cluster.loop.runUntilIdle();
      ShardAdminResponse page = call.getFinalResponse().getShardAdmin();
      purgedCount += page.getPurgedCount();
      if (!page.hasNextCursor()) {
        return purgedCount;
      }
      request.setCursor(page.getNextCursor());
    }
  }

  private long countRowsContaining(String text) {
    return cluster.shards.stream()
        .flatMap(shard -> shard.rows.values().stream())
        .filter(value -> value.toStringUtf8().contains(text))
        .count();
  }
}
