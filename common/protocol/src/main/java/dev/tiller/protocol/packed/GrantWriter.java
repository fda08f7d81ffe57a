package dev.tiller.protocol.packed;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.transport.buffer.BufferPool;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.FrameParts;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes grants, each as its size (i32) and the fields of a {@link GrantView}. Not thread-safe.
 */
public final class GrantWriter {
  /** A smaller message is cheaper to copy than to retain. */
  private static final int MIN_RETAINED_BYTES = 512;

  private static final int MIN_EXPECTED_BYTES = 2 << 10;

  private @Nullable FrameParts parts;
  private int expectedBytes = MIN_EXPECTED_BYTES;
  private int sizeOffset;

  /** The size of {@link #parts} up to the last grant's first field. */
  private int grantStartBytes;

  private int grantCount;

  /** Starts a grant, to which at least one message must be added. */
  public void startGrant(
      LeaseView lease,
      int leaseMs,
      int attempt,
      boolean isolated,
      String timerName,
      @Nullable SharedBuffer state) {
    if (parts == null) {
      parts = new FrameParts(expectedBytes);
    }
    BufferWriter writer = parts.getWriter();
    grantCount++;
    sizeOffset = writer.reserveBytes(Integer.BYTES);
    grantStartBytes = parts.getSizeBytes();
    lease.writeTo(writer);
    writer.writeInt(leaseMs);
    writer.writeInt(attempt);
    writer.writeByte(
        (isolated ? GrantView.ISOLATED_FLAG : 0)
            | (timerName.isEmpty() ? 0 : GrantView.TIMER_FLAG));
    if (!timerName.isEmpty()) {
      Fields.writeShortSlice(writer, SharedBuffer.copyOf(ByteString.copyFromUtf8(timerName)));
    }
    Fields.writeOptionalSlice(writer, state);
  }

  /** Adds a message to the last grant. */
  public void addMessage(int originShardId, long number, long storedAtMs, MessageContent content) {
    FrameParts grants = requireNonNull(parts, "no grant has started");
    BufferWriter writer = grants.getWriter();
    writer.writeInt(originShardId);
    writer.writeLong(number);
    writer.writeLong(storedAtMs);
    SharedBuffer bytes = content.bytes();
    if (bytes.getLength() >= MIN_RETAINED_BYTES && bytes.isCounted()) {
      writer.writeInt(bytes.getLength());
      grants.appendBuffer(bytes);
    } else {
      content.writeTo(writer);
    }
    writer.setInt(sizeOffset, grants.getSizeBytes() - grantStartBytes);
  }

  public int getGrantCount() {
    return grantCount;
  }

  public boolean isEmpty() {
    return parts == null;
  }

  /** Returns the grants, which the caller must release, and empties this writer. */
  public EncodedGrants finish() {
    FrameParts finished = parts;
    if (finished == null) {
      return EncodedGrants.EMPTY;
    }
    parts = null;
    grantCount = 0;
    int writtenBytes = Math.min(BufferPool.SLAB_BYTES, finished.getWriter().getPosition());
    expectedBytes = Math.max(MIN_EXPECTED_BYTES, writtenBytes);
    return new EncodedGrants(finished);
  }
}
