package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.TimerRows;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.recovery.StoppedReplica.Omissions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowExporterTest extends RecoveryFixture implements RowExporter.Sink {
  private final List<String> lines = new ArrayList<>();

  @Test
  void survivorWithStaleRowsYieldsItsMessagesAndStatesWithoutAnyKeyRow() throws IOException {
    FakeReplica survivor = loseMajority(1);
    survivor.omissions = Omissions.ANY_WRITES;
    long routeKey = RouteKeys.ofKey(LEFT_QUEUE_ID, ByteString.copyFromUtf8("key"));
    survivor.rows.put(createMessageKey(routeKey, "key", 5), encodeMessage("first"));
    survivor.rows.put(createMessageKey(routeKey, "key", 9), encodeMessage("second"));
    survivor.rows.put(createMessageKey(routeKey + 1, "12345678", 7), encodeMessage("unkeyed"));
    survivor.rows.put(
        createRowKey(Tables.STATE, routeKey, "key"), ByteString.copyFromUtf8("booked"));

    TransferRecord.Builder timer = TransferRecord.newBuilder();
    timer.getMessageBuilder().setBody(ByteString.copyFromUtf8("timer"));
    survivor.putRow(
        TimerRows.createKey(routeKey, ByteString.copyFromUtf8("key"), "deadline"),
        TimerRow.newBuilder().setDueMs(1).setRecord(timer.build().toByteString()).build());

    new RecoveryPlan(surveyBrokers(), 0).exportRows(this);

    assertThat(lines)
        .containsExactly(
            "left/key first",
            "left/key second",
            "left/ unkeyed",
            "left/key timer",
            "left/key state booked");
  }

  @Test
  void pendingOutputsAreExportedForTheirOwnQueues() throws IOException {
    FakeReplica survivor = loseMajority(1);
    survivor.omissions = Omissions.ANY_WRITES;
    survivor.rows.put(Tables.createKey(Tables.OUTBOX, 0, 12), encodeRecord(12, RIGHT_KEY));
    survivor.rows.put(
        Tables.createKey(Tables.OUTBOX, 0, 15),
        encodePrepare(15, createRowKey(Tables.KEY, LEFT_KEY, "k")));

    new RecoveryPlan(surveyBrokers(), 0).exportRows(this);

    assertThat(lines).containsExactly("right/ ");
  }

  @Override
  public void writeMessage(
      String queue, ByteString key, List<Header> headers, ByteString body, long delayMs) {
    lines.add(queue + "/" + key.toStringUtf8() + " " + body.toStringUtf8());
  }

  @Override
  public void writeState(String queue, ByteString key, ByteString state) {
    lines.add(queue + "/" + key.toStringUtf8() + " state " + state.toStringUtf8());
  }

  private static ByteString encodeMessage(String body) {
    return RowCodec.encodeRow(MessageRow.getDefaultInstance(), ByteString.copyFromUtf8(body));
  }
}
