package dev.tiller.protocol.packed;

import dev.tiller.protocol.FrameSpacing;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.function.Consumer;

/**
 * Collects messages into as few frames as possible: those of one loop iteration and, while requests
 * are slow, those of the interval that {@link FrameSpacing} describes. Owned by a loop.
 */
public final class FrameBatcher {
  /** Large enough to amortize a system call, and small enough for the CPU's cache. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  /** A frame of this weight costs several times as much as its packet, and does not wait. */
  private static final int EFFICIENT_WEIGHT_BYTES = 32 << 10;

  /** What a message adds to a frame's weight beyond its size, for the work that it causes. */
  private static final int MESSAGE_WEIGHT_BYTES = 1 << 10;

  private final EventLoop loop;
  private final FramePacer pacer;
  private final Consumer<SharedBuffer> frameWriter;
  private final BufferWriter frame = new BufferWriter();
  private long weightBytes;
  private boolean flushScheduled;
  private boolean timerScheduled;

  /** Creates a batcher that lends each frame to {@code frameWriter}. */
  public FrameBatcher(EventLoop loop, FrameSpacing spacing, Consumer<SharedBuffer> frameWriter) {
    this.loop = loop;
    this.frameWriter = frameWriter;
    pacer = new FramePacer(spacing);
  }

  public void addRequest(long requestId, int shardId, RequestBody body) {
    int startOffset = makeRoom(RequestReader.HEADER_BYTES + body.getSizeBytes());
    FrameItems.writeRequest(frame, requestId, shardId, body, pacer.getIntervalMs());
    scheduleFrame(frame.getPosition() - startOffset);
  }

  /** Adds a response that stands for {@code answeredBytes} of work beyond its own size. */
  public void addResponse(long requestId, Response response, int answeredBytes) {
    int startOffset = makeRoom((long) ResponseReader.HEADER_BYTES + response.getSerializedSize());
    FrameItems.writeResponse(frame, requestId, response);
    scheduleFrame(frame.getPosition() - startOffset + answeredBytes);
  }

  public void addDeliveries(long requestId, SubscriptionStatus status, EncodedGrants grants) {
    int startOffset =
        makeRoom(
            (long) ResponseReader.HEADER_BYTES
                + SubscriptionStatus.SIZE_BYTES
                + grants.getLength());
    FrameItems.writeDeliveries(frame, requestId, status, grants);
    scheduleFrame(frame.getPosition() - startOffset);
  }

  /** Reports the response to a request that started at {@code startNanos} on the loop's clock. */
  public void recordResponse(Response response, long startNanos) {
    // Only these measure load. Others are answered without a log entry or wait for an event.
    if (response.hasCommit() || response.hasSend() || response.hasTransfer()) {
      pacer.recordLatency(startNanos, loop.getMonotonicNanos());
    }
  }

  /** Spaces responses as the other end spaces its requests, up to this end's maximum. */
  public void adoptInterval(int intervalMs) {
    pacer.adoptInterval(intervalMs, loop.getMonotonicNanos());
  }

  /** Writes the collected messages now. */
  public void flush() {
    if (frame.getPosition() > 0) {
      SharedBuffer finished = frame.finish();
      weightBytes = 0;
      pacer.recordFrame(loop.getMonotonicNanos());
      frameWriter.accept(finished);
      finished.release();
    }
  }

  /** Returns the offset of the next message, for which the frame will not have to grow. */
  private int makeRoom(long messageBytes) {
    if (frame.getPosition() + messageBytes > TARGET_FRAME_BYTES) {
      flush();
    }
    int offset = frame.reserveBytes(Math.toIntExact(messageBytes));
    frame.truncate(offset);
    return offset;
  }

  private void scheduleFrame(int addedBytes) {
    weightBytes += (long) addedBytes + MESSAGE_WEIGHT_BYTES;
    if (frame.getPosition() >= TARGET_FRAME_BYTES) {
      flush();
    } else if (weightBytes >= EFFICIENT_WEIGHT_BYTES) {
      scheduleFlush();
    } else if (!flushScheduled && !timerScheduled) {
      scheduleSmallFrame();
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
    if (frame.getPosition() > 0) {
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
