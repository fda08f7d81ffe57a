package dev.tiller.queue.outbox;

import static java.util.Objects.requireNonNull;

import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.SharedBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of a prepared commit, all for one route key. Their only row, at the first position,
 * has the rest of the commit instead of the messages.
 */
public final class PreparedGroup extends OutputGroup {
  /** The key's row, its stuck key row, its state and its idle state row. */
  private static final int OTHER_ROW_COUNT = 4;

  private static final int ROW_OVERHEAD_BYTES = 32;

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

  /** Returns about what a decision writes beyond the outputs and the state: rows with the key. */
  static long estimateDecisionBytes(int keyBytes, int messageCount, int outputCount) {
    return (long) (messageCount + outputCount + OTHER_ROW_COUNT) * (keyBytes + ROW_OVERHEAD_BYTES);
  }

  long estimateDecisionBytes() {
    return estimateDecisionBytes(getOwner().suffix().size(), commit.messageCount(), atomicCount);
  }

  int getOutputBytes() {
    SharedBuffer newState = commit.state();
    return buffer.getLength() - (newState == null ? 0 : newState.getLength());
  }
}
