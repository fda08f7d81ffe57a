package dev.tiller.queue.delivery;

import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.collection.QueueMaps;
import dev.tiller.transport.MemoryPool;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.jspecify.annotations.Nullable;

/**
 * The heap of one shard's subscriptions. Each counts against its first queue, so the workers of one
 * queue cannot keep out those of another.
 */
final class SubscriptionMemory {
  private static final int SUBSCRIPTION_BYTES = 768;
  private static final int ATTACHMENT_BYTES = 80;
  private static final int HELD_TOKEN_BYTES = 20;

  /** The memory of one subscription. */
  record Reservation(int queueId, long sizeBytes) {}

  private final MemoryPool pool;
  private final Int2ObjectMap<MemoryPool.Account> accountsByQueue = QueueMaps.createMap();

  SubscriptionMemory(MemoryPool pool) {
    this.pool = pool;
  }

  /** Returns null if there is no memory for {@code request}, which must name a queue. */
  @Nullable Reservation tryReserve(Subscribe request) {
    int queueId = request.getQueueIds(0);
    long sizeBytes =
        SUBSCRIPTION_BYTES
            + (long) ATTACHMENT_BYTES * request.getQueueIdsCount()
            + (long) HELD_TOKEN_BYTES * request.getHeldTokensCount();
    MemoryPool.Account account = accountsByQueue.getOrDefault(queueId, pool.openExactAccount());
    if (!account.tryReserve(sizeBytes)) {
      return null;
    }
    accountsByQueue.put(queueId, account);
    return new Reservation(queueId, sizeBytes);
  }

  void release(Reservation reservation) {
    MemoryPool.Account account = accountsByQueue.get(reservation.queueId());
    account.releaseBytes(reservation.sizeBytes());
    if (account.getUsedBytes() == 0) {
      accountsByQueue.remove(reservation.queueId());
    }
  }

  void releaseAll() {
    accountsByQueue.values().forEach(MemoryPool.Account::releaseAll);
  }
}
