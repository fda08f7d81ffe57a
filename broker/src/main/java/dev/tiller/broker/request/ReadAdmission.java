package dev.tiller.broker.request;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.MemoryPool;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Delays one connection's requests whose response can be much larger than they are, until there is
 * memory for the largest response and the caller is reading. Owned by the connection's loop.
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
  private final ArrayDeque<ConnectionCall> waitingCalls = new ArrayDeque<>(0);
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
      case SUBSCRIBE, OPEN_SESSION, CLOSE_SESSION, PING, WATCH_LEADER, LOOKUP_QUEUE, BODY_NOT_SET ->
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
      case GET_CLUSTER_STATUS, LIST_TOKENS -> PAGE_BYTES;
      default -> 0;
    };
  }

  private static int getListBytes(int itemCount) {
    return (int) Math.min(LIST_BYTES, Integer.toUnsignedLong(itemCount) * ITEM_BYTES);
  }

  void addCall(ConnectionCall call) {
    waitingCalls.add(call);
    if (waitingCalls.size() == 1) {
      admitCalls();
    }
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
    while (!waitingCalls.isEmpty() && tryEndWait(waitingCalls.getFirst())) {
      waitingCalls.remove();
    }
    admitting = false;
    if (!waitingCalls.isEmpty() && !retryScheduled) {
      retryScheduled = true;
      loop.schedule(
          RETRY_DELAY_MS,
          () -> {
            retryScheduled = false;
            admitCalls();
          });
    }
  }

  /** Dispatches or refuses {@code call}, or returns false if it must go on waiting. */
  private boolean tryEndWait(ConnectionCall call) {
    int responseBytes = getResponseBytes(call.getRequest());
    // Half the pool is for connections with one read, which many smaller reads would starve.
    boolean hasTurn = account.getUsedBytes() == 0 || !pool.isHalfFull();
    if (hasTurn && !call.isBackPressured() && account.tryReserve(responseBytes)) {
      call.setResponseBytes(responseBytes);
      dispatcher.accept(call);
      return true;
    }
    if (loop.getMonotonicNanos() - call.getArrivalNanos() < MAX_WAIT_NANOS) {
      return false;
    }
    call.fail(
        FailureCode.OVERLOADED,
        call.isBackPressured()
            ? "the connection has too many unread responses"
            : "the broker's memory for reads is full");
    return true;
  }
}
