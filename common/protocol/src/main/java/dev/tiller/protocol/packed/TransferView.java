package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import java.util.List;

/**
 * All of a source shard's records for the destination's range with positions above the header's
 * {@code afterPosition}, up to that of the last record, except those of its skipped queues.
 */
public record TransferView(TransferHeader header, List<RecordView> records) implements RequestBody {

  static TransferView readFrom(BufferReader reader) {
    RecordView[] records = new RecordView[MessageView.readCount(reader)];
    TransferHeader header = TransferHeader.readFrom(reader);
    for (int index = 0; index < records.length; index++) {
      records[index] = RecordView.readFrom(reader);
    }
    return new TransferView(header, List.of(records));
  }

  @Override
  public RequestType getType() {
    return RequestType.STORE_RECORDS;
  }

  @Override
  public long getSizeBytes() {
    long sizeBytes = Integer.BYTES + header.getSizeBytes();
    for (int index = 0; index < records.size(); index++) {
      RecordView record = records.get(index);
      sizeBytes +=
          RecordView.POSITION_BYTES + RecordView.measureContent(record.message(), record.extras());
    }
    return sizeBytes;
  }

  @Override
  public void writeTo(BufferWriter writer) {
    writer.writeInt(records.size());
    header.writeTo(writer);
    for (RecordView record : records) {
      writer.writeLong(record.position());
      writer.writeLong(record.holdPosition());
      RecordView.writeContent(writer, record.message(), record.extras());
    }
  }
}
