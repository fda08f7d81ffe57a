package dev.tiller.queue.outbox;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hold;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when the commit that a hold names is complete, by asking its source. A release is never
 * written: whoever has forgotten it asks again.
 */
public final class HoldTracker {
  private static final int MAX_RELEASED_HOLDS = 1 << 14;

  private record HoldId(long sourceStartKey, long position) {
    HoldId(Hold hold) {
      this(hold.getSourceStartKey(), hold.getPosition());
    }
  }

  /** The keys of one queue that wait for a hold, and since when there has been at least one. */
  private static final class WaitingKeys {
    int keyCount;
    long startMs;
  }

  private final ShardRuntime runtime;
  private final Outbox outbox;
  private final TransferSources sources;
  private final Map<HoldId, WaiterList> waitersByHold = new HashMap<>();
  private final Int2ObjectMap<WaitingKeys> waitingKeysByQueue = new Int2ObjectOpenHashMap<>(0);

  /** Recent commits that completed while an earlier one of their source was incomplete. */
  private final Set<HoldId> releasedHolds = new LinkedHashSet<>();

  /** Creates a tracker that resolves this shard's own holds through {@code outbox}. */
  public HoldTracker(ShardRuntime runtime, Outbox outbox, TransferSources sources) {
    this.runtime = runtime;
    this.outbox = outbox;
    this.sources = sources;
  }

  /** Returns whether a message has a hold whose commit is not known to be complete. */
  public boolean isHeld(MessageRow message) {
    return message.hasHold() && isHeld(message.getHold());
  }

  /** Returns whether the commit that {@code hold} names is not known to be complete. */
  public boolean isHeld(Hold hold) {
    if (hold.getSourceStartKey() == runtime.range.start()) {
      return !outbox.isComplete(hold.getPosition());
    }
    return !sources.getSource(hold.getSourceStartKey()).isComplete(hold.getPosition())
        && !releasedHolds.contains(new HoldId(hold));
  }

  /** Runs {@code action} once the commit that {@code hold} names is complete. It has no timeout. */
  public void runWhenReleased(Hold hold, Runnable action) {
    WaiterList release = requestRelease(hold);
    if (release == null) {
      action.run();
    } else {
      release.addWaiter(action);
    }
  }

  /** Does {@link #runWhenReleased} for a key of {@code queueId} that a consumer would receive. */
  public void resumeKeyWhenReleased(int queueId, Hold hold, Runnable resumeAction) {
    WaitingKeys waitingKeys =
        waitingKeysByQueue.computeIfAbsent(queueId, unused -> new WaitingKeys());
    if (waitingKeys.keyCount++ == 0) {
      waitingKeys.startMs = runtime.loop.getMonotonicMs();
    }
    runWhenReleased(
        hold,
        () -> {
          if (--waitingKeys.keyCount == 0) {
            waitingKeysByQueue.remove(queueId);
          }
          resumeAction.run();
        });
  }

  /**
   * Returns whether keys of a queue have waited for holds throughout the last {@code durationMs}.
   */
  public boolean hasWaitingKeys(int queueId, long durationMs) {
    WaitingKeys waitingKeys = waitingKeysByQueue.get(queueId);
    return waitingKeys != null && runtime.loop.getMonotonicMs() - waitingKeys.startMs >= durationMs;
  }

  /** Returns the completions of the commits that {@code holds} name, for {@link WaitingReplies}. */
  public List<WaiterList> requestReleases(List<Hold> holds) {
    return holds.stream().map(this::requestRelease).filter(Objects::nonNull).toList();
  }

  /** Asks the source of {@code hold}. Returns null if that is this shard, and it is released. */
  private @Nullable WaiterList requestRelease(Hold hold) {
    if (hold.getSourceStartKey() == runtime.range.start()) {
      return outbox.findCompletion(hold.getPosition());
    }
    HoldId holdId = new HoldId(hold);
    WaiterList release = waitersByHold.get(holdId);
    if (release == null) {
      release = new WaiterList();
      waitersByHold.put(holdId, release);
      querySource(hold, 0);
    }
    return release;
  }

  /** Answers a destination once the commit that {@code hold} names is complete. */
  public void onAwaitCompletion(Call call, Hold hold) {
    long position = hold.getPosition();
    if (outbox.isFromRetiredShard(hold)) {
      // Only the current leader knows that no split has started a shard at that key since.
      long completedBelow = outbox.getNextPosition();
      runtime.respondAfterCommit(
          call,
          Response.newBuilder()
              .setTransfer(TransferResponse.newBuilder().setCompletedBelow(completedBelow)));
    } else if (hold.getSourceStartKey() != runtime.range.start()) {
      call.fail(runtime.createWrongShard());
    } else if (position >= outbox.getNextPosition()) {
      call.fail(FailureCode.NOT_LEADER, "a later leader assigned position " + position);
      // If this leader can still commit, there is no later one.
      outbox.getIssuers().reportRollback("another shard waits for the outbox position " + position);
    } else if (position >= outbox.getCompletedBelow() && outbox.isComplete(position)) {
      // Only the current leader may answer. Otherwise: (1) a deposed leader gives positions 1 and 2
      // to one group; (2) its successor starts a group at 2; (3) the deposed leader has no such
      // group and reports it complete.
      runtime.store.afterCommit(() -> reportCompletion(call));
    } else {
      // Completion is permanent, so even a deposed leader's answer is true and needs no flush.
      outbox
          .getWaitingReplies()
          .addReply(call, requestReleases(List.of(hold)), () -> reportCompletion(call));
    }
  }

  private void reportCompletion(Call call) {
    call.respond(
        Response.newBuilder()
            .setTransfer(
                TransferResponse.newBuilder().setCompletedBelow(outbox.getCompletedBelow())));
  }

  private void querySource(Hold hold, int failureCount) {
    runtime.sendTransfer(
        hold.getSourceStartKey(),
        TransferRequest.newBuilder().setAwaitCompletion(hold),
        response -> {
          if (response.hasFailure()) {
            long delayMs = runtime.router.getSettings().getRetryDelayMs(failureCount + 1);
            runtime.scheduleTask(delayMs, () -> querySource(hold, failureCount + 1));
          } else {
            releaseHold(new HoldId(hold), response.getTransfer().getCompletedBelow());
          }
        });
  }

  private void releaseHold(HoldId hold, long completedBelow) {
    TransferSources.Source source = sources.getSource(hold.sourceStartKey());
    source.advanceCompletion(completedBelow);
    if (!source.isComplete(hold.position())) {
      releasedHolds.add(hold);
      if (releasedHolds.size() > MAX_RELEASED_HOLDS) {
        releasedHolds.remove(releasedHolds.iterator().next());
      }
    }
    requireNonNull(waitersByHold.remove(hold)).runWaiters();
  }
}
