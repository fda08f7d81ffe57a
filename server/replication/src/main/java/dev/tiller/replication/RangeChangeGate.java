package dev.tiller.replication;

import dev.tiller.raft.Entry;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.mutation.Merge;
import dev.tiller.shard.mutation.RangeChange;
import dev.tiller.shard.mutation.Split;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Holds back a replica's committed merge or split until this broker can apply it. Rows carry no
 * shard ID, so a merge waits for the deletion of the retired replicas.
 *
 * <p>A replica that is behind may never be able to continue, and is then rebuilt from a snapshot:
 * (1) its shard absorbs a range; (2) a split gives that range to a child; (3) the child's snapshot
 * arrives here first, since it overlaps no local replica. From feature level 5, {@link
 * ShardDirectory#hasLaggingAncestor} refuses that snapshot. Owned by the shard's loop.
 */
final class RangeChangeGate implements Predicate<Entry> {
  private final int shardId;
  private final ReplicaRows rows;
  private final ShardDirectory directory;
  private final ShardLoop loop;
  private final Runnable onRemoved;
  private final Runnable onOvertaken;
  private boolean hasActedInTick;

  /** The store no longer has the rows of the ranges that were freed up to this count. */
  private long deletedReleaseCount;

  /**
   * Creates a gate that calls its actions in later tasks of {@code loop}.
   *
   * @param onRemoved runs when a held entry may have become applicable
   * @param onOvertaken runs when only a snapshot can advance the replica
   */
  RangeChangeGate(
      int shardId, ReplicaRows rows, ShardLoop loop, Runnable onRemoved, Runnable onOvertaken) {
    this.shardId = shardId;
    this.rows = rows;
    this.loop = loop;
    this.onRemoved = onRemoved;
    this.onOvertaken = onOvertaken;
    directory = loop.host.directory;
  }

  /** Returns whether to apply {@code entry} now. For a merge, it has then reserved the range. */
  @Override
  public boolean test(Entry entry) {
    RangeChange change =
        entry.hasPayload() ? rows.committedEntries.readRangeChange(entry.payload()) : null;
    if (change instanceof Merge merge
        && !directory.extendRangeIfFreeSince(
            rows.getRange(), merge.endKey(), deletedReleaseCount)) {
      runOncePerTick(() -> removeRetiredReplicas(merge));
      return false;
    }
    if (change instanceof Split split && hasDiscardedChild(split)) {
      // A new first checkpoint would make that child forget what it has acknowledged.
      runOncePerTick(() -> loop.eventLoop.execute(onOvertaken));
      return false;
    }
    return true;
  }

  /**
   * Returns whether this replica could apply {@code merge} at once, and otherwise prepares that.
   */
  boolean prepareMerge(Merge merge) {
    boolean isFree = directory.isFreeSince(getAbsorbedRange(merge), deletedReleaseCount);
    if (!isFree) {
      runOncePerTick(() -> removeRetiredReplicas(merge));
    }
    return isFree;
  }

  void onTick() {
    hasActedInTick = false;
  }

  private boolean hasDiscardedChild(Split split) {
    return IntStream.range(0, split.splitKeys().size())
        .anyMatch(offset -> directory.hasDiscardedLog(split.firstChildShardId() + offset));
  }

  private void runOncePerTick(Runnable action) {
    if (!hasActedInTick) {
      hasActedInTick = true;
      action.run();
    }
  }

  private KeyRange getAbsorbedRange(Merge merge) {
    return new KeyRange(rows.getRange().end(), merge.endKey());
  }

  /**
   * Also waits for the checkpoint writer. Otherwise the next service could read a retired shard's
   * watermarks in place of its own.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed task halts the broker.
  private void removeRetiredReplicas(Merge merge) {
    loop.host
        .loops
        .removeRetiredReplicas(shardId, getAbsorbedRange(merge), merge.rangeVersion())
        .thenAccept(
            hasNewerReplica -> {
              long releaseCount = directory.getReleaseCount();
              Runnable onDeleted = () -> onReplicasDeleted(merge, releaseCount, hasNewerReplica);
              loop.host.storage.getWriter().submitTask(() -> loop.eventLoop.execute(onDeleted));
            });
  }

  private void onReplicasDeleted(Merge merge, long releaseCount, boolean hasNewerReplica) {
    deletedReleaseCount = Math.max(deletedReleaseCount, releaseCount);
    // If the merge was applied meanwhile, the newer replica is this one's own child.
    boolean isHeld = rows.getRangeVersion() < merge.rangeVersion();
    (hasNewerReplica && isHeld ? onOvertaken : onRemoved).run();
  }
}
