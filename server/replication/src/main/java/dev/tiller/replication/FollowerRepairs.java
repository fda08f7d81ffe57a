package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.DiscardPermit;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's record of the followers with unreadable rows. It lets one at a time discard its
 * replica, and only while nothing is lost by that: the leader has just read all of its own rows,
 * and a quorum without that follower holds the log. Owned by the shard's loop.
 */
final class FollowerRepairs {
  private final RaftNode node;
  private final int timeoutTicks;
  private final Consumer<Runnable> rowVerifier;

  /** The tick of each damaged follower's last report, by broker ID. */
  private final NavigableMap<Integer, Long> reportTicks = new TreeMap<>();

  private long tickCount;
  private boolean isVerifyingRows;
  private boolean areRowsVerified;

  /** {@code rowVerifier} reads this replica's rows, and runs its argument if all are intact. */
  FollowerRepairs(RaftNode node, int timeoutTicks, Consumer<Runnable> rowVerifier) {
    this.node = node;
    this.timeoutTicks = timeoutTicks;
    this.rowVerifier = rowVerifier;
  }

  boolean isDamaged(int followerId) {
    return reportTicks.containsKey(followerId);
  }

  void onTick() {
    tickCount++;
    if (reportTicks.isEmpty()) {
      areRowsVerified = false;
    } else {
      reportTicks.values().removeIf(reportTick -> tickCount - reportTick > timeoutTicks);
    }
  }

  /** Records a follower's report, and returns the answer if there is one yet. */
  @Nullable DiscardPermit onDamageReported(int followerId, boolean isServing) {
    reportTicks.put(followerId, tickCount);
    if (followerId != reportTicks.firstKey()) {
      return null;
    }
    long quorumIndex = isServing ? node.findIndexHeldWithout(followerId) : 0;
    if (quorumIndex == 0) {
      areRowsVerified = false;
    } else if (areRowsVerified) {
      return DiscardPermit.newBuilder().setTerm(node.getTerm()).setQuorumIndex(quorumIndex).build();
    } else if (!isVerifyingRows) {
      isVerifyingRows = true;
      rowVerifier.accept(this::onRowsVerified);
    }
    return null;
  }

  /** Records that this replica's own rows are unreadable, which also ends their verification. */
  void onOwnDamage() {
    isVerifyingRows = false;
    areRowsVerified = false;
  }

  private void onRowsVerified() {
    isVerifyingRows = false;
    areRowsVerified = true;
  }
}
