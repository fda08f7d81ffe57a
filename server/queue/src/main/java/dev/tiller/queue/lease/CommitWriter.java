package dev.tiller.queue.lease;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.packed.CommitView;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.expiry.KeyActivity;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyStates;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.outbox.PreparedCommit;
import dev.tiller.queue.outbox.PreparedGroup;
import dev.tiller.queue.outbox.PreparedOutputs;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes accepted commits. The acknowledgement, the state and the outputs go into one batch, unless
 * the commit can be prepared. Then its key and lease stay as they are until the decision.
 */
public final class CommitWriter {
  private final RowStore store;
  private final KeyTable keys;
  private final KeyStates states;
  private final KeyActivity activity;
  private final LeaseTable leases;
  private final MessageWriter writer;
  private final PreparedOutputs prepares;

  /** Creates a writer. */
  public CommitWriter(
      RowStore store,
      KeyTable keys,
      KeyStates states,
      KeyActivity activity,
      LeaseTable leases,
      MessageWriter writer,
      PreparedOutputs prepares) {
    this.store = store;
    this.keys = keys;
    this.states = states;
    this.activity = activity;
    this.leases = leases;
    this.writer = writer;
    this.prepares = prepares;
  }

  void writeCommit(KeyEntry entry, CommitView commit) {
    if (prepares.canPrepare(commit)) {
      awaitDecision(entry, prepares.prepareGroup(entry.getRowKey(), commit));
    } else {
      applyCommit(entry, commit.messageCount(), commit.state(), commit.deletesState());
      writer.storeOutputs(entry, commit.outputs());
    }
  }

  /** Loads the key of a recovered prepare, then runs {@code onRecovered}. */
  public void recoverPreparedCommit(PreparedGroup group, Runnable onRecovered) {
    RowKey owner = group.getOwner();
    DependentTask load = new DependentTask();
    KeyEntry entry = keys.acquireKey(owner.routeKey(), owner.suffix(), load);
    load.start(
        () -> {
          awaitDecision(entry, group);
          keys.releaseKey(entry);
          onRecovered.run();
        });
  }

  /** The lease cannot end meanwhile, so it keeps {@code entry} in memory. */
  private void awaitDecision(KeyEntry entry, PreparedGroup group) {
    PreparedCommit commit = group.getCommit();
    Lease lease = requireNonNull(entry.getLease(), "a prepared commit's key has no lease");
    checkState(
        lease.firstToken == commit.firstToken() && !lease.prepared,
        "the lease with token %s does not match its prepared commit",
        lease.firstToken);
    lease.prepared = true;
    group.setDecisionHandler(committed -> finishCommit(entry, commit, committed));
  }

  private void finishCommit(KeyEntry entry, PreparedCommit commit, boolean committed) {
    Lease lease = requireNonNull(entry.getLease());
    lease.prepared = false;
    if (committed) {
      // The reply does not wait for these writes, and a new leader would repeat them.
      store.runWithoutSealing(
          () -> applyCommit(entry, commit.messageCount(), commit.state(), commit.deletesState()));
    }
    if (lease.revocationDeferred && entry.getLease() != null) {
      leases.revokeLease(entry);
    }
    keys.reindexKey(entry);
  }

  private void applyCommit(
      KeyEntry entry, int messageCount, @Nullable SharedBuffer newState, boolean deletesState) {
    leases.commitMessages(entry, requireNonNull(entry.getLease()), messageCount);
    if (newState != null || (deletesState && !entry.isUnkeyed())) {
      states.writeState(entry, newState);
    }
    activity.recordCommit(entry);
  }
}
