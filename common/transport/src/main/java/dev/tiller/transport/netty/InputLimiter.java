package dev.tiller.transport.netty;

import dev.tiller.transport.MemoryPool;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Charges a pool for a frame that spans several reads. The whole length is reserved at once, so
 * that incomplete frames cannot block each other, and the channel reads no more until that
 * succeeds. Owned by the channel's loop.
 */
final class InputLimiter {
  private static final int MAX_RETRY_DELAY_MS = 100;
  private static final int MAX_WAIT_MS = 10_000;

  private final Channel channel;
  private final FrameDecoder decoder;
  private final MemoryPool.Account account;
  private final StallDetector stallDetector;
  private final Consumer<String> overloadHandler;
  private boolean frameReserved;

  /** Creates a limiter whose {@code overloadHandler} closes the connection with a reason. */
  InputLimiter(
      Channel channel, FrameDecoder decoder, MemoryPool pool, Consumer<String> overloadHandler) {
    this.channel = channel;
    this.decoder = decoder;
    this.overloadHandler = overloadHandler;
    account = pool.openAccount();
    stallDetector =
        new StallDetector(
            pool,
            channel.eventLoop(),
            decoder::getFilledByteCount,
            () -> overloadHandler.accept(StallDetector.REASON));
  }

  /** Returns whether the current frame, of {@code frameBytes}, has its memory. */
  boolean tryReserveFrame(long frameBytes) {
    if (!frameReserved && account.tryResize(frameBytes)) {
      frameReserved = true;
      stallDetector.watchTransfer();
    }
    return frameReserved;
  }

  void releaseFrame() {
    frameReserved = false;
    account.releaseAll();
    stallDetector.finishTransfer();
  }

  /** Pauses the channel if the last read left part of a frame that has no reservation. */
  void onReadFinished() {
    if (frameReserved || decoder.getPartialFrameLength() == 0) {
      return;
    }
    if (!account.tryResize(decoder.getFilledByteCount())) {
      reportOverload();
    } else if (channel.config().isAutoRead()) {
      channel.config().setAutoRead(false);
      scheduleRetry(0);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An obsolete retry does nothing.
  private void scheduleRetry(int waitedMs) {
    int delayMs = Math.min(MAX_RETRY_DELAY_MS, waitedMs + 1);
    channel
        .eventLoop()
        .schedule(() -> retryReservation(waitedMs + delayMs), delayMs, TimeUnit.MILLISECONDS);
  }

  private void retryReservation(int waitedMs) {
    long frameBytes = decoder.getPartialFrameLength();
    if (frameBytes == 0 || tryReserveFrame(frameBytes)) {
      channel.config().setAutoRead(true);
    } else if (waitedMs < MAX_WAIT_MS) {
      scheduleRetry(waitedMs);
    } else {
      reportOverload();
    }
  }

  private void reportOverload() {
    overloadHandler.accept(
        "the broker has no memory for a frame of " + decoder.getPartialFrameLength() + " bytes");
  }
}
