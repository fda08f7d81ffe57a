package dev.tiller.queue.outbox;

import static java.util.Objects.requireNonNull;

import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of a prepared commit, all for one shard. Their only row, at the first position, has
 * the rest of the commit instead of the messages.
 */
public final class PreparedGroup extends OutputGroup {
  /** Acts on the decision of a prepared commit. */
  public interface DecisionHandler {
    /**
     * Must write the commit to the open batch if it is {@code committed}, because that batch
     * removes the prepare row.
     */
    void onDecided(boolean committed);
  }

  final WaiterList decisionWaiters = new WaiterList();

  /** Its state is valid until the decision. */
  final PreparedCommit commit;

  /** Until the decision: the contents of the records, then the state. Empty if recovered. */
  final SharedBuffer buffer;

  /** Null after the decision, and until a recovered group's key is loaded. */
  @Nullable DecisionHandler handler;

  long fallbackDueMs;
  boolean dropped;

  PreparedGroup(
      long position, int outputCount, RowKey owner, PreparedCommit commit, SharedBuffer buffer) {
    super(position, outputCount, owner);
    this.commit = commit;
    this.buffer = buffer;
    state = buffer.getLength() > 0 ? State.PREPARED : State.BLOCKING;
  }

  /** Returns the row key of the commit's ordering key. */
  public RowKey getOwner() {
    return requireNonNull(owner);
  }

  public PreparedCommit getCommit() {
    return commit;
  }

  public void setDecisionHandler(DecisionHandler handler) {
    this.handler = handler;
  }

  SharedBuffer getContent(OutboxRecord record) {
    return buffer.slice(record.bufferOffset, record.contentBytes);
  }

  int getOutputBytes() {
    SharedBuffer newState = commit.state();
    return buffer.getLength() - (newState == null ? 0 : newState.getLength());
  }
}
