package dev.tiller.queue.outbox;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The only way for a call to wait for another shard. It frees the call's request, limits the wait,
 * and keeps nothing after the timeout or the caller's disconnect. The calls that an unavailable
 * shard blocks, and their retries, would otherwise take the memory of all others.
 */
public final class WaitingReplies {
  private static final long TIMEOUT_MS = 5000;

  /** Applies to a call that {@link Call#tryReserveWait} has refused. */
  private static final long SHORT_TIMEOUT_MS = 20;

  private final ShardRuntime runtime;
  private final CoalescingTimer timer;
  private final ArrayDeque<Wait> waits = new ArrayDeque<>();

  WaitingReplies(ShardRuntime runtime) {
    this.runtime = runtime;
    timer = runtime.createTimer(this::expireWaits);
  }

  /**
   * Runs {@code answer} once all {@code events} have occurred, which may be now. After the timeout,
   * {@code call} fails with {@code OUTCOME_UNKNOWN} instead.
   */
  public void addReply(Call call, List<WaiterList> events, Runnable answer) {
    addReply(call, events, answer, FailureCode.OUTCOME_UNKNOWN, () -> {});
  }

  /**
   * Does the same with {@code timeoutCode}, which may be {@code UNAVAILABLE} only if the call has
   * written nothing.
   *
   * @param cleanup runs instead of {@code answer}, and releases what that would have released
   */
  public void addReply(
      Call call,
      List<WaiterList> events,
      Runnable answer,
      FailureCode timeoutCode,
      Runnable cleanup) {
    if (events.isEmpty()) {
      answer.run();
      return;
    }
    call.releaseRequest();
    Runnable onTimeout =
        () -> {
          cleanup.run();
          call.fail(
              timeoutCode,
              "another shard has not stored the messages that the request waits for in time");
        };
    startCallWait(call, events, answer, onTimeout, onTimeout);
  }

  /**
   * Runs {@code action} once all {@code events} have occurred, or else after the timeout.
   *
   * @param onRefused runs instead if the call lacks the memory to wait until that timeout, or its
   *     caller disconnects
   */
  public void runWhenFinishedOrOverdue(
      Call call, List<WaiterList> events, Runnable action, Runnable onRefused) {
    startCallWait(call, events, action, action, onRefused);
  }

  /** Runs {@code action} at {@code event} of {@code group}, or after the timeout. */
  void limitWait(OutputGroup group, WaiterList event, Runnable action) {
    startWait(
        List.of(event),
        action,
        () -> {
          group.overdue = true;
          action.run();
        });
  }

  private void startCallWait(
      Call call,
      List<WaiterList> events,
      Runnable onFinished,
      Runnable onTimeout,
      Runnable onShortTimeout) {
    Wait wait = startWait(events, onFinished, onTimeout);
    if (wait.isEnded()) {
      return;
    }
    Runnable expireEarly =
        () -> {
          if (!wait.isEnded()) {
            wait.onTimeout = onShortTimeout;
            wait.expireWait();
          }
        };
    if (call.tryReserveWait()) {
      call.setDisconnectHandler(expireEarly);
    } else {
      runtime.scheduleTask(SHORT_TIMEOUT_MS, expireEarly);
    }
  }

  private Wait startWait(List<WaiterList> events, Runnable onFinished, Runnable onTimeout) {
    while (!waits.isEmpty() && waits.getFirst().isEnded()) {
      waits.remove();
    }
    Wait wait = new Wait(events, onFinished, onTimeout, runtime.loop.getMonotonicMs() + TIMEOUT_MS);
    waits.add(wait);
    if (waits.size() == 1) {
      timer.scheduleWithin(TIMEOUT_MS);
    }
    wait.run();
    return wait;
  }

  private void expireWaits() {
    long nowMs = runtime.loop.getMonotonicMs();
    while (!waits.isEmpty() && waits.getFirst().deadlineMs <= nowMs) {
      waits.remove().expireWait();
    }
    if (!waits.isEmpty()) {
      timer.scheduleWithin(waits.getFirst().deadlineMs - nowMs);
    }
  }

  /** A waiter of the first of its events that has not occurred. */
  private static final class Wait implements Runnable {
    private final long deadlineMs;
    private List<WaiterList> events;
    private int eventIndex;
    private Runnable onFinished;
    private Runnable onTimeout;

    Wait(List<WaiterList> events, Runnable onFinished, Runnable onTimeout, long deadlineMs) {
      this.events = events;
      this.onFinished = onFinished;
      this.onTimeout = onTimeout;
      this.deadlineMs = deadlineMs;
    }

    @Override
    public void run() {
      while (eventIndex < events.size() && events.get(eventIndex).isFinished()) {
        eventIndex++;
      }
      if (eventIndex < events.size()) {
        events.get(eventIndex).addWaiter(this);
      } else {
        endWait(onFinished);
      }
    }

    boolean isEnded() {
      return events.isEmpty();
    }

    void expireWait() {
      if (!isEnded()) {
        events
            .get(eventIndex)
            .recordExpiredWaiter(waiter -> waiter instanceof Wait wait && wait.isEnded());
        endWait(onTimeout);
      }
    }

    /** An ended wait stays in the queue behind earlier ones, so it drops its references. */
    private void endWait(Runnable action) {
      events = List.of();
      onFinished = () -> {};
      onTimeout = () -> {};
      action.run();
    }
  }
}
