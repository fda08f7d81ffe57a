package dev.tiller.queue.producer;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Delays the sends that exceed the {@link SendWindow}, and refuses those that exceed memory.
 * Sessions share the window by bytes (self-clocked fair queueing), and each keeps its order. A
 * small send of a session with none waiting has a reserve of its own, so a flood does not delay it.
 */
public final class SendScheduler {
  /** The heap that an uncommitted message needs beyond its encoded size. */
  private static final int MESSAGE_OVERHEAD_BYTES = 600;

  private static final int RESERVED_SMALL_SENDS = 4;

  /** Executes the sends. */
  public interface Handler {
    /**
     * Executes one send.
     *
     * @param throttled the value for {@code SendResult.throttled}
     * @param onReleased to be run when the send's batch has committed
     */
    void handleSend(Call call, boolean throttled, Runnable onReleased);
  }

  private record WaitingSend(
      Call call, RowKey session, long sizeBytes, long finishTag, long arrivalMs) {}

  private final ShardRuntime runtime;
  private final Handler handler;
  private final SendWindow window;
  private final CoalescingTimer timer;
  private final PriorityQueue<WaitingSend> waitingSends =
      new PriorityQueue<>(Comparator.comparingLong(WaitingSend::finishTag));
  private final Map<RowKey, Long> lastTagsBySession = new HashMap<>();
  private long virtualTime;
  private long usedWindowBytes;
  private long usedReserveBytes;
  private boolean paused = true;

  /** Creates a paused scheduler that passes each send to {@code handler} in its turn. */
  public SendScheduler(ShardRuntime runtime, Handler handler) {
    this.runtime = runtime;
    this.handler = handler;
    window = new SendWindow(runtime);
    timer = runtime.createTimer(this::startWaitingSends);
    runtime.waits.addProbe(
        Wait.Stage.ADMISSION,
        () ->
            waitingSends.isEmpty() ? WaitSampler.NOT_WAITING : waitingSends.element().arrivalMs());
  }

  /** Starts, delays or refuses a {@link Send}. */
  public void onSend(Call call) {
    Send send = call.getRequest().getSend();
    long sizeBytes =
        send.getSerializedSize() + MESSAGE_OVERHEAD_BYTES * (send.getMessagesCount() + 1L);
    boolean overloaded = runtime.store.isOverloaded();
    if (!overloaded
        && waitingSends.isEmpty()
        && isWindowOpen()
        && window.getPacingDelayMs() == 0
        && !runtime.sendMemory.isExhausted()) {
      startSend(call, sizeBytes, 0, false);
      return;
    }
    RowKey session = Session.getRowKey(send.getSession());
    Long lastTag = lastTagsBySession.get(session);
    long finishTag = (lastTag == null ? virtualTime : lastTag) + sizeBytes;
    if (lastTag == null && fitsReserve(sizeBytes)) {
      startSend(call, 0, sizeBytes, false);
    } else if (overloaded || isMemoryFull(finishTag - virtualTime)) {
      runtime.metrics.overloadedSends.increment();
      call.fail(FailureCode.OVERLOADED, "sends arrive faster than the broker can store them");
    } else {
      lastTagsBySession.put(session, finishTag);
      waitingSends.add(
          new WaitingSend(call, session, sizeBytes, finishTag, runtime.loop.getMonotonicMs()));
      timer.scheduleWithin(window.getPacingDelayMs());
      runtime.sendMemory.addBytes(sizeBytes);
      runtime.metrics.throttledSends.increment();
    }
  }

  /** Stops or resumes the starting of sends. */
  public void setPaused(boolean paused) {
    this.paused = paused;
    startWaitingSends();
  }

  /** Refuses every waiting send. */
  public void failWaitingSends(Failure failure) {
    while (!waitingSends.isEmpty()) {
      takeWaitingSend().call().fail(failure);
    }
  }

  /** Completes the open batch. */
  public void beforeSeal() {
    window.beforeSeal();
  }

  /** Keeps half the memory for the sessions that have few bytes waiting. */
  private boolean isMemoryFull(long sessionBytes) {
    return sessionBytes <= getReserveBytes()
        ? runtime.sendMemory.isExhausted()
        : runtime.sendMemory.isHalfExhausted();
  }

  private long getReserveBytes() {
    return (long) RESERVED_SMALL_SENDS * runtime.sizes.smallSendBytes();
  }

  private boolean isWindowOpen() {
    return !paused && usedWindowBytes < window.getSizeBytes();
  }

  private boolean fitsReserve(long sizeBytes) {
    return !paused
        && sizeBytes <= runtime.sizes.smallSendBytes()
        && usedReserveBytes < getReserveBytes();
  }

  private void startWaitingSends() {
    while (!waitingSends.isEmpty() && isWindowOpen()) {
      long delayMs = window.getPacingDelayMs();
      if (delayMs > 0) {
        timer.scheduleWithin(delayMs);
        return;
      }
      WaitingSend send = takeWaitingSend();
      long waitMs = runtime.loop.getMonotonicMs() - send.arrivalMs();
      boolean throttled = waitMs > window.getMaxUsefulWaitMs();
      startSend(send.call(), send.sizeBytes(), 0, throttled);
    }
  }

  private WaitingSend takeWaitingSend() {
    WaitingSend send = waitingSends.remove();
    virtualTime = send.finishTag();
    lastTagsBySession.remove(send.session(), send.finishTag());
    runtime.sendMemory.releaseBytes(send.sizeBytes());
    return send;
  }

  private void startSend(Call call, long windowBytes, long reserveBytes, boolean throttled) {
    addUsage(windowBytes, reserveBytes);
    window.onSendStarted(windowBytes);
    handler.handleSend(
        call,
        throttled,
        () -> {
          addUsage(-windowBytes, -reserveBytes);
          if (!waitingSends.isEmpty()) {
            timer.scheduleWithin(0);
          }
        });
  }

  private void addUsage(long windowBytes, long reserveBytes) {
    usedWindowBytes += windowBytes;
    usedReserveBytes += reserveBytes;
    runtime.sendMemory.addBytes(windowBytes + reserveBytes);
  }
}
