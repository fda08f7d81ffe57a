package dev.tiller.protocol;

import com.google.protobuf.MessageLite;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects messages into as few frames as possible: those of one loop iteration and, while requests
 * are slow, those of the interval that {@link FrameSpacing} describes. Owned by a loop.
 */
public final class FrameBatcher<T extends MessageLite> {
  /** Large enough to amortize a system call, and small enough for the young generation. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  /** A frame of this weight costs several times as much as its packet, and does not wait. */
  private static final int EFFICIENT_WEIGHT_BYTES = 32 << 10;

  /** What a message adds to a frame's weight beyond its size, for the work that it causes. */
  private static final int MESSAGE_WEIGHT_BYTES = 1 << 10;

  private final EventLoop loop;
  private final FramePacer pacer;
  private final Consumer<List<T>> frameWriter;
  private List<T> messages = new ArrayList<>();
  private int byteCount;
  private long weightBytes;
  private boolean flushScheduled;
  private boolean timerScheduled;

  /** Creates a batcher that passes each frame's messages to {@code frameWriter}, to keep. */
  public FrameBatcher(EventLoop loop, FrameSpacing spacing, Consumer<List<T>> frameWriter) {
    this.loop = loop;
    this.frameWriter = frameWriter;
    pacer = new FramePacer(spacing);
  }

  /** Adds a message to the next frame. */
  public void add(T message) {
    add(message, 0);
  }

  /** Adds a message that stands for {@code answeredBytes} of work beyond its own size. */
  public void add(T message, int answeredBytes) {
    messages.add(message);
    byteCount += message.getSerializedSize();
    weightBytes += (long) message.getSerializedSize() + MESSAGE_WEIGHT_BYTES + answeredBytes;
    if (byteCount >= TARGET_FRAME_BYTES) {
      flush();
    } else if (weightBytes >= EFFICIENT_WEIGHT_BYTES) {
      scheduleFlush();
    } else if (!flushScheduled && !timerScheduled) {
      scheduleSmallFrame();
    }
  }

  /** Reports the response to a request that started at {@code startNanos} on the loop's clock. */
  public void recordResponse(Response response, long startNanos) {
    // Only these measure load. Others are answered without a log entry or wait for an event.
    if (response.hasCommit() || response.hasSend() || response.hasTransfer()) {
      pacer.recordLatency(startNanos, loop.getMonotonicNanos());
    }
  }

  /** Writes the collected messages now. */
  public void flush() {
    if (!messages.isEmpty()) {
      List<T> frameMessages = messages;
      messages = new ArrayList<>();
      byteCount = 0;
      weightBytes = 0;
      pacer.recordFrame(loop.getMonotonicNanos());
      frameWriter.accept(frameMessages);
    }
  }

  private void scheduleSmallFrame() {
    long delayNanos = pacer.getDelayNanos(loop.getMonotonicNanos());
    if (delayNanos == 0) {
      scheduleFlush();
    } else {
      timerScheduled = true;
      loop.scheduleNanos(delayNanos, this::onTimer);
    }
  }

  /** An efficient frame may have moved the deadline since the timer was set. */
  private void onTimer() {
    timerScheduled = false;
    if (!messages.isEmpty()) {
      scheduleSmallFrame();
    }
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(this::runScheduledFlush);
    }
  }

  private void runScheduledFlush() {
    flushScheduled = false;
    flush();
  }
}
