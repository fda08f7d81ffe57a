package dev.tiller.broker.request;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.MemoryPool;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Delays one connection's requests whose response can be much larger than they are, until there is
 * memory for the largest response and the caller is reading. The queues that they read take turns,
 * since the connection of a gateway serves many callers. Owned by the connection's loop.
 */
final class ReadAdmission {
  private static final long MAX_WAIT_NANOS = 1_000_000_000;
  private static final int RETRY_DELAY_MS = 20;

  /** One queue's settings or counts, or one key or producer. */
  private static final int ITEM_BYTES = 512;

  /** What a broker knows of itself. The routing table is shared by all responses. */
  private static final int REPORT_BYTES = 256 << 10;

  /** A page of rows, which its last message may exceed, and the keys that it loads. */
  private static final int PAGE_BYTES = 3 << 20;

  private static final int LIST_BYTES = 16 << 20;

  private final EventLoop loop;
  private final MemoryPool pool;
  private final MemoryPool.Account account;
  private final Consumer<ConnectionCall> dispatcher;

  /** In the order of their turns. No value is empty. */
  private final Map<Integer, ArrayDeque<ConnectionCall>> waitingCallsByQueue =
      new LinkedHashMap<>();

  private boolean retryScheduled;
  private boolean admitting;

  ReadAdmission(EventLoop loop, MemoryPool pool, Consumer<ConnectionCall> dispatcher) {
    this.loop = loop;
    this.pool = pool;
    this.dispatcher = dispatcher;
    account = pool.openAccount();
  }

  /** Returns the heap to reserve for the response, or 0 if it has a small, fixed size. */
  static int getResponseBytes(Request request) {
    return switch (request.getBodyCase()) {
      case TRANSFER, LOG_CATALOG_VERSION, NACK, RENEW -> 0;
      case SUBSCRIBE,
          OPEN_SESSION,
          CLOSE_SESSION,
          PING,
          WATCH_LEADER_CHANGES,
          LOOKUP_QUEUE,
          BODY_NOT_SET ->
          0;
      case READ_STATE -> Limits.MAX_STATE_BYTES;
      case GET_ROUTING, GET_METRICS, AGENT -> REPORT_BYTES;
      case SHARD_ADMIN -> getResponseBytes(request.getShardAdmin());
      case CONTROLLER -> getResponseBytes(request.getController());
    };
  }

  private static int getResponseBytes(ShardAdminRequest request) {
    if (request.hasRankQueues()) {
      // Each end of the shard's range may add a part of a queue.
      return getListBytes(request.getRankQueues().getMaxCount()) + getListBytes(2);
    }
    return request.hasGetQueueStats()
        ? getListBytes(request.getGetQueueStats().getQueueIdsCount())
        : PAGE_BYTES;
  }

  private static int getResponseBytes(ControllerRequest request) {
    return switch (request.getBodyCase()) {
      case LIST_QUEUES -> REPORT_BYTES + getListBytes(request.getListQueues().getPageSize());
      case TOPIC -> REPORT_BYTES + getListBytes(request.getTopic().getListTopics().getPageSize());
      case GET_CLUSTER_STATUS, LIST_QUOTAS, LIST_TOKENS -> PAGE_BYTES;
      default -> 0;
    };
  }

  private static int getListBytes(int itemCount) {
    return (int) Math.min(LIST_BYTES, Integer.toUnsignedLong(itemCount) * ITEM_BYTES);
  }

  void addCall(ConnectionCall call) {
    boolean isFirst = waitingCallsByQueue.isEmpty();
    waitingCallsByQueue
        .computeIfAbsent(getQueueId(call.getRequest()), unused -> new ArrayDeque<>(1))
        .add(call);
    if (isFirst) {
      admitCalls();
    }
  }

  /**
   * For a service in the middle of a call, which must not be given the next call inline. Callable
   * on any loop.
   */
  void releaseResponseLater(int responseBytes) {
    loop.execute(() -> releaseResponse(responseBytes));
  }

  void releaseResponse(int responseBytes) {
    account.releaseBytes(responseBytes);
    // Otherwise this connection would take the memory back before any other has retried.
    if (!pool.isHalfFull()) {
      admitCalls();
    }
  }

  private void admitCalls() {
    // A call that is answered inline would otherwise recurse once per waiting call.
    if (admitting) {
      return;
    }
    admitting = true;
    boolean admitted = true;
    while (admitted && !waitingCallsByQueue.isEmpty()) {
      admitted = tryAdmitCall(waitingCallsByQueue.keySet().iterator().next());
    }
    admitting = false;
    if (!waitingCallsByQueue.isEmpty() && !retryScheduled) {
      retryScheduled = true;
      loop.schedule(RETRY_DELAY_MS, this::retryCalls);
    }
  }

  /** Tries every queue, because a small read may fit when a page before it does not. */
  private void retryCalls() {
    retryScheduled = false;
    admitting = true;
    for (int queueId : List.copyOf(waitingCallsByQueue.keySet())) {
      tryAdmitCall(queueId);
      refuseOverdueCalls(queueId);
    }
    admitting = false;
    admitCalls();
  }

  /** Returns 0 for a request that reads no single queue. */
  private static int getQueueId(Request request) {
    return RouteKeys.getQueueId(
        request.hasReadState()
            ? request.getReadState().getRouteKey()
            : request.getShardAdmin().getCursor().getRouteKey());
  }

  /** Dispatches the oldest call for a queue, whose next turn is then the last, or returns false. */
  private boolean tryAdmitCall(int queueId) {
    ArrayDeque<ConnectionCall> calls = Objects.requireNonNull(waitingCallsByQueue.get(queueId));
    ConnectionCall call = calls.getFirst();
    int responseBytes = getResponseBytes(call.getRequest());
    // Half the pool is for connections with one read, which many smaller reads would starve.
    boolean hasTurn = account.getUsedBytes() == 0 || !pool.isHalfFull();
    if (!hasTurn || call.isBackPressured() || !account.tryReserve(responseBytes)) {
      return false;
    }
    calls.remove();
    waitingCallsByQueue.remove(queueId);
    if (!calls.isEmpty()) {
      waitingCallsByQueue.put(queueId, calls);
    }
    call.setResponseBytes(this, responseBytes);
    dispatcher.accept(call);
    return true;
  }

  private void refuseOverdueCalls(int queueId) {
    ArrayDeque<ConnectionCall> calls = waitingCallsByQueue.get(queueId);
    if (calls == null) {
      return;
    }
    while (!calls.isEmpty()
        && loop.getMonotonicNanos() - calls.getFirst().getArrivalNanos() >= MAX_WAIT_NANOS) {
      ConnectionCall call = calls.remove();
      call.fail(
          FailureCode.OVERLOADED,
          call.isBackPressured()
              ? "the connection has too many unread responses"
              : "the broker's memory for reads is full");
    }
    if (calls.isEmpty()) {
      waitingCallsByQueue.remove(queueId);
    }
  }
}
