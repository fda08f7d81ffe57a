package dev.tiller.queue.lease;

import dev.tiller.protocol.WorkCost;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.queue.flow.TokenBucket;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Charges a queue for what its commits cost beyond their grants. A grant pays for a commit as large
 * as its messages, and for the excess of its queue's recent commits. Only a commit that costs much
 * more can wait. It then goes before its queue's next grants.
 */
final class CommitAdmission {
  /** Keeps the wait well below a client's request timeout. */
  private static final long MAX_WAIT_MS = 2000;

  private final ShardRuntime runtime;
  private final LeaseTable leases;

  CommitAdmission(ShardRuntime runtime, LeaseTable leases) {
    this.runtime = runtime;
    this.leases = leases;
  }

  /** Charges a commit that never waits and returns true, or else returns false. */
  boolean tryAdmitCommit(KeyEntry entry, CommitView commit) {
    long excessBytes = computeExcessBytes(entry, commit);
    if (excessBytes > runtime.sizes.smallSendBytes()) {
      return false;
    }
    runtime.flows.chargeOrdinaryCommit(entry.queue.queueId, commit.messageCount(), excessBytes);
    return true;
  }

  /** Runs {@code starter} now or in its turn, but within half of the lease's remaining time. */
  void admitCommit(KeyEntry entry, CommitView commit, Runnable starter) {
    if (tryAdmitCommit(entry, commit)) {
      starter.run();
      return;
    }
    long excessBytes =
        runtime.flows.settleAmplifyingCommit(
            entry.queue.queueId, commit.messageCount(), computeExcessBytes(entry, commit));
    TokenBucket flow = runtime.flows.getDeliveryFlow(entry.queue.queueId);
    long maxWaitMs = Math.min(MAX_WAIT_MS, leases.getRemainingMs(entry, commit.lease()) / 2);
    if (excessBytes <= runtime.sizes.smallSendBytes() || flow.isOpen() || maxWaitMs <= 0) {
      startCommit(entry, excessBytes, starter);
      return;
    }
    // The commit starts once, and the timer does not retain it afterwards.
    AtomicReference<Runnable> pendingStart =
        new AtomicReference<>(() -> startCommit(entry, excessBytes, starter));
    Runnable finishWait = () -> pendingStart.getAndSet(() -> {}).run();
    flow.awaitTurn(finishWait);
    runtime.scheduleTask(maxWaitMs, finishWait);
  }

  private static long computeExcessBytes(KeyEntry entry, CommitView commit) {
    long messageCount = commit.messageCount();
    return WorkCost.computeCost(commit.outputs().size(), commit.getSizeBytes())
        - WorkCost.computeCost(messageCount, messageCount * entry.getMaxMessageBytes());
  }

  private void startCommit(KeyEntry entry, long excessBytes, Runnable starter) {
    runtime.flows.getDeliveryFlow(entry.queue.queueId).chargeCost(excessBytes);
    starter.run();
  }
}
