package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.Hold;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TimerRows;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.quota.QuotaTracker;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Limits the net growth of each queue while a replica's disk reserve is low. Stored messages and
 * states count against their queue's allowance, and commits return it. A pipeline therefore drains
 * at the rate of its last stage, while one that amplifies stops. The limit applies before a commit
 * is decided; what has been decided can only be deferred. The same sizes count towards quotas. See
 * {@code journal/full-disk.md}.
 */
public final class GrowthLimiter {
  private static final long QUEUE_ALLOWANCE_BYTES = 64 << 10;
  private static final long SHARD_ALLOWANCE_BYTES = 4 << 20;

  /**
   * The further growth of all {@linkplain #isQueueBlocked blocked} queues together. Messages behind
   * a held one cannot be consumed, yet its commit may depend on their being stored. It is below the
   * shard's allowance, so that one source's held outputs cannot use that up.
   */
  private static final long BLOCKED_ALLOWANCE_BYTES = SHARD_ALLOWANCE_BYTES / 2;

  /** The minimum drain rate, because a deleted outbox row frees space only after compaction. */
  private static final long OUTBOX_CREDIT_BYTES_PER_MS = 512;

  /** A hold that ends within this time does not make its queue blocked. */
  private static final long MIN_BLOCKED_MS = 500;

  /** The size of a row apart from its ordering key and its content. */
  private static final int ROW_OVERHEAD_BYTES = 64;

  private final RowStore store;
  private final KeyRange range;
  private final Outbox outbox;
  private final HoldTracker holds;
  private final HeldGrowth heldGrowth;
  private final QuotaTracker quotas;
  private final TimerRows timerRows;
  private final Int2LongMap growthBytesByQueue = new Int2LongOpenHashMap(0);

  /** Counts each queue up to its allowance, so that one large commit blocks only its queues. */
  private long shardGrowthBytes;

  /**
   * The delayed messages that have joined their keys, less the messages that have left. They have
   * an allowance of their own, or they would use up that of the commits that set the next timers.
   */
  private final Int2LongMap dueBytesByQueue = new Int2LongOpenHashMap(0);

  private long shardDueBytes;

  /** The net growth of each queue while it was blocked. */
  private final Int2LongMap blockedBytesByQueue = new Int2LongOpenHashMap(0);

  private long shardBlockedBytes;

  /** The outbox's largest size since the reserve became low. */
  private long peakOutboxBytes;

  /**
   * How much of that size other shards have stored since. Blocked queues may store as many bytes of
   * decided outputs beyond their allowance, so that shards can exchange their outboxes.
   */
  private long outboxCreditBytes;

  /**
   * The limit of {@link #shardBlockedBytes} for decided outputs, while the voters have space for
   * them. It stays one tick ahead, because their reports lag.
   */
  private long pacedBlockedBytes;

  /** Creates a limiter for which no queue has grown. */
  public GrowthLimiter(
      RowStore store,
      KeyRange range,
      Outbox outbox,
      HoldTracker holds,
      QuotaTracker quotas,
      TimerRows timerRows) {
    this.quotas = quotas;
    this.timerRows = timerRows;
    this.store = store;
    this.range = range;
    this.outbox = outbox;
    this.holds = holds;
    heldGrowth = new HeldGrowth(holds);
  }

  /** Returns whether the queue of {@code routeKey}, in any shard, has used its allowance there. */
  public boolean isOutOfSpace(long routeKey) {
    return range.contains(routeKey)
        ? isOutOfSpace(routeKey, range.start())
        : outbox.isDestinationOutOfSpace(routeKey);
  }

  /**
   * Returns whether this shard has no space for an output of the shard at {@code sourceStartKey}.
   * The held outputs of other sources do not count, because their commits may be waiting for it.
   */
  boolean isOutOfSpace(long routeKey, long sourceStartKey) {
    if (shardGrowthBytes == 0 || !store.isDiskReserveLow()) {
      return false;
    }
    int queueId = RouteKeys.getQueueId(routeKey);
    if (shardBlockedBytes < BLOCKED_ALLOWANCE_BYTES && isQueueBlocked(queueId)) {
      return false;
    }
    long exemptBytes =
        heldGrowth.getShardBytesOfOtherSources(sourceStartKey) < SHARD_ALLOWANCE_BYTES
            ? heldGrowth.getQueueBytesOfOtherSources(queueId, sourceStartKey)
            : 0;
    return shardGrowthBytes >= SHARD_ALLOWANCE_BYTES
        || growthBytesByQueue.get(queueId) - exemptBytes >= QUEUE_ALLOWANCE_BYTES;
  }

  /** Returns whether {@code commit} would grow a queue that has used its allowance. */
  public boolean shouldRefuseCommit(KeyEntry entry, Lease lease, CommitView commit) {
    if (store.isDiskFull() && store.isOverloaded()) {
      // No replica has subtracted the uncommitted bytes from its free space yet.
      return commit.outputs().stream().anyMatch(output -> !output.options().getCancelsTimer())
          || commit.state() != null;
    }
    for (int index = 0; index < commit.outputs().size(); index++) {
      MessageView output = commit.outputs().get(index);
      if (isOutOfSpace(output.routeKey()) && !output.options().getCancelsTimer()) {
        return true;
      }
    }
    return isOutOfSpace(entry.routeKey) && computeGrowthBytes(entry, lease, commit) > 0;
  }

  /**
   * Returns the refusal if {@code commit} would add bytes under a quota that has reached its limit,
   * or null. A topic's copies are never refused for their own queues' quotas.
   *
   * @param commit with its outputs for topics, not their copies. Its timers must be pinned.
   * @param copiesByIndex what each output becomes, or null if none is for a topic
   */
  public @Nullable Failure checkQuotas(
      KeyEntry entry,
      Lease lease,
      CommitView commit,
      @Nullable IntFunction<List<MessageView>> copiesByIndex) {
    if (!quotas.hasQuotas()) {
      return null;
    }
    String ownPrefix = quotas.findPrefix(entry.queue.queueId);
    long ownGrowthBytes = computeGrowthBytes(entry, lease, commit);
    if (lease.messageBytes == null) {
      // The sizes that an earlier leader granted are unknown, so their upper bounds apply.
      ownGrowthBytes -=
          (long) commit.messageCount()
              * measureMessage(entry.key.length, entry.getMaxMessageBytes());
      ownGrowthBytes -=
          commit.state() == null ? 0 : measureRow(entry.key.length, entry.queue.getMaxStateBytes());
    }
    for (int index = 0; index < commit.outputs().size(); index++) {
      MessageView output = commit.outputs().get(index);
      int queueId = RouteKeys.getQueueId(output.routeKey());
      String prefix = quotas.findPrefix(queueId);
      if (prefix == null
          || (copiesByIndex != null && !hasPrefix(copiesByIndex.apply(index), prefix))) {
        continue;
      }
      if (!prefix.equals(ownPrefix)) {
        Failure failure = quotas.checkGrowth(queueId);
        if (failure != null) {
          return failure;
        }
      } else {
        ownGrowthBytes += computeOutputBytes(entry, output);
      }
    }
    return ownGrowthBytes > 0 ? quotas.checkGrowth(entry.queue.queueId) : null;
  }

  private boolean hasPrefix(List<MessageView> messages, String prefix) {
    return messages.stream()
        .anyMatch(
            message -> prefix.equals(quotas.findPrefix(RouteKeys.getQueueId(message.routeKey()))));
  }

  /** A timer that is already due frees nothing until it is discarded. */
  private long computeOutputBytes(KeyEntry entry, MessageView output) {
    long growthBytes =
        output.options().getCancelsTimer()
            ? 0
            : measureMessage(output.key().getLength(), output.content());
    TimerRow replaced =
        output.isTimer()
            ? timerRows.getPinnedRow(TimerRows.createKey(entry, output.options().getTimerName()))
            : null;
    return replaced != null && replaced.hasDueMs()
        ? growthBytes - measureMessage(entry.key.length, replaced.getContentBytes())
        : growthBytes;
  }

  /**
   * Counts a message that enters {@code table}, or leaves it if {@code sign} is -1, for its quota.
   */
  void recordQuotaUse(int table, long routeKey, int keyBytes, int contentBytes, int sign) {
    if (quotas.hasQuotas()) {
      quotas.recordChange(table, routeKey, (long) sign * measureMessage(keyBytes, contentBytes));
    }
  }

  /** Returns whether records for a queue that is out of space must wait in their outbox. */
  boolean isDeferringRecords() {
    return store.getDiskReserve() == DiskReserve.EXHAUSTED;
  }

  /**
   * Returns a test of whether a record of one transfer from {@code sourceStartKey} must wait. Held
   * outputs return their allowance only after the rest of their commit is stored, so that rest
   * never waits.
   */
  Predicate<RecordView> createDeferralFilter(long sourceStartKey) {
    heldGrowth.removeReleasedHolds();
    Hold.Builder hold = Hold.newBuilder().setSourceStartKey(sourceStartKey);
    return record -> {
      long routeKey = record.message().routeKey();
      int queueId = RouteKeys.getQueueId(routeKey);
      return isOutOfSpace(routeKey, sourceStartKey)
          && !(canStoreBlockedOutputs() && isQueueBlocked(queueId))
          && !heldGrowth.containsHold(queueId, hold.setPosition(record.holdPosition()).build());
    };
  }

  private boolean canStoreBlockedOutputs() {
    return shardBlockedBytes < BLOCKED_ALLOWANCE_BYTES + outboxCreditBytes
        || (shardBlockedBytes < pacedBlockedBytes && store.hasSpaceForBlockedOutputs());
  }

  /** Restores the allowance of a queue whose messages are being deleted. */
  public void recordPurge(int queueId) {
    addGrowth(queueId, -growthBytesByQueue.get(queueId));
    addDueBytes(queueId, -dueBytesByQueue.get(queueId));
    quotas.recordUnmeasuredDeletion(queueId);
  }

  /** Returns the allowance of messages that leave their key without a commit. */
  public void recordRemoval(KeyEntry entry, List<StoredMessage> messages) {
    for (StoredMessage message : messages) {
      int messageBytes = measureMessage(entry.key.length, message.content());
      addGrowth(entry.queue.queueId, -messageBytes);
      addDueBytes(entry.queue.queueId, -messageBytes);
      recordQuotaUse(
          Tables.MESSAGE,
          entry.routeKey,
          entry.key.length,
          message.content().bytes().getLength(),
          -1);
    }
  }

  /** Notes what the commits of a new lease will free. Any other lease counts as freeing nothing. */
  public void recordGrant(
      KeyEntry entry, Lease lease, List<StoredMessage> messages, @Nullable SharedBuffer state) {
    if (store.isDiskFull() || quotas.findPrefix(entry.queue.queueId) != null) {
      lease.messageBytes =
          messages.stream()
              .mapToInt(message -> measureMessage(entry.key.length, message.content()))
              .toArray();
      lease.stateBytes = state == null ? 0 : measureRow(entry.key.length, state.getLength());
    }
  }

  /** Counts the acknowledgements and the state of an accepted commit, without its outputs. */
  public void recordCommit(KeyEntry entry, Lease lease, CommitView commit) {
    if (store.isDiskReserveLow()) {
      addGrowth(entry.queue.queueId, computeGrowthBytes(entry, lease, commit));
    }
    for (int index = 0; shardDueBytes > 0 && index < commit.messageCount(); index++) {
      addDueBytes(
          entry.queue.queueId,
          lease.messageBytes == null
              ? -measureMessage(entry.key.length, entry.getMaxMessageBytes())
              : -lease.messageBytes[commit.firstIndex() + index]);
    }
    if (lease.messageBytes != null) {
      int newStateBytes = measureNewState(entry, lease, commit);
      int stateGrowthBytes = newStateBytes - lease.stateBytes;
      quotas.recordChange(Tables.STATE, entry.routeKey, stateGrowthBytes);
      quotas.recordChange(
          Tables.MESSAGE,
          entry.routeKey,
          computeGrowthBytes(entry, lease, commit) - stateGrowthBytes);
      lease.stateBytes = newStateBytes;
    }
  }

  /** Forgets all growth if the reserve has recovered, and updates the limits of blocked queues. */
  public void onTick(long tickMs) {
    if (!store.isDiskReserveLow()) {
      growthBytesByQueue.clear();
      shardGrowthBytes = 0;
      dueBytesByQueue.clear();
      shardDueBytes = 0;
      blockedBytesByQueue.clear();
      shardBlockedBytes = 0;
      peakOutboxBytes = 0;
      heldGrowth.clear();
    }
    peakOutboxBytes = Math.max(peakOutboxBytes, outbox.getContentBytes());
    outboxCreditBytes =
        Math.min(
            peakOutboxBytes - outbox.getContentBytes(),
            outboxCreditBytes + OUTBOX_CREDIT_BYTES_PER_MS * tickMs);
    pacedBlockedBytes =
        Math.min(
                shardBlockedBytes,
                Math.max(pacedBlockedBytes, BLOCKED_ALLOWANCE_BYTES + outboxCreditBytes))
            + OUTBOX_CREDIT_BYTES_PER_MS * tickMs;
    heldGrowth.removeReleasedHolds();
  }

  /** Counts a new message against its queue's allowance, if it belongs to this shard. */
  public void recordMessage(MessageView message, @Nullable TransferRecord extras) {
    if (store.isDiskReserveLow()
        && range.contains(message.routeKey())
        && !message.options().getCancelsTimer()) {
      int queueId = RouteKeys.getQueueId(message.routeKey());
      int messageBytes = measureMessage(message.key().getLength(), message.content());
      addGrowth(queueId, messageBytes);
      if (extras != null && extras.hasHold()) {
        heldGrowth.addBytes(queueId, extras.getHold(), messageBytes);
      }
    }
  }

  /** Counts a delayed message that joins its key. */
  void recordDueMessage(MessageView message) {
    if (store.isDiskReserveLow()) {
      addDueBytes(
          RouteKeys.getQueueId(message.routeKey()),
          measureMessage(message.key().getLength(), message.content()));
    }
  }

  /** Returns whether a queue's due messages must wait until earlier ones have been consumed. */
  boolean isDueAllowanceUsed(int queueId) {
    return store.isDiskReserveLow()
        && (shardDueBytes >= SHARD_ALLOWANCE_BYTES
            || dueBytesByQueue.get(queueId) >= QUEUE_ALLOWANCE_BYTES);
  }

  private void addDueBytes(int queueId, long addedBytes) {
    shardDueBytes += addAllowanceUse(dueBytesByQueue, queueId, addedBytes);
  }

  /** Returns whether a queue's consumers wait for a hold, and such a wait has been long. */
  private boolean isQueueBlocked(int queueId) {
    return holds.hasWaitingKeys(
        queueId, blockedBytesByQueue.containsKey(queueId) ? 0 : MIN_BLOCKED_MS);
  }

  private void addGrowth(int queueId, long addedBytes) {
    shardGrowthBytes += addAllowanceUse(growthBytesByQueue, queueId, addedBytes);
    if (addedBytes < 0 || isQueueBlocked(queueId)) {
      shardBlockedBytes += addClampedBytes(blockedBytesByQueue, queueId, addedBytes);
    }
  }

  /** Adds to the entry of {@code queueId}, and returns its change within the queue's allowance. */
  private static long addAllowanceUse(Int2LongMap bytesByQueue, int queueId, long addedBytes) {
    long oldBytes = bytesByQueue.get(queueId);
    long newBytes = oldBytes + addClampedBytes(bytesByQueue, queueId, addedBytes);
    return Math.min(newBytes, QUEUE_ALLOWANCE_BYTES) - Math.min(oldBytes, QUEUE_ALLOWANCE_BYTES);
  }

  /** Adds to the entry of {@code queueId}, whose minimum is 0, and returns its actual change. */
  private static long addClampedBytes(Int2LongMap bytesByQueue, int queueId, long addedBytes) {
    long oldBytes = bytesByQueue.remove(queueId);
    long newBytes = Math.max(0, oldBytes + addedBytes);
    if (newBytes > 0) {
      bytesByQueue.put(queueId, newBytes);
    }
    return newBytes - oldBytes;
  }

  private static long computeGrowthBytes(KeyEntry entry, Lease lease, CommitView commit) {
    long growthBytes = (long) measureNewState(entry, lease, commit) - lease.stateBytes;
    for (int index = 0; lease.messageBytes != null && index < commit.messageCount(); index++) {
      growthBytes -= lease.messageBytes[commit.firstIndex() + index];
    }
    return growthBytes;
  }

  private static int measureNewState(KeyEntry entry, Lease lease, CommitView commit) {
    if (commit.state() != null) {
      return measureRow(entry.key.length, commit.getStateBytes());
    }
    return commit.deletesState() ? 0 : lease.stateBytes;
  }

  /** Includes the row of the message's key. */
  private static int measureMessage(int keyBytes, MessageContent content) {
    return measureMessage(keyBytes, content.bytes().getLength());
  }

  private static int measureMessage(int keyBytes, int contentBytes) {
    return measureRow(keyBytes, contentBytes - MessageContent.PREFIX_BYTES)
        + measureRow(keyBytes, 0);
  }

  private static int measureRow(int keyBytes, int contentBytes) {
    return ROW_OVERHEAD_BYTES + keyBytes + contentBytes;
  }
}
