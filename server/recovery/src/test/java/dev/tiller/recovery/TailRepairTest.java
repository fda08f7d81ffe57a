package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Header;
import dev.tiller.queue.ordering.TailPartition;
import dev.tiller.queue.ordering.TailRow;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.recovery.StoppedReplica.Omissions;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The survivor of shard 1 has a tail whose cursor is at position 10, with keys of two halves. */
class TailRepairTest extends RecoveryFixture {
  private static final long QUEUE_START = RouteKeys.getQueueStart(LEFT_QUEUE_ID);
  private static final long SPLIT_KEY = LEFT_KEY + 1;
  private static final RowKey LOWER_KEY = createRowKey(Tables.KEY, LEFT_KEY, "lower");

  private final FakeReplica survivor = loseMajority(1);

  @BeforeEach
  void writeTail() {
    survivor.putRow(
        RowKey.of(Tables.QUEUE, QUEUE_START),
        QueueRow.newBuilder()
            .addTailPartitions(
                TailPartition.createRow(new KeyRange(QUEUE_START, SPLIT_KEY + 1))
                    .setTrimPosition(8)
                    .setAdmittedCount(2)
                    .setWaitingCount(4))
            .build());
    survivor.putRow(
        LOWER_KEY,
        KeyRow.newBuilder().setHeadSequence(40).setMessageCount(3).setHeadTailPosition(9).build());
    survivor.rows.put(createMessageKey(LEFT_KEY, "lower", 42), encodeMessage("row"));
    putTailRow(9, LEFT_KEY, "admitted");
    putTailRow(10, LEFT_KEY, "committed");
    putTailRow(11, SPLIT_KEY, "upper1");
    putTailRow(12, LEFT_KEY, "lower1");
    putTailRow(13, SPLIT_KEY, "upper2");
    putTailRow(14, LEFT_KEY, "lower2");
    survivor.omissions = Omissions.INSERTS;
  }

  @Test
  void firstMessageInTheTailIsNoGap() throws IOException {
    recoverCluster();

    assertThat(RowCodec.parseRow(KeyRow.parser(), recoveredRows.get(LOWER_KEY)).getMessageCount())
        .isEqualTo(2);
    assertThat(recoveredRows).containsKey(createMessageKey(LEFT_KEY, "lower", 41));
    assertThat(getRecoveredQueueRow(QUEUE_START))
        .extracting(
            QueueRow::getMessageCount, queue -> queue.getTailPartitions(0).getWaitingCount())
        .containsExactly(6L, 4L);
  }

  @Test
  void parentOfASurvivingChildKeepsOnlyItsOwnMessagesInOrder() throws IOException {
    for (FakeBroker broker : brokers.subList(1, 3)) {
      FakeReplica child = broker.addReplica(9, new KeyRange(SPLIT_KEY, LEFT.end()));
      child.lastIndex = 5;
      child.committedIndex = 5;
      child.putRow(RowKey.of(Tables.SHARD, SPLIT_KEY), SHARD_ROW);
    }

    recoverCluster();

    assertThat(listTailRows())
        .containsExactly("9 admitted", "10 committed", "11 lower1", "12 lower2");
    assertThat(getRecoveredQueueRow(QUEUE_START).getTailPartitionsList())
        .containsExactly(
            TailPartition.createRow(new KeyRange(QUEUE_START, SPLIT_KEY))
                .setTrimPosition(8)
                .setAdmittedCount(2)
                .setWaitingCount(2)
                .build());
  }

  @Test
  void exportHasTheMessagesOfEachKeyInOrder() throws IOException {
    survivor.omissions = Omissions.ANY_WRITES;
    List<String> bodies = new ArrayList<>();

    new RecoveryPlan(surveyBrokers(), 0)
        .exportRows(
            new RowExporter.Sink() {
              @Override
              public void writeMessage(
                  String queue,
                  ByteString key,
                  List<Header> headers,
                  ByteString body,
                  long delayMs) {
                bodies.add(body.toStringUtf8());
              }

              @Override
              public void writeState(String queue, ByteString key, ByteString state) {
                throw new AssertionError("the survivor has no state");
              }
            });

    assertThat(bodies).containsExactly("admitted", "row", "upper1", "lower1", "upper2", "lower2");
  }

  private List<String> listTailRows() {
    return recoveredRows.entrySet().stream()
        .filter(row -> row.getKey().table() == Tables.TAIL)
        .map(row -> TailRow.wrapRow(new Row(row.getKey(), row.getValue())))
        .sorted(Comparator.comparingLong(TailRow::position))
        .map(
            row ->
                row.position()
                    + " "
                    + row.readMessage().content().getBody().copyToByteString().toStringUtf8())
        .toList();
  }

  private void putTailRow(long position, long routeKey, String body) {
    BufferWriter writer = BufferWriter.createOnHeap();
    TailRow.writeHeader(writer, routeKey, LOWER_KEY.suffix().toByteArray(), false);
    writer.writeBytes(encodeMessage(body));
    survivor.rows.put(
        Tables.createKey(Tables.TAIL, QUEUE_START, position), writer.finish().copyToByteString());
  }

  private static ByteString encodeMessage(String body) {
    return RowCodec.encodeRow(MessageRow.getDefaultInstance(), ByteString.copyFromUtf8(body));
  }
}
