package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.ListKeys;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** What operators are told about queues with many keys. */
class InspectionTest {
  private TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);

  @Test
  void oldestMessageIsFoundAmong200000KeysAfterAFailover() {
    cluster = new TestCluster();
    cluster.sendMessages(DISPATCH, "oldest", "x");
    cluster.loop.advanceMs(33_000);
    for (int index = 0; index < 20; index++) {
      cluster.sendToKeys(DISPATCH, index + "-", 10_000, 0);
    }
    cluster.loop.advanceMs(17_000);

    cluster.failOver(DISPATCH);

    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getOldestAgeMs)).isEqualTo(50_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 1 << 20})
  void oldestAgeIsExactThroughSendsCommitsNacksAndFailovers(long memoryBytes) {
    cluster = new TestCluster(TINY_SIZES, memoryBytes);
    Random random = new Random(memoryBytes);
    PriorityQueue<Long> storedTimes = new PriorityQueue<>();
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    for (int step = 0; step < 1000; step++) {
      for (int count = 0; step < 150 && count < 4; count++) {
        cluster.sendMessages(DISPATCH, "k" + random.nextInt(100), "x");
        storedTimes.add(cluster.loop.getWallClockMs());
      }
      for (Grant grant : worker.takeGrants()) {
        if (random.nextInt(4) == 0) {
          worker.nack(grant);
        } else if (worker.commit(grant).getFinalResponse().hasCommit()) {
          storedTimes.remove(grant.getMessages(0).getStoredAtMs());
        }
        worker.addCredit(1);
      }
      if (step % 97 == 0) {
        cluster.failOver(DISPATCH);
        worker.takeGrants();
        worker.reconnect();
      }
      cluster.loop.advanceMs(10);

      long expectedAgeMs =
          storedTimes.isEmpty() ? 0 : cluster.loop.getWallClockMs() - storedTimes.element();
      assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getOldestAgeMs))
          .as("step %d", step)
          .isEqualTo(expectedAgeMs);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stuckKeyAmongManyIsListedByOneRequest(boolean hasFormat1Rows) {
    parkKey();
    cluster.sendToKeys(DISPATCH, "backlog", 200, 0);
    TestShard shard = cluster.getShard(DISPATCH);
    if (hasFormat1Rows) {
      shard.rows.keySet().removeIf(key -> key.table() == Tables.STUCK_KEY);
      shard.rows.compute(
          new RowKey(Tables.KEY, getRouteKey(DISPATCH, "k"), ByteString.copyFromUtf8("k")),
          (key, value) ->
              RowCodec.parseRow(KeyRow.parser(), value).toBuilder()
                  .clearHasStuckKeyRow()
                  .build()
                  .toByteString());
    }
    cluster.failOver(DISPATCH);
    long queueStart = RouteKeys.getQueueStart(DISPATCH);
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder().setListKeys(ListKeys.newBuilder().setStuckOnly(true));
    assertThat(cluster.callAdmin(queueStart, request).getShardAdmin().getKeysList()).hasSize(1);
    cluster.loop.advanceMs(2 * TIMING.tickMs());

    request.setCursor(AdminCursor.newBuilder().setRouteKey(queueStart));
    ShardAdminResponse page =
        cluster
            .submitRequest(queueStart, Request.newBuilder().setShardAdmin(request))
            .getFinalResponse()
            .getShardAdmin();

    assertThat(page.getKeysList())
        .extracting(key -> key.getKey().toStringUtf8())
        .containsExactly("k");
    assertThat(page.hasNextCursor()).isFalse();
    cluster.callAdmin(queueStart, request.setPurgeQueue(PurgeQueue.getDefaultInstance()));
    assertThat(shard.countRows(Tables.STUCK_KEY)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", AUDIT + ", 0"})
  void onlyAKeyThatStaysParkedIsLogged(int deadLetterQueueId, int expectedWarningCount) {
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setDeadLetterQueueId(deadLetterQueueId));
    Logger logger = (Logger) LoggerFactory.getLogger(KeyEditor.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.addAppender(appender);
    logger.setLevel(Level.WARN);
    logger.setAdditive(false);
    try {
      parkKey();
    } finally {
      logger.detachAppender(appender);
      logger.setLevel(null);
      logger.setAdditive(true);
    }

    assertThat(appender.list).hasSize(expectedWarningCount);
  }

  private void parkKey() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(1));
    cluster.sendMessages(DISPATCH, "k", "poison");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.nack(worker.takeOnlyGrant());
  }
}
