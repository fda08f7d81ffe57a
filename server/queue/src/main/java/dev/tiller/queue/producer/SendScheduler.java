package dev.tiller.queue.producer;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.queue.flow.ShardFlows;
import dev.tiller.queue.flow.TokenBucket;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Delays a send until its queue's flow admits it, and refuses one that exceeds memory. The sessions
 * of a queue share its flow by bytes (self-clocked fair queueing), and each keeps its order.
 */
public final class SendScheduler {
  /** The heap that an uncommitted message needs beyond its encoded size. */
  private static final int MESSAGE_OVERHEAD_BYTES = 600;

  private static final int RESERVED_SMALL_SENDS = 4;

  /** A longer wait here shows that the producer has more in flight than keeps the shard busy. */
  private static final long MAX_USEFUL_WAIT_MS = 50;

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
      Call call, RowKey session, int queueId, long sizeBytes, long finishTag, long arrivalMs) {}

  /** The sends that wait for one flow. It is never empty. */
  private static final class Backlog {
    final PriorityQueue<WaitingSend> sends =
        new PriorityQueue<>(Comparator.comparingLong(WaitingSend::finishTag));
    long virtualTime;
  }

  private final ShardRuntime runtime;
  private final Handler handler;
  private final Int2ObjectMap<Backlog> backlogsByQueue = new Int2ObjectOpenHashMap<>();
  private final Map<RowKey, WaitingSend> lastSendsBySession = new HashMap<>();
  private long waitingMessageCount;
  private long usedReserveBytes;
  private long resumedAtMs = Long.MIN_VALUE;

  /** Creates a paused scheduler that passes each send to {@code handler} in its turn. */
  public SendScheduler(ShardRuntime runtime, Handler handler) {
    this.runtime = runtime;
    this.handler = handler;
    runtime.flows.setPaused(true);
    runtime.waits.addProbe(Wait.Stage.ADMISSION, this::getOldestArrivalMs);
  }

  /** Starts, delays or refuses a {@link SendView}. */
  public void onSend(Call call) {
    SendView send = call.getSend();
    long sizeBytes = send.getSizeBytes() + MESSAGE_OVERHEAD_BYTES * (send.messages().size() + 1L);
    WaitingSend previous =
        lastSendsBySession.isEmpty()
            ? null
            : lastSendsBySession.get(Session.getRowKey(send.session()));
    // A session's waiting sends share one flow, which keeps their order.
    int queueId = previous == null ? chooseQueueId(call) : previous.queueId();
    boolean hasTurn = previous == null && runtime.flows.getSendFlow(queueId).isOpen();
    boolean overloaded = runtime.store.isOverloaded();
    if (hasTurn && !overloaded && !runtime.sendMemory.isExhausted()) {
      startSend(call, queueId, sizeBytes, 0, false);
    } else if (hasTurn && fitsReserve(sizeBytes)) {
      startSend(call, queueId, sizeBytes, sizeBytes, false);
    } else if (hasTurn || !tryDelaySend(call, queueId, sizeBytes, overloaded)) {
      runtime.metrics.overloadedSends.increment();
      call.fail(FailureCode.OVERLOADED, "sends arrive faster than the broker can store them");
    }
  }

  /** Stops or resumes the starting of sends, grants and large commits. */
  public void setPaused(boolean paused) {
    resumedAtMs = runtime.loop.getMonotonicMs();
    runtime.flows.setPaused(paused);
  }

  public long getWaitingMessageCount() {
    return waitingMessageCount;
  }

  /** Refuses every waiting send. */
  public void failWaitingSends(Failure failure) {
    for (Backlog backlog : List.copyOf(backlogsByQueue.values())) {
      while (!backlog.sends.isEmpty()) {
        takeWaitingSend(backlog).call().fail(failure);
      }
    }
  }

  /** Returns the queue of the first message. A send that will be refused is charged to none. */
  private int chooseQueueId(Call call) {
    SendView send = call.getSend();
    if (send.messages().size() == 0) {
      return RouteKeys.MISSING_QUEUE_ID;
    }
    int queueId = RouteKeys.getQueueId(send.messages().get(0).routeKey());
    return runtime.checkSendAccess(call.getPrincipal(), queueId) == null
        ? queueId
        : RouteKeys.MISSING_QUEUE_ID;
  }

  private boolean tryDelaySend(Call call, int queueId, long sizeBytes, boolean overloaded) {
    RowKey session = Session.getRowKey(call.getSend().session());
    WaitingSend previous = lastSendsBySession.get(session);
    Backlog backlog = backlogsByQueue.get(queueId);
    long virtualTime = backlog == null ? 0 : backlog.virtualTime;
    long finishTag = (previous == null ? virtualTime : previous.finishTag()) + sizeBytes;
    // Half the memory is kept for the sessions that have few bytes waiting.
    if (finishTag - virtualTime <= getReserveBytes()
        ? runtime.sendMemory.isExhausted()
        : overloaded || runtime.sendMemory.isHalfExhausted()) {
      return false;
    }
    WaitingSend send =
        new WaitingSend(
            call, session, queueId, sizeBytes, finishTag, runtime.loop.getMonotonicMs());
    lastSendsBySession.put(session, send);
    waitingMessageCount += call.getSend().messages().size();
    backlogsByQueue.computeIfAbsent(queueId, unused -> new Backlog()).sends.add(send);
    runtime.sendMemory.addBytes(sizeBytes);
    runtime.metrics.throttledSends.increment();
    runtime.flows.getSendFlow(queueId).awaitTurn(() -> startNextSend(queueId));
    return true;
  }

  private long getReserveBytes() {
    return (long) RESERVED_SMALL_SENDS * runtime.sizes.smallSendBytes();
  }

  private boolean fitsReserve(long sizeBytes) {
    return sizeBytes <= runtime.sizes.smallSendBytes() && usedReserveBytes < getReserveBytes();
  }

  private long getOldestArrivalMs() {
    long arrivalMs = WaitSampler.NOT_WAITING;
    for (Backlog backlog : backlogsByQueue.values()) {
      arrivalMs = Math.min(arrivalMs, backlog.sends.element().arrivalMs());
    }
    return arrivalMs;
  }

  private void startNextSend(int queueId) {
    Backlog backlog = backlogsByQueue.get(queueId);
    if (backlog != null) {
      WaitingSend send = takeWaitingSend(backlog);
      long waitMs = runtime.loop.getMonotonicMs() - Math.max(send.arrivalMs(), resumedAtMs);
      startSend(send.call(), queueId, send.sizeBytes(), 0, waitMs > MAX_USEFUL_WAIT_MS);
    }
  }

  private WaitingSend takeWaitingSend(Backlog backlog) {
    WaitingSend send = backlog.sends.remove();
    backlog.virtualTime = send.finishTag();
    if (backlog.sends.isEmpty()) {
      backlogsByQueue.remove(send.queueId());
    }
    lastSendsBySession.remove(send.session(), send);
    waitingMessageCount -= send.call().getSend().messages().size();
    runtime.sendMemory.releaseBytes(send.sizeBytes());
    return send;
  }

  private void startSend(
      Call call, int queueId, long sizeBytes, long reserveBytes, boolean throttled) {
    SendView send = call.getSend();
    long costBytes = ShardFlows.computeStoreCost(send.messages().size(), send.getSizeBytes());
    TokenBucket flow = runtime.flows.getSendFlow(queueId);
    flow.chargeCost(costBytes);
    flow.addUnfinishedCost(costBytes);
    usedReserveBytes += reserveBytes;
    runtime.sendMemory.addBytes(sizeBytes);
    handler.handleSend(
        call,
        throttled,
        () -> {
          flow.addUnfinishedCost(-costBytes);
          usedReserveBytes -= reserveBytes;
          runtime.sendMemory.releaseBytes(sizeBytes);
        });
  }
}
