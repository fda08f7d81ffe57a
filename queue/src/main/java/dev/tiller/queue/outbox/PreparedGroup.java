package dev.tiller.queue.outbox;

import static java.util.Objects.requireNonNull;

import dev.tiller.queue.rows.PreparedCommit;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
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

  final List<Runnable> decisionWaiters = new ArrayList<>(0);

  /** Empty after the decision, because its state keeps a request's frame reachable. */
  PreparedCommit commit;

  /** Null after the decision, and until a recovered group's key is loaded. */
  @Nullable DecisionHandler handler;

  long fallbackDueMs;
  long heapBytes;
  boolean dropped;

  PreparedGroup(long position, int outputCount, RowKey owner, PreparedCommit commit, State state) {
    super(position, outputCount, owner);
    this.commit = commit;
    this.state = state;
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
}
