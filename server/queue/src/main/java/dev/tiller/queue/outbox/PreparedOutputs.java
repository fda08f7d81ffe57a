package dev.tiller.queue.outbox;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.queue.outbox.OutputGroup.State;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outputs that are written only at their destination, whose write decides their commit. Until
 * then they are in this leader's memory. If that takes long or a transfer fails, the commit falls
 * back: its outputs become ordinary outbox rows, which also decides it. See {@code
 * testing/model/one_write_commit.pml}.
 */
public final class PreparedOutputs {
  /** Covers a failover of the destinations, and is below the timeouts of monitoring. */
  private static final long RECOVERY_WAIT_MS = 3000;

  private final ShardRuntime runtime;
  private final Outbox outbox;
  private final TransferSender sender;
  private final WaitingReplies waitingReplies;
  private final CoalescingTimer fallbackTimer;
  private final Long2ObjectLinkedOpenHashMap<PreparedGroup> undecidedGroups =
      new Long2ObjectLinkedOpenHashMap<>();
  private final BufferWriter bufferWriter = new BufferWriter();
  private long bufferedBytes;

  /** One task can decide all groups, and cannot wait for room in the batch. */
  private long decisionBytes;

  private int recoveredGroupCount;
  private @Nullable WaiterList recoveryWaiters;

  PreparedOutputs(
      ShardRuntime runtime, Outbox outbox, TransferSender sender, WaitingReplies waitingReplies) {
    this.runtime = runtime;
    this.outbox = outbox;
    this.sender = sender;
    this.waitingReplies = waitingReplies;
    fallbackTimer = runtime.createTimer(this::fallBackOverdueGroups);
    runtime.addStopAction(() -> undecidedGroups.values().forEach(group -> group.buffer.release()));
  }

  /**
   * Returns whether a commit's outputs can go to one remote route key in one transfer without
   * waiting, and outweigh its state, which a prepared commit writes twice.
   */
  public boolean canPrepare(CommitView commit) {
    List<MessageView> outputs = commit.outputs();
    int stateBytes = commit.getStateBytes();
    long outputBytes = measureOutputs(outputs);
    long newBufferedBytes = bufferedBytes + outputBytes + stateBytes;
    return !outputs.isEmpty()
        && outputBytes - stateBytes >= runtime.prepares.minSavedBytes()
        && (outputs.size() == 1 || outputBytes <= runtime.sizes.maxTransferBytes())
        && newBufferedBytes <= runtime.prepares.maxBytes()
        && decisionBytes
                + PreparedGroup.estimateDecisionBytes(
                    commit.lease().key().getLength(), commit.messageCount(), outputs.size())
            <= runtime.prepares.maxBytes()
        && !runtime.pinnedMemory.isShareExhausted(newBufferedBytes)
        // A fallback cannot be refused for lack of space.
        && !runtime.store.isDiskFull()
        && sender.canSendTogether(outputs);
  }

  /** Writes the prepare row of a commit, and transfers its outputs once that has committed. */
  public PreparedGroup prepareGroup(RowKey owner, CommitView commit) {
    List<MessageView> outputs = commit.outputs();
    SharedBuffer buffer = copyOutputsAndState(commit);
    int stateBytes = commit.getStateBytes();
    PreparedCommit prepared =
        new PreparedCommit(
            outputs.get(0).routeKey(),
            commit.lease().firstToken(),
            commit.messageCount(),
            commit.deletesState(),
            commit.state() == null
                ? null
                : buffer.slice(buffer.getLength() - stateBytes, stateBytes));
    long position = outbox.allocatePositions(outputs.size());
    PreparedGroup group =
        openGroup(new PreparedGroup(position, outputs.size(), owner, prepared, buffer));
    int offset = 0;
    for (int index = 0; index < outputs.size(); index++) {
      OutboxRecord record = outbox.addOpenRecord(position + index, outputs.get(index), null, group);
      record.bufferOffset = offset;
      offset += record.contentBytes;
    }
    outbox.getRows().insertPrepare(group);
    addBufferedBytes(buffer.getLength());
    group.fallbackDueMs = runtime.loop.getMonotonicMs() + runtime.prepares.timeoutMs();
    fallbackTimer.scheduleWithin(runtime.prepares.timeoutMs());
    return group;
  }

  /** Returns the undecided groups in position order. */
  private List<PreparedGroup> listUndecidedGroups() {
    return List.copyOf(undecidedGroups.values());
  }

  /** Runs {@code action} once {@code owner} has no prepared commit, or that commit is overdue. */
  public void runWhenDecidedOrOverdue(RowKey owner, Runnable action) {
    PreparedGroup group = findUndecidedGroup(owner);
    if (group == null || group.overdue) {
      action.run();
    } else {
      waitingReplies.limitWait(group, group.decisionWaiters, action);
    }
  }

  /**
   * Runs {@code answer} once the present prepared commit of {@code owner}, if any, is decided. If
   * the wait is long, {@code call} fails with {@code OUTCOME_UNKNOWN} instead.
   */
  public void answerWhenDecided(RowKey owner, Call call, Runnable answer) {
    PreparedGroup group = findUndecidedGroup(owner);
    if (group == null) {
      answer.run();
    } else {
      waitingReplies.addReply(call, List.of(group.decisionWaiters), answer);
    }
  }

  /** Like {@link #answerWhenDecided} for all keys of a queue. */
  public void answerWhenQueueDecided(int queueId, Call call, Runnable answer) {
    waitingReplies.addReply(call, listPendingDecisions(queueId), answer);
  }

  /** Returns the decisions of the present prepared commits of a queue. */
  public List<WaiterList> listPendingDecisions(int queueId) {
    return undecidedGroups.values().stream()
        .filter(group -> RouteKeys.getQueueId(group.getOwner().routeKey()) == queueId)
        .map(group -> group.decisionWaiters)
        .toList();
  }

  /**
   * Runs {@code answer} once the prepared commits of earlier leaders are decided, or have been
   * undecided for {@link #RECOVERY_WAIT_MS}.
   */
  public void answerAfterRecovery(Call call, Runnable answer) {
    if (recoveryWaiters == null || recoveryWaiters.isFinished()) {
      answer.run();
    } else {
      waitingReplies.runWhenFinishedOrOverdue(call, List.of(recoveryWaiters), answer, answer);
    }
  }

  /** Opens a group for one record without content, which stands for all outputs. */
  PreparedGroup recoverGroup(long position, int outputCount, RowKey owner, PreparedCommit commit) {
    PreparedGroup group =
        openGroup(new PreparedGroup(position, outputCount, owner, commit, SharedBuffer.EMPTY));
    if (recoveredGroupCount++ == 0) {
      recoveryWaiters = new WaiterList();
      runtime.scheduleTask(RECOVERY_WAIT_MS, recoveryWaiters::runWaiters);
    }
    group.decisionWaiters.addWaiter(this::onRecoveredGroupDecided);
    return group;
  }

  private void onRecoveredGroupDecided() {
    if (--recoveredGroupCount == 0) {
      requireNonNull(recoveryWaiters).runWaiters();
    }
  }

  /** Decides the commit of {@code group}, unless it is decided. */
  void onGroupComplete(PreparedGroup group) {
    if (group.state == State.PREPARED) {
      group.state = State.FINISHED;
      runtime.metrics.preparedBytes.increment(group.getOutputBytes());
    }
    if (group.handler != null) {
      decideGroup(group);
    }
  }

  void fallBackAll() {
    listUndecidedGroups().forEach(this::fallBack);
  }

  /** Writes the outputs of {@code group} to the outbox if they are only in memory. */
  void fallBack(PreparedGroup group) {
    if (group.state != State.PREPARED) {
      return;
    }
    for (OutboxRecord record = group.lastRecord; record != null; record = record.previousInGroup) {
      outbox.getRows().putFallback(record, group.getContent(record));
    }
    // Otherwise: (1) half of a split destination stores the first output; (2) this batch is lost;
    // (3) the next leader finds the prepare stored, and the other outputs are gone.
    group.state = State.BLOCKING;
    runtime.store.afterCommit(() -> sender.unblockGroup(group, State.WRITTEN));
    runtime.metrics.fallbackBytes.increment(group.getOutputBytes());
    decideGroup(group);
  }

  private void decideGroup(PreparedGroup group) {
    undecidedGroups.remove(group.position);
    decisionBytes -= group.estimateDecisionBytes();
    addBufferedBytes(-group.buffer.getLength());
    PreparedGroup.DecisionHandler handler = requireNonNull(group.handler);
    group.handler = null;
    handler.onDecided(!group.dropped);
    group.buffer.release();
    group.decisionWaiters.runWaiters();
  }

  private PreparedGroup openGroup(PreparedGroup group) {
    outbox.openGroup(group);
    checkState(group.dependencyCount == 0, "the key of a prepared commit has earlier outputs");
    undecidedGroups.put(group.position, group);
    decisionBytes += group.estimateDecisionBytes();
    return group;
  }

  private void fallBackOverdueGroups() {
    long nowMs = runtime.loop.getMonotonicMs();
    for (PreparedGroup group : listUndecidedGroups()) {
      if (group.state == State.PREPARED && group.fallbackDueMs > nowMs) {
        fallbackTimer.scheduleWithin(group.fallbackDueMs - nowMs);
        return;
      }
      fallBack(group);
    }
  }

  private @Nullable PreparedGroup findUndecidedGroup(RowKey owner) {
    return outbox.findLastGroup(owner) instanceof PreparedGroup group && group.handler != null
        ? group
        : null;
  }

  private void addBufferedBytes(long byteCount) {
    bufferedBytes += byteCount;
    runtime.pinnedMemory.addBytes(byteCount);
  }

  /** A copy pins no frame, and stays valid after the request is released. */
  private SharedBuffer copyOutputsAndState(CommitView commit) {
    for (int index = 0; index < commit.outputs().size(); index++) {
      RecordView.writeContent(bufferWriter, commit.outputs().get(index), null);
    }
    SharedBuffer state = commit.state();
    if (state != null) {
      bufferWriter.writeBytes(state);
    }
    return bufferWriter.finish();
  }

  private static long measureOutputs(List<MessageView> outputs) {
    long byteCount = 0;
    for (int index = 0; index < outputs.size(); index++) {
      byteCount += RecordView.measureContent(outputs.get(index), null);
    }
    return byteCount;
  }
}
