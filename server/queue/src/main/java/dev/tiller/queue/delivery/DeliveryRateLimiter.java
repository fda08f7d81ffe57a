package dev.tiller.queue.delivery;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.ReserveDeliveries;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.collection.QueueMaps;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@code max_deliveries_per_s}. The shard with the start of a queue divides time into
 * consecutive slots, which the queue's shards reserve when they have both a message and a worker. A
 * slot's permits lapse soon after it, so an idle period causes no burst.
 */
final class DeliveryRateLimiter {
  private static final long SLOT_MS = 20;

  private static final long MIN_SLOT_MS = 2;

  /**
   * A shard shortens its slots if they start later than this. The grants of all reserved slots can
   * wait for one slow flush, and then arrive together.
   */
  private static final long MAX_RESERVED_MS = 50;

  /** Covers the latency of a reservation: a slot may start this early, and be used this late. */
  private static final long TOLERANCE_MS = 20;

  /** A shard that waits for a later slot checks this often whether the limit was raised. */
  private static final long RATE_POLL_MS = 200;

  /**
   * Permits that are valid from {@code startMs} on.
   *
   * @param rate the limit by which {@code count} was chosen
   */
  private record Slot(int queueId, int rate, int count, long startMs) {}

  /** One queue's permits in this shard. */
  private static final class Permits {
    /** The limit to which the other fields belong. */
    int rate;

    int count;
    long expiresAtMs;

    /** The duration of the next slot to reserve. */
    long slotMs = SLOT_MS / 4;

    /** A permit that is used late postpones the next reservation until then. */
    long pausedUntilMs = Long.MIN_VALUE;

    /** Non-null while a reservation is pending. */
    @Nullable QueueSubscribers waitingSubscribers;

    /** In the shard with the start of the queue: the end of the last reserved slot. */
    long reservedUntilNanos = Long.MIN_VALUE;
  }

  private final ShardRuntime runtime;
  private final Consumer<QueueSubscribers> activator;
  private final long leaderStartNanos;
  private final Int2ObjectMap<Permits> permitsByQueue = QueueMaps.createMap();

  /** {@code activator} is told when a queue that lacked a permit may have one. */
  DeliveryRateLimiter(ShardRuntime runtime, Consumer<QueueSubscribers> activator) {
    this.runtime = runtime;
    this.activator = activator;
    leaderStartNanos = runtime.loop.getMonotonicNanos();
  }

  /**
   * Takes the permit for the first message of a grant, or else reserves a slot and returns false.
   */
  boolean tryTakePermit(QueueSubscribers subscribers) {
    int queueId = subscribers.queue.queueId;
    int rate = getRate(queueId);
    if (rate == 0) {
      return true;
    }
    Permits permits = getPermits(queueId);
    if (permits.count == 0) {
      boolean pending = permits.waitingSubscribers != null;
      permits.waitingSubscribers = subscribers;
      if (!pending) {
        requestSlot(subscribers.queue, permits, rate);
      }
    }
    if (permits.count == 0) {
      return false;
    }
    permits.count--;
    long nowMs = runtime.loop.getMonotonicMs();
    if (nowMs >= permits.expiresAtMs) {
      permits.pausedUntilMs = nowMs + 1000 / rate;
    }
    return true;
  }

  /** Returns how much of {@code maxCount} a grant can have that holds one permit. */
  int limitRunLength(int queueId, int maxCount) {
    return maxCount <= 1 || getRate(queueId) == 0
        ? maxCount
        : Math.min(maxCount, 1 + getPermits(queueId).count);
  }

  /** Settles a grant that holds one permit. {@code messageCount} is 0 if it was not made. */
  void recordGrant(int queueId, int messageCount) {
    if (messageCount != 1 && getRate(queueId) != 0) {
      Permits permits = getPermits(queueId);
      permits.count = Math.max(0, permits.count + 1 - messageCount);
    }
  }

  /** Handles another shard's reservation. */
  void onReserveDeliveries(Call call, ReserveDeliveries request) {
    int queueId = request.getQueueId();
    Failure failure = runtime.checkRouteKey(RouteKeys.getQueueStart(queueId));
    if (failure != null) {
      call.fail(failure);
      return;
    }
    // A deposed leader cannot commit, so it hands out no slot beside those of its successor.
    // Slots that were reserved before a slow commit would all start together after it.
    runtime.store.afterCommit(() -> answerReservation(call, queueId, request.getCount()));
  }

  /** A count that was chosen by a higher limit would take minutes of a low one. */
  private void answerReservation(Call call, int queueId, int count) {
    int rate = getRate(queueId);
    if (rate == 0 || count > Math.max(1, rate * SLOT_MS / 1000)) {
      call.fail(
          FailureCode.STALE_METADATA,
          "count %d does not fit max_deliveries_per_s %d of queue %d"
              .formatted(count, rate, queueId));
      return;
    }
    long startMs = reserveSlot(getPermits(queueId), count, rate);
    long delayMs = Math.max(0, startMs - runtime.loop.getMonotonicMs());
    call.respond(
        Response.newBuilder()
            .setTransfer(TransferResponse.newBuilder().setDeliveryDelayMs(delayMs)));
  }

  /** Forgets the queues that no longer have a limit. */
  void removeUnlimitedQueues() {
    permitsByQueue.keySet().removeIf((int queueId) -> getRate(queueId) == 0);
  }

  private void requestSlot(QueueState queue, Permits permits, int rate) {
    long nowMs = runtime.loop.getMonotonicMs();
    if (nowMs < permits.pausedUntilMs) {
      awaitSlot(permits, new Slot(queue.queueId, rate, 0, permits.pausedUntilMs));
      return;
    }
    long waitingCount = queue.getDepth() - queue.getDelayedDepth() - queue.leaseCount;
    int count =
        (int)
            Math.max(
                1,
                Math.min(
                    Math.max(waitingCount, queue.getReadyKeyCount()),
                    rate * permits.slotMs / 1000));
    long startKey = RouteKeys.getQueueStart(queue.queueId);
    if (runtime.range.contains(startKey)) {
      acceptSlot(permits, new Slot(queue.queueId, rate, count, reserveSlot(permits, count, rate)));
      return;
    }
    runtime.sendTransfer(
        startKey,
        TransferRequest.newBuilder()
            .setReserveDeliveries(
                ReserveDeliveries.newBuilder().setQueueId(queue.queueId).setCount(count)),
        response -> {
          long answerMs = runtime.loop.getMonotonicMs();
          if (response.hasFailure()) {
            awaitSlot(permits, new Slot(queue.queueId, rate, 0, answerMs + SLOT_MS));
          } else {
            long startMs = answerMs + response.getTransfer().getDeliveryDelayMs();
            acceptSlot(permits, new Slot(queue.queueId, rate, count, startMs));
          }
        });
  }

  /** Returns the monotonic time at which the slot for {@code count} deliveries starts. */
  private long reserveSlot(Permits permits, int count, int rate) {
    long earliestNanos =
        runtime.loop.getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(TOLERANCE_MS);
    // The previous leader may have used a permit just before this one started.
    long firstSlotNanos = leaderStartNanos + TimeUnit.SECONDS.toNanos(1) / rate;
    long startNanos = Math.max(permits.reservedUntilNanos, Math.max(earliestNanos, firstSlotNanos));
    permits.reservedUntilNanos = startNanos + TimeUnit.SECONDS.toNanos(count) / rate;
    return TimeUnit.NANOSECONDS.toMillis(startNanos);
  }

  private void acceptSlot(Permits permits, Slot slot) {
    long nowMs = runtime.loop.getMonotonicMs();
    long delayMs = slot.startMs() - nowMs;
    if (delayMs > MAX_RESERVED_MS) {
      permits.slotMs = Math.max(MIN_SLOT_MS, permits.slotMs / 2);
    } else if (delayMs < TOLERANCE_MS) {
      permits.slotMs = Math.min(SLOT_MS, permits.slotMs * 2);
    }
    awaitSlot(
        permits, delayMs >= 0 ? slot : new Slot(slot.queueId(), slot.rate(), slot.count(), nowMs));
  }

  private void awaitSlot(Permits permits, Slot slot) {
    long delayMs = slot.startMs() - runtime.loop.getMonotonicMs();
    int rate = getRate(slot.queueId());
    applyRate(permits, rate);
    if (delayMs <= 0) {
      startSlot(permits, rate < slot.rate() ? Math.min(1, slot.count()) : slot.count(), slot);
    } else if (delayMs > MAX_RESERVED_MS && (rate == 0 || rate > slot.rate())) {
      // The shard with the start of the queue forgets such slots.
      startSlot(permits, 0, slot);
    } else {
      runtime.scheduleTask(Math.min(delayMs, RATE_POLL_MS), () -> awaitSlot(permits, slot));
    }
  }

  private void startSlot(Permits permits, int count, Slot slot) {
    permits.count += count;
    // After a stall, the timers of all shards fire together, and their permits must have lapsed.
    permits.expiresAtMs =
        Math.min(slot.startMs(), runtime.loop.getMonotonicMs()) + SLOT_MS + TOLERANCE_MS;
    QueueSubscribers subscribers = requireNonNull(permits.waitingSubscribers);
    permits.waitingSubscribers = null;
    activator.accept(subscribers);
  }

  /** One permit never lapses, because a receive without a wait time may end before its slot. */
  private Permits getPermits(int queueId) {
    Permits permits = permitsByQueue.computeIfAbsent(queueId, unused -> new Permits());
    applyRate(permits, getRate(queueId));
    if (permits.count > 1 && runtime.loop.getMonotonicMs() >= permits.expiresAtMs) {
      permits.count = 1;
    }
    return permits;
  }

  /** A lower limit ends the permits of the previous one, and a higher limit or none its waits. */
  private void applyRate(Permits permits, int rate) {
    if (rate != 0 && rate < permits.rate) {
      permits.count = Math.min(1, permits.count);
    } else if (rate != permits.rate) {
      permits.pausedUntilMs = Long.MIN_VALUE;
      permits.reservedUntilNanos =
          Math.min(
              permits.reservedUntilNanos,
              runtime.loop.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(MAX_RESERVED_MS));
    }
    permits.rate = rate;
  }

  private int getRate(int queueId) {
    QueueDescriptor queue = runtime.catalog.findQueue(queueId);
    return queue == null ? 0 : queue.getSettings().getMaxDeliveriesPerS();
  }
}
