package dev.tiller.queue.outbox;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap of outbox records. A record is charged to its group's share until that group is
 * complete: the source queue for a commit or a dead letter, and otherwise the session or redrive.
 * The second half of the budget is kept for destinations that answer, and there the largest shares
 * are refused first.
 */
public final class OutboxMemory {
  private final ShardRuntime runtime;
  private final TransferSender sender;
  private final Int2LongOpenHashMap bytesByShare = new Int2LongOpenHashMap(0);

  OutboxMemory(ShardRuntime runtime, TransferSender sender) {
    this.runtime = runtime;
    this.sender = sender;
  }

  /** Returns whether a request may be refused. If not, the other checks can be skipped. */
  public boolean isNearlyFull() {
    return !runtime.outboxMemory.fitsInHalf(0)
        || runtime.pinnedMemory.isShareExhausted(Long.MAX_VALUE);
  }

  /**
   * Returns whether {@code owner} may not add a message for {@code routeKey} now.
   *
   * @param requestCount the most records that the request adds
   */
  public boolean isRefusingRecord(RowKey owner, long routeKey, int requestCount) {
    if (!isNearlyFull() || runtime.range.contains(routeKey)) {
      return false;
    }
    long requestBytes = (long) requestCount * OutboxRecord.HEAP_BYTES;
    return sender.isStalled(routeKey)
        || (!runtime.outboxMemory.fitsInHalf(0)
            && !runtime.outboxMemory.fitsInShare(
                bytesByShare.get(getShareId(owner)), requestBytes));
  }

  void chargeRecord(OutputGroup group) {
    int keyBytes = group.heapBytes > 0 || group.owner == null ? 0 : group.owner.suffix().size();
    group.heapBytes += OutboxRecord.HEAP_BYTES + keyBytes;
    addBytes(group, OutboxRecord.HEAP_BYTES + keyBytes);
  }

  void releaseGroup(OutputGroup group) {
    addBytes(group, -group.heapBytes);
  }

  private void addBytes(OutputGroup group, int byteCount) {
    int shareId = getShareId(group.owner);
    if (bytesByShare.addTo(shareId, byteCount) + byteCount == 0) {
      bytesByShare.remove(shareId);
    }
    runtime.outboxMemory.addBytes(byteCount);
    runtime.pinnedMemory.addBytes(byteCount);
  }

  /** Returns a queue's ID, or a negative hash, whose rare collisions only merge two shares. */
  private static int getShareId(@Nullable RowKey owner) {
    return owner != null && owner.table() == Tables.KEY
        ? RouteKeys.getQueueId(owner.routeKey())
        : Objects.hashCode(owner) | Integer.MIN_VALUE;
  }
}
