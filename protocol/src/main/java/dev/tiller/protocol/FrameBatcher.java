package dev.tiller.protocol;

import com.google.protobuf.MessageLite;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects the messages of one loop iteration into as few frames as possible. Owned by a loop. */
public final class FrameBatcher<T extends MessageLite> {
  /** Large enough to amortize a system call, and small enough for the young generation. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  private final EventLoop loop;
  private final Consumer<List<T>> frameWriter;
  private List<T> messages = new ArrayList<>();
  private int byteCount;
  private boolean flushScheduled;

  /** Creates a batcher that passes each frame's messages to {@code frameWriter}, to keep. */
  public FrameBatcher(EventLoop loop, Consumer<List<T>> frameWriter) {
    this.loop = loop;
    this.frameWriter = frameWriter;
  }

  /** Adds a message to the next frame. */
  public void add(T message) {
    messages.add(message);
    byteCount += message.getSerializedSize();
    if (byteCount >= TARGET_FRAME_BYTES) {
      flush();
    } else if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(this::runScheduledFlush);
    }
  }

  /** Writes the collected messages now. */
  public void flush() {
    if (!messages.isEmpty()) {
      List<T> frameMessages = messages;
      messages = new ArrayList<>();
      byteCount = 0;
      frameWriter.accept(frameMessages);
    }
  }

  private void runScheduledFlush() {
    flushScheduled = false;
    flush();
  }
}
