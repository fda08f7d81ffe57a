package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.LeaseRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.recovery.StoppedReplica.Omissions;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only the deferred replica of shard 1 survives. Each key row counts the sequences 40 to 42. */
class MessageGapsTest extends RecoveryFixture {
  private static final KeyRow KEY_ROW =
      KeyRow.newBuilder()
          .setHeadSequence(40)
          .setMessageCount(3)
          .setFailedAttempts(1)
          .setHasStuckKeyRow(true)
          .setHeadTimerName("timer")
          .setLease(LeaseRow.newBuilder().setTokenCount(3).setCommittedCount(1))
          .build();

  private final FakeReplica survivor = loseMajority(1);

  @BeforeEach
  void recoverKeys() throws IOException {
    survivor.omissions = Omissions.INSERTS;
    addKey("complete", 40, 41, 42);
    addKey("empty");
    addKey("headless", 42);
    addKey("interrupted", 40, 42);
    recoverCluster();
  }

  @Test
  void completeKeyIsUnchanged() {
    assertThat(getKeyRow("complete")).isEqualTo(KEY_ROW);
    assertThat(listBodies("complete")).containsExactly("40", "41", "42");
  }

  @Test
  void keyWithoutMessagesIsDeleted() {
    assertThat(recoveredRows)
        .doesNotContainKeys(
            createRowKey(Tables.KEY, LEFT_KEY, "empty"),
            createRowKey(Tables.STUCK_KEY, LEFT_KEY, "empty"));
  }

  @Test
  void messagesAroundAGapStayInOrderWithoutTheirLease() {
    assertThat(getKeyRow("interrupted"))
        .isEqualTo(KEY_ROW.toBuilder().setMessageCount(2).clearLease().build());
    assertThat(listBodies("interrupted")).containsExactly("40", "42", null);
  }

  @Test
  void failuresOfAMissingHeadDoNotPassToTheNextMessage() {
    assertThat(getKeyRow("headless"))
        .isEqualTo(KeyRow.newBuilder().setHeadSequence(40).setMessageCount(1).build());
    assertThat(listBodies("headless")).containsExactly("42", null, null);
    assertThat(recoveredRows)
        .doesNotContainKey(createRowKey(Tables.STUCK_KEY, LEFT_KEY, "headless"));
  }

  @Test
  void countsMatchTheRemainingRows() {
    assertThat(getRecoveredQueueRow(RouteKeys.getQueueStart(LEFT_QUEUE_ID)))
        .extracting(QueueRow::getMessageCount, QueueRow::getLeasedCount)
        .containsExactly(6L, 2L);
  }

  private void addKey(String key, long... sequences) {
    survivor.putRow(createRowKey(Tables.KEY, LEFT_KEY, key), KEY_ROW);
    survivor.rows.put(createRowKey(Tables.STUCK_KEY, LEFT_KEY, key), ByteString.EMPTY);
    for (long sequence : sequences) {
      survivor.rows.put(
          createMessageKey(LEFT_KEY, key, sequence),
          ByteString.copyFromUtf8(Long.toString(sequence)));
    }
  }

  private KeyRow getKeyRow(String key) {
    return RowCodec.parseRow(
        KeyRow.parser(), recoveredRows.get(createRowKey(Tables.KEY, LEFT_KEY, key)));
  }

  private List<String> listBodies(String key) {
    return LongStream.rangeClosed(40, 42)
        .mapToObj(sequence -> recoveredRows.get(createMessageKey(LEFT_KEY, key, sequence)))
        .map(body -> body == null ? null : body.toStringUtf8())
        .toList();
  }
}
