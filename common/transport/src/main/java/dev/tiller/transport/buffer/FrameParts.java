package dev.tiller.transport.buffer;

import java.util.ArrayList;
import java.util.List;

/** Builds a frame from written bytes and from buffers that it retains. Not thread-safe. */
public final class FrameParts {
  private record Insertion(int offset, SharedBuffer buffer) {}

  private final BufferWriter writer;
  private final List<Insertion> insertions = new ArrayList<>();
  private int insertedBytes;

  public FrameParts() {
    this(0);
  }

  /** Creates a frame whose writer starts with room for {@code expectedBytes}. */
  public FrameParts(int expectedBytes) {
    writer = new BufferWriter(expectedBytes);
  }

  public BufferWriter getWriter() {
    return writer;
  }

  public int getSizeBytes() {
    return writer.getPosition() + insertedBytes;
  }

  /** Appends {@code buffer} after the bytes written so far, without copying it. */
  public void appendBuffer(SharedBuffer buffer) {
    insertions.add(new Insertion(writer.getPosition(), buffer.retain()));
    insertedBytes += buffer.getLength();
  }

  /** Returns the parts in order, borrowed until the next change. */
  public List<SharedBuffer> listParts() {
    List<SharedBuffer> parts = new ArrayList<>(2 * insertions.size() + 1);
    int offset = 0;
    for (int index = 0; index < insertions.size(); index++) {
      Insertion insertion = insertions.get(index);
      parts.add(writer.getBuffer().slice(offset, insertion.offset() - offset));
      parts.add(insertion.buffer());
      offset = insertion.offset();
    }
    if (offset < writer.getPosition()) {
      parts.add(writer.getBuffer().slice(offset, writer.getPosition() - offset));
    }
    return parts;
  }

  /** Appends the concatenated parts to {@code target}. */
  public void copyTo(BufferWriter target) {
    int offset = 0;
    for (int index = 0; index < insertions.size(); index++) {
      Insertion insertion = insertions.get(index);
      target.writeBytes(writer.getBuffer(), offset, insertion.offset() - offset);
      target.writeBytes(insertion.buffer());
      offset = insertion.offset();
    }
    target.writeBytes(writer.getBuffer(), offset, writer.getPosition() - offset);
  }

  /** Releases all buffers and empties the frame. */
  public void discard() {
    insertions.forEach(insertion -> insertion.buffer().release());
    insertions.clear();
    insertedBytes = 0;
    writer.discard();
  }
}
