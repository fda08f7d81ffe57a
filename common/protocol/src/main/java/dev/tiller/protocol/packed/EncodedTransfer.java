package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;

/** Encodes a {@link TransferView} from borrowed record contents, without decoding them. */
public final class EncodedTransfer implements RequestBody {
  private final TransferHeader header;
  private final SharedBuffer[] contents;
  private final long[] positions;
  private final long[] holdPositions;

  /** Creates a transfer whose records still need {@link #setPositions}. */
  public EncodedTransfer(TransferHeader header, SharedBuffer[] contents) {
    this.header = header;
    this.contents = contents;
    positions = new long[contents.length];
    holdPositions = new long[contents.length];
  }

  public void setPositions(int index, long position, long holdPosition) {
    positions[index] = position;
    holdPositions[index] = holdPosition;
  }

  @Override
  public RequestType getType() {
    return RequestType.STORE_RECORDS;
  }

  @Override
  public long getSizeBytes() {
    long sizeBytes = Integer.BYTES + header.getSizeBytes();
    for (SharedBuffer content : contents) {
      sizeBytes += RecordView.POSITION_BYTES + content.getLength();
    }
    return sizeBytes;
  }

  @Override
  public void writeTo(BufferWriter writer) {
    writer.writeInt(contents.length);
    header.writeTo(writer);
    for (int index = 0; index < contents.length; index++) {
      writer.writeLong(positions[index]);
      writer.writeLong(holdPositions[index]);
      writer.writeBytes(contents[index]);
    }
  }
}
