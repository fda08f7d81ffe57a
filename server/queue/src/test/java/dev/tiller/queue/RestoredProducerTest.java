package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.queue.restore.QueueRowRewriter;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowRewriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What the producers of a backup's cluster are told by the restored one. */
class RestoredProducerTest {
  private static final OutgoingMessage MESSAGE = TestCluster.createMessage(DISPATCH, "k", "1");

  private final TestCluster cluster = new TestCluster();

  @Test
  void namedProducerIsToldToResumeFromItsStoredSequence() {
    TestProducer producer = cluster.openProducer("relay");
    producer.send(1, MESSAGE, MESSAGE, MESSAGE);
    TestShard home = cluster.findShard(RouteKeys.ofProducerName("relay"));
    restoreShard(home);
    restoreShard(home);

    Failure refusedOpen =
        openRelay(OpenSession.newBuilder().setPreviousEpoch(producer.getOpened().getEpoch()));
    Failure refusedReset = openRelay(OpenSession.newBuilder().setResetSequence(2));

    assertThat(refusedOpen.getCode()).isEqualTo(FailureCode.SESSION_EXPIRED);
    assertThat(refusedReset.getCode()).isEqualTo(FailureCode.CONFLICT);
    for (Failure refusal : List.of(refusedOpen, refusedReset)) {
      assertThat(refusal.getDetail())
          .contains("without an epoch, and resend from sequence 4")
          .doesNotContain("reset", "delete");
    }
    assertThat(cluster.openProducer("relay").getOpened().getNextSequence()).isEqualTo(4);
  }

  @Test
  void anonymousProducerCountsAsIdleOnlySinceTheRestore() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    producer.send(1, MESSAGE);
    restoreShard(cluster.getShard(DISPATCH));
    cluster.loop.advanceMs(2000);

    Failure refusal = producer.send(1, MESSAGE).getFinalResponse().getFailure();

    assertThat(refusal.getCode()).isEqualTo(FailureCode.SESSION_EXPIRED);
    assertThat(refusal.getMinIdleMs()).isLessThanOrEqualTo(2000);
  }

  private Failure openRelay(OpenSession.Builder open) {
    open.getSessionBuilder().setName("relay").setRouteKey(RouteKeys.ofProducerName("relay"));
    return new TestProducer(cluster, open).openCall.getFinalResponse().getFailure();
  }

  private void restoreShard(TestShard shard) {
    long nowMs = cluster.loop.getWallClockMs();
    RowRewriter rewriter =
        new QueueRowRewriter(shard.range, new RowRewriter.Parameters(nowMs, nowMs, 7, 8));
    Map<RowKey, ByteString> restoredRows = new TreeMap<>();
    shard.rows.forEach(
        (key, value) -> {
          Row row = rewriter.rewriteRow(new Row(key, value));
          if (row != null) {
            restoredRows.put(row.key(), row.value());
          }
        });
    shard.restoreRows(restoredRows);
  }
}
