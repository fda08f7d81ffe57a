package dev.tiller.queue.outbox;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Frees the requests of replies that wait for the outbox, and limits how long they wait. The calls
 * that an unavailable destination blocks, and their retries, would otherwise take the memory of all
 * others.
 */
final class WaitingReplies {
  private static final long TIMEOUT_MS = 5000;

  private final ShardRuntime runtime;
  private final CoalescingTimer timer;
  private final ArrayDeque<Reply> replies = new ArrayDeque<>();

  WaitingReplies(ShardRuntime runtime) {
    this.runtime = runtime;
    timer = runtime.createTimer(this::expireReplies);
  }

  /** Returns an action that runs {@code answer}, unless the call has timed out by then. */
  Runnable addReply(Call call, Runnable answer) {
    while (!replies.isEmpty() && replies.getFirst().call == null) {
      replies.remove();
    }
    call.releaseRequest();
    Reply reply = new Reply(call, answer, runtime.loop.getMonotonicMs() + TIMEOUT_MS);
    replies.add(reply);
    if (replies.size() == 1) {
      timer.scheduleWithin(TIMEOUT_MS);
    }
    return reply;
  }

  /** Returns a waiter of {@code group} that runs {@code action}, as the timeout otherwise does. */
  Runnable limitWait(OutputGroup group, Runnable action) {
    // The action runs once, and the timer does not retain it afterwards.
    AtomicReference<Runnable> pendingAction = new AtomicReference<>(action);
    Runnable finishWait = () -> pendingAction.getAndSet(() -> {}).run();
    runtime.scheduleTask(
        TIMEOUT_MS,
        () -> {
          group.overdue = true;
          finishWait.run();
        });
    return finishWait;
  }

  private void expireReplies() {
    long nowMs = runtime.loop.getMonotonicMs();
    while (!replies.isEmpty() && replies.getFirst().deadlineMs <= nowMs) {
      replies.remove().expireCall();
    }
    if (!replies.isEmpty()) {
      timer.scheduleWithin(replies.getFirst().deadlineMs - nowMs);
    }
  }

  private static final class Reply implements Runnable {
    private final long deadlineMs;
    private @Nullable Call call;
    private @Nullable Runnable answer;

    Reply(Call call, Runnable answer, long deadlineMs) {
      this.call = call;
      this.answer = answer;
      this.deadlineMs = deadlineMs;
    }

    @Override
    public void run() {
      if (answer != null) {
        answer.run();
      }
      releaseCall();
    }

    void expireCall() {
      if (call != null) {
        call.fail(
            FailureCode.OUTCOME_UNKNOWN,
            "another shard has not stored the request's messages within " + TIMEOUT_MS + " ms");
      }
      releaseCall();
    }

    private void releaseCall() {
      call = null;
      answer = null;
    }
  }
}
