package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.FrameParts;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link GrantWriter}. It refers to the messages in their log entries, so they are
 * copied only into a frame. It has a reference count like a {@link SharedBuffer}. Thread-safe.
 */
public final class EncodedGrants {
  public static final EncodedGrants EMPTY = new EncodedGrants(null);

  private final @Nullable FrameParts parts;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Takes ownership of {@code parts}. */
  EncodedGrants(@Nullable FrameParts parts) {
    this.parts = parts;
  }

  public int getLength() {
    return parts == null ? 0 : parts.getSizeBytes();
  }

  public void retain() {
    if (parts != null) {
      referenceCount.incrementAndGet();
    }
  }

  public void release() {
    if (parts != null && referenceCount.decrementAndGet() == 0) {
      parts.discard();
    }
  }

  public void writeTo(BufferWriter writer) {
    if (parts != null) {
      parts.copyTo(writer);
    }
  }

  /** Returns the encoded bytes on the heap. */
  public SharedBuffer copyBytes() {
    BufferWriter writer = BufferWriter.createOnHeap();
    writeTo(writer);
    return writer.getWritten();
  }

  /** Passes the lease of each grant to {@code visitor}. */
  public void forEachLease(Consumer<LeaseView> visitor) {
    BufferReader reader = new BufferReader().reset(copyBytes());
    while (reader.hasRemaining()) {
      SharedBuffer grant = reader.readSlice(reader.readInt());
      visitor.accept(LeaseView.readFrom(new BufferReader().reset(grant)));
    }
  }
}
