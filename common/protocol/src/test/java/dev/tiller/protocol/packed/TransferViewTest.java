package dev.tiller.protocol.packed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TransferViewTest {
  private static final TransferHeader HEADER =
      new TransferHeader(1, 2, 3, 4, 5, true, new PositionIssuer(6, 7, 9), List.of(10, 11), 12);
  private static final TransferRecord RECORD = createRecord();

  @Test
  void decodesWhatASourceEncodes() {
    SharedBuffer encoded = encodeRequest(createTransfer());

    TransferView transfer = decodeTransfer(encoded);

    RecordView record = transfer.records().get(1);
    assertThat(transfer.header()).isEqualTo(HEADER);
    assertThat(record.position()).isEqualTo(7);
    assertThat(record.holdPosition()).isEqualTo(6);
    assertThat(RecordView.mergeExtras(record.message(), record.extras()).build()).isEqualTo(RECORD);
    assertThat(encodeRequest(transfer).copyToByteString()).isEqualTo(encoded.copyToByteString());
  }

  @Test
  void mutatedTransferIsRefusedOrFullyReadable() {
    ByteString original = encodeRequest(createTransfer()).copyToByteString();
    SplittableRandom random = new SplittableRandom(1);
    int refusedCount = 0;
    for (int iteration = 0; iteration < 5000; iteration++) {
      int sizeBytes = iteration % 4 == 0 ? random.nextInt(1, original.size()) : original.size();
      byte[] bytes = original.substring(0, sizeBytes).toByteArray();
      bytes[random.nextInt(sizeBytes)] = (byte) random.nextInt();
      TransferView transfer;
      try {
        transfer = decodeTransfer(SharedBuffer.wrap(bytes));
      } catch (MalformedBufferException expected) {
        refusedCount++;
        continue;
      }
      transfer.records().forEach(record -> assertThat(record.message().toMessage()).isNotNull());
    }
    assertThat(refusedCount).isBetween(1000, 4000);
  }

  private static TransferRecord createRecord() {
    TransferRecord.Builder record = TransferRecord.newBuilder();
    record
        .getMessageBuilder()
        .setRouteKey(8)
        .setDelayMs(9)
        .setKey(ByteString.copyFromUtf8("key"))
        .setBody(ByteString.copyFromUtf8("body"));
    record.getMessageBuilder().addHeadersBuilder().setName("name").setValue("value");
    record.getMessageBuilder().getOriginBuilder().setNumber(10).setSourceQueue("queue");
    return record.build();
  }

  private static EncodedTransfer createTransfer() {
    BufferWriter writer = BufferWriter.createOnHeap();
    RecordView.writeContent(
        writer, MessageView.copyOf(RECORD.getMessage()), RecordView.selectExtras(RECORD));
    EncodedTransfer transfer =
        new EncodedTransfer(HEADER, new SharedBuffer[] {writer.getWritten(), writer.getWritten()});
    transfer.setPositions(0, 6, 6);
    transfer.setPositions(1, 7, 6);
    return transfer;
  }

  private static SharedBuffer encodeRequest(RequestBody request) {
    BufferWriter writer = BufferWriter.createOnHeap();
    request.writeTo(writer);
    assertThat(request.getSizeBytes()).isEqualTo(writer.getPosition());
    return writer.getWritten();
  }

  private static TransferView decodeTransfer(SharedBuffer encoded) {
    return TransferView.readFrom(new BufferReader().reset(encoded));
  }
}
