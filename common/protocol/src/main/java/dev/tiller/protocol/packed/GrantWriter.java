package dev.tiller.protocol.packed;

import com.google.protobuf.ByteString;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes grants into a pooled buffer, each as its size (i32) and the fields of a {@link
 * GrantView}. Not thread-safe.
 */
public final class GrantWriter {
  private final BufferWriter writer = new BufferWriter();
  private int sizeOffset;
  private int grantCount;

  /** Starts a grant, to which at least one message must be added. */
  public void startGrant(
      LeaseView lease,
      int leaseMs,
      int attempt,
      boolean isolated,
      String timerName,
      @Nullable SharedBuffer state) {
    grantCount++;
    sizeOffset = writer.reserveBytes(Integer.BYTES);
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
    writer.writeInt(originShardId);
    writer.writeLong(number);
    writer.writeLong(storedAtMs);
    content.writeTo(writer);
    Fields.setSize(writer, sizeOffset);
  }

  public int getGrantCount() {
    return grantCount;
  }

  public boolean isEmpty() {
    return writer.getPosition() == 0;
  }

  /** Returns the grants, which the caller must release, and empties this writer. */
  public SharedBuffer finish() {
    grantCount = 0;
    return isEmpty() ? SharedBuffer.EMPTY : writer.finish();
  }

  /** Passes the lease of each grant in the result of {@link #finish} to {@code visitor}. */
  public static void forEachLease(SharedBuffer grants, Consumer<LeaseView> visitor) {
    BufferReader reader = new BufferReader().reset(grants);
    while (reader.hasRemaining()) {
      SharedBuffer grant = reader.readSlice(reader.readInt());
      visitor.accept(LeaseView.readFrom(new BufferReader().reset(grant)));
    }
  }
}
