package dev.tiller.queue.outbox;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hold;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.IssuerHistory;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated messages that wait for another shard to store them, and whatever waits for that.
 * Each group of records has an owner: the row key of the ordering key or session that produced it.
 */
public final class Outbox {
  /** Deleted rows and finished prepares wait this long for a batch that is written anyway. */
  private static final long DELETION_DELAY_MS = 100;

  /** Exceeds a failover of the destination, which the status must not report for the source. */
  private static final long MIN_STALL_MS = 3000;

  private static final int OWNER_SLOT_COUNT = 1024;

  private final ShardRuntime runtime;
  private final ShardRow.Builder shardRow;
  private final IssuerHistory issuers;

  private final OutboxRows rows;
  private final TransferSender sender;
  private final PreparedOutputs prepares;
  private final WaitingReplies waitingReplies;
  private final CoalescingTimer deletionTimer;
  private final Long2ObjectLinkedOpenHashMap<OutputGroup> incompleteGroups =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Map<RowKey, OutputGroup> lastGroupsByOwner = new HashMap<>();

  /** Counts the owners by the low bits of their route keys. Most keys need no other lookup. */
  private final int[] ownerCounts = new int[OWNER_SLOT_COUNT];

  private final LongList storedPositions = new LongArrayList();
  private final ArrayDeque<OutboxRecord> unroutableRecords = new ArrayDeque<>(0);
  private final OutboxMemory memory;
  private List<OutboxRecord> openRecords = new ArrayList<>();
  private long epoch;
  private long recordCount;
  private long contentBytes;
  private @Nullable OutboxRecovery recovery;

  /** When the oldest incomplete group became the oldest. */
  private long lastProgressMs;

  /** Spares each output a routing lookup until a destination has lacked space. */
  private boolean hasOutOfSpaceReport;

  /** Creates an outbox, which supports only {@link #addGroup} during {@link #recoverRecords}. */
  public Outbox(ShardRuntime runtime, ShardMetadata metadata) {
    this.runtime = runtime;
    shardRow = metadata.getRow();
    issuers = metadata.getIssuers();
    epoch = shardRow.getEpoch() + 1;
    shardRow.setEpoch(epoch);
    rows = new OutboxRows(runtime.store, runtime.range.start());
    sender = new TransferSender(runtime, this);
    memory = new OutboxMemory(runtime, sender);
    waitingReplies = new WaitingReplies(runtime);
    prepares = new PreparedOutputs(runtime, this, sender, waitingReplies);
    deletionTimer = runtime.createTimer(this::deleteStoredRows);
    runtime.addStopAction(() -> runtime.metrics.outboxRecords.add(-recordCount));
    runtime.waits.addProbe(
        Wait.Stage.TRANSFER,
        () -> isEmpty() ? WaitSampler.NOT_WAITING : getOldestGroup().transferStartMs,
        this::findAwaitedShardId);
  }

  /**
   * Reads and resends the records of earlier leaders, then runs {@code onRecovered}.
   *
   * @param prepareLoader gives each recovered prepare its handler, then runs its second argument
   */
  public void recoverRecords(
      BiConsumer<PreparedGroup, Runnable> prepareLoader, Runnable onRecovered) {
    recovery =
        new OutboxRecovery(
            runtime,
            this,
            sender,
            prepareLoader,
            () -> {
              recovery = null;
              onRecovered.run();
            });
    recovery.readRows(shardRow.getMinOutboxPosition());
  }

  /** Returns whether the recovery is unfinished and has had to wait for other shards. */
  public boolean isRecoveryDelayed() {
    return recovery != null && recovery.isDelayed();
  }

  /** Reads the first recovered record that no shard can store. Does nothing if there is none. */
  public void readUnroutableRecord(Consumer<TransferRecord> callback) {
    if (!unroutableRecords.isEmpty()) {
      rows.readRecord(unroutableRecords.getFirst(), callback);
    }
  }

  /** Deletes the record of {@link #readUnroutableRecord} in the open batch. */
  public void removeUnroutableRecord() {
    removeRecords(List.of(unroutableRecords.remove()));
  }

  public PreparedOutputs getPrepares() {
    return prepares;
  }

  public WaitingReplies getWaitingReplies() {
    return waitingReplies;
  }

  /** Returns the hold that ends when the next group to be added is complete. */
  public Hold createNextHold() {
    return Hold.newBuilder()
        .setSourceStartKey(runtime.range.start())
        .setPosition(getNextPosition())
        .build();
  }

  /**
   * Writes a group of borrowed records, and transfers them once the open batch has committed.
   *
   * @param atomic whether none may be delivered before all are stored
   */
  public void addGroup(@Nullable RowKey owner, List<RecordView> records, boolean atomic) {
    long position = allocatePositions(records.size());
    OutputGroup group = new OutputGroup(position, atomic ? records.size() : 0, owner);
    if (recovery != null) {
      // The recovery reads these rows after the earlier ones.
      for (RecordView view : records) {
        rows.insertRecord(position++, group, view);
      }
      recovery.onRowsAdded();
      return;
    }
    openGroup(group);
    long byteCount = 0;
    for (RecordView view : records) {
      OutboxRecord record = addOpenRecord(position++, view.message(), view.extras(), group);
      record.logPosition = rows.insertRecord(record.position, group, view);
      byteCount += record.contentBytes;
    }
    runtime.metrics.outboxBytes.increment((double) byteCount);
  }

  /** Returns whether a record of {@code owner} is not yet stored. */
  public boolean hasRecords(RowKey owner) {
    return lastGroupsByOwner.containsKey(owner);
  }

  /** Returns whether an output of a key is not yet stored. */
  public boolean hasRecords(KeyEntry owner) {
    return findLastGroup(owner) != null;
  }

  /** Runs {@code action} once the present records of {@code owner} are stored, which may be now. */
  public void runWhenStored(RowKey owner, Runnable action) {
    runWhenComplete(lastGroupsByOwner.get(owner), action);
  }

  /** Like {@link #runWhenStored}, but also runs {@code action} if those records are overdue. */
  public void runWhenStoredOrOverdue(RowKey owner, Runnable action) {
    OutputGroup group = lastGroupsByOwner.get(owner);
    if (group == null || group.overdue) {
      action.run();
    } else {
      waitingReplies.limitWait(group, group.waiters, action);
    }
  }

  /** Like {@link #answerWhenStored} for the owners from {@code from} to before {@code to}. */
  public void answerWhenRangeStored(RowKey from, RowKey to, Call call, Runnable answer) {
    List<WaiterList> completions =
        incompleteGroups.values().stream()
            .filter(
                group ->
                    group.owner != null
                        && group.owner.compareTo(from) >= 0
                        && group.owner.compareTo(to) < 0)
            .map(group -> group.waiters)
            .toList();
    waitingReplies.addReply(call, completions, answer);
  }

  /** Like {@link #answerWhenStored} for all present records. */
  public void answerWhenAllStored(Call call, Runnable answer) {
    waitingReplies.addReply(
        call, incompleteGroups.values().stream().map(group -> group.waiters).toList(), answer);
  }

  /**
   * Like {@link #runWhenStored} for an action that answers {@code call}. If the wait is long, the
   * call fails with {@code OUTCOME_UNKNOWN} instead.
   */
  public void answerWhenStored(RowKey owner, Call call, Runnable answer) {
    answerWhenComplete(lastGroupsByOwner.get(owner), call, answer);
  }

  /** Like {@link #answerWhenStored}, but also waits for the open batch to commit. */
  public void answerWhenCommittedAndStored(RowKey owner, Call call, Runnable answer) {
    answerWhenCommittedAndComplete(findLastGroup(owner), call, answer);
  }

  /** Like {@link #answerWhenCommittedAndStored(RowKey, Call, Runnable)}, for a key's outputs. */
  public void answerWhenCommittedAndStored(KeyEntry owner, Call call, Runnable answer) {
    answerWhenCommittedAndComplete(findLastGroup(owner), call, answer);
  }

  private void answerWhenCommittedAndComplete(
      @Nullable OutputGroup group, Call call, Runnable answer) {
    runtime.store.afterCommit(
        group == null ? answer : () -> answerWhenComplete(group, call, answer));
  }

  public OutboxMemory getMemory() {
    return memory;
  }

  /** Returns whether sends to another shard's {@code routeKey} should be refused for now. */
  public boolean isRefusingSends(long routeKey) {
    return runtime.outboxMemory.isExhausted() || sender.isRefusingSends(routeKey);
  }

  /** Like {@link #isRefusingSends}, for a topic's copy, which ignores its queue's depth. */
  public boolean isRefusingCopies(long routeKey) {
    return runtime.outboxMemory.isExhausted()
        || sender.isRefusingCopies(routeKey)
        || isDestinationOutOfSpace(routeKey);
  }

  /** Returns whether the shard of {@code routeKey} has reported that its queue refuses sends. */
  public boolean hasReportedRefusal(long routeKey) {
    return sender.hasReportedRefusal(routeKey);
  }

  /** Returns whether the shard of {@code routeKey} refuses sends because its disk is full. */
  public boolean hasReportedFullDisk(long routeKey) {
    return sender.hasReportedFullDisk(routeKey);
  }

  /**
   * Returns whether this outbox or the destination lacks disk space for an output to {@code
   * routeKey}.
   */
  public boolean isDestinationOutOfSpace(long routeKey) {
    return (hasOutOfSpaceReport || runtime.store.isDiskFull()) && sender.isOutOfSpace(routeKey);
  }

  /** Returns the queue whose deferred records block those for {@code routeKey}, or 0. */
  public int findBlockingQueueId(long routeKey) {
    return runtime.range.contains(routeKey) ? 0 : sender.findBlockingQueueId(routeKey);
  }

  void onDestinationOutOfSpace() {
    hasOutOfSpaceReport = true;
  }

  /** Returns the size of the records that are not yet stored. */
  public long getContentBytes() {
    return contentBytes;
  }

  public boolean isEmpty() {
    return incompleteGroups.isEmpty();
  }

  /** Returns a lower bound on the age of the oldest record that is not yet stored. */
  public long getLagMs() {
    return isEmpty() ? 0 : runtime.loop.getMonotonicMs() - lastProgressMs;
  }

  /** Returns whether a key's outputs have been the oldest records for {@link #MIN_STALL_MS}. */
  public boolean hasStalledOutputs() {
    return getLagMs() >= MIN_STALL_MS && getOldestGroup().atomicCount > 0;
  }

  /** Like {@link #hasStalledOutputs}, for forwarded messages. */
  public boolean hasStalledSends() {
    return getLagMs() >= MIN_STALL_MS && getOldestGroup().atomicCount == 0;
  }

  /** Completes the open batch. */
  public void beforeSeal() {
    deleteStoredRows();
    shardRow.setMinOutboxPosition(getCompletedBelow());
    openRecords = new ArrayList<>();
  }

  /** Returns the number that distinguishes this leader from the shard's earlier ones. */
  long getEpoch() {
    return epoch;
  }

  /** Uses {@code minEpoch} once it has committed, so that every later leader exceeds it. */
  void raiseEpoch(long minEpoch) {
    if (shardRow.getEpoch() < minEpoch) {
      shardRow.setEpoch(minEpoch);
      runtime.store.afterCommit(() -> epoch = minEpoch);
    }
  }

  /**
   * Handles another shard's failure of a request with {@code sentEpoch}. A fenced leader that can
   * still commit has no successor.
   */
  void reportRollbackIfFenced(Failure failure, long sentEpoch) {
    if (failure.getCode() == FailureCode.FENCED_EPOCH && sentEpoch == epoch) {
      issuers.reportRollback("another shard knows a leader with an epoch of at least " + epoch);
    }
  }

  void reportUnknownWatermark(TransferResponse response) {
    issuers.reportRollback(
        "another shard has stored the outbox position " + response.getWatermark());
  }

  IssuerHistory getIssuers() {
    return issuers;
  }

  /** Returns the first of {@code count} consecutive new positions. */
  long allocatePositions(int count) {
    long position = shardRow.getNextOutboxPosition();
    shardRow.setNextOutboxPosition(position + count);
    return position;
  }

  /** Adds a record that is transferred once the open batch has committed. */
  OutboxRecord addOpenRecord(
      long position, MessageView message, @Nullable TransferRecord extras, OutputGroup group) {
    List<OutboxRecord> batchRecords = openRecords;
    if (batchRecords.isEmpty()) {
      runtime.store.afterCommit(() -> sender.sendRecords(batchRecords));
    }
    int contentBytes = RecordView.measureContent(message, extras);
    OutboxRecord record = new OutboxRecord(position, message.routeKey(), contentBytes, group);
    batchRecords.add(record);
    return addRecord(record);
  }

  OutboxRows getRows() {
    return rows;
  }

  @Nullable OutputGroup findLastGroup(RowKey owner) {
    return lastGroupsByOwner.get(owner);
  }

  private @Nullable OutputGroup findLastGroup(KeyEntry owner) {
    return ownerCounts[getOwnerSlot(owner.routeKey)] == 0 ? null : findLastGroup(owner.getRowKey());
  }

  private static int getOwnerSlot(long routeKey) {
    return (int) routeKey & (OWNER_SLOT_COUNT - 1);
  }

  long getNextPosition() {
    return shardRow.getNextOutboxPosition();
  }

  long getCompletedBelow() {
    if (!isEmpty()) {
      return incompleteGroups.firstLongKey();
    }
    return recovery == null ? shardRow.getNextOutboxPosition() : recovery.getNextPosition();
  }

  /** Returns whether this shard has absorbed the source of {@code hold}, whose outbox was empty. */
  boolean isFromRetiredShard(Hold hold) {
    long sourceKey = hold.getSourceStartKey();
    return sourceKey != runtime.range.start()
        && runtime.range.contains(sourceKey)
        && ShardMetadata.mayBeAbsorbed(shardRow, sourceKey)
        && hold.getPosition() < getNextPosition();
  }

  boolean isComplete(long groupPosition) {
    return !incompleteGroups.containsKey(groupPosition);
  }

  /** Returns the completion of the group at {@code groupPosition}, or null if it is complete. */
  @Nullable WaiterList findCompletion(long groupPosition) {
    OutputGroup group = incompleteGroups.get(groupPosition);
    return group == null ? null : group.waiters;
  }

  private static void runWhenComplete(@Nullable OutputGroup group, Runnable action) {
    if (group == null) {
      action.run();
    } else {
      group.runWhenComplete(action);
    }
  }

  /** Removes records that are stored, or whose prepared commit was dropped. */
  void removeRecords(List<OutboxRecord> records) {
    long completedBelow = getCompletedBelow();
    countRecords(-records.size());
    for (OutboxRecord record : records) {
      OutputGroup group = record.group;
      if (group.state != OutputGroup.State.PREPARED || record.position == group.position) {
        storedPositions.add(record.position);
      }
      record.stored = true;
      contentBytes -= record.contentBytes;
      while (group != null && --group.dependencyCount == 0) {
        completeGroup(group);
        group = group.successor;
      }
    }
    if (getCompletedBelow() != completedBelow) {
      lastProgressMs = runtime.loop.getMonotonicMs();
    }
    deletionTimer.scheduleWithin(DELETION_DELAY_MS);
  }

  private OutputGroup getOldestGroup() {
    return incompleteGroups.get(incompleteGroups.firstLongKey());
  }

  private int findAwaitedShardId() {
    OutboxRecord record = getOldestGroup().findUnstoredRecord();
    ShardLocation shard =
        record == null ? null : runtime.router.getTable().findShard(record.routeKey);
    return shard == null ? 0 : shard.getShardId();
  }

  private void answerWhenComplete(@Nullable OutputGroup group, Call call, Runnable answer) {
    if (group == null || group.dependencyCount == 0) {
      answer.run();
    } else {
      waitingReplies.addReply(call, List.of(group.waiters), answer);
    }
  }

  private void completeGroup(OutputGroup group) {
    incompleteGroups.remove(group.position);
    memory.releaseGroup(group);
    if (group.owner != null && group.successor == null) {
      lastGroupsByOwner.remove(group.owner);
      ownerCounts[getOwnerSlot(group.owner.routeKey())]--;
    }
    if (group instanceof PreparedGroup prepared) {
      prepares.onGroupComplete(prepared);
    }
    group.waiters.runWaiters();
  }

  OutboxRecord recoverRecord(Row row) {
    long position = Tables.getLeadingNumber(row.key());
    OutboxRows.Value value = OutboxRows.parseValue(row.value());
    BufferReader reader = new BufferReader().reset(value.content());
    if (value.isPrepare()) {
      PreparedCommit commit = PreparedCommit.readFrom(reader);
      OutputGroup group =
          prepares.recoverGroup(
              position, value.atomicCount(), requireNonNull(value.owner()), commit);
      return addRecord(new OutboxRecord(position, commit.outputRouteKey(), 0, group));
    }
    OutputGroup group = incompleteGroups.get(value.groupPosition());
    if (group == null) {
      group = new OutputGroup(value.groupPosition(), value.atomicCount(), value.owner());
      openGroup(group);
    }
    long routeKey = MessageView.readFrom(reader).routeKey();
    OutboxRecord record = new OutboxRecord(position, routeKey, value.content().getLength(), group);
    if (record.isUnroutable()) {
      unroutableRecords.add(record);
    }
    return addRecord(record);
  }

  /** Returns the number of records in memory that wait for another shard. */
  long getRoutableCount() {
    return recordCount - unroutableRecords.size();
  }

  void openGroup(OutputGroup group) {
    if (isEmpty()) {
      lastProgressMs = runtime.loop.getMonotonicMs();
    }
    incompleteGroups.put(group.position, group);
    OutputGroup predecessor =
        group.owner == null ? null : lastGroupsByOwner.put(group.owner, group);
    if (predecessor != null) {
      predecessor.successor = group;
      group.dependencyCount++;
    } else if (group.owner != null) {
      ownerCounts[getOwnerSlot(group.owner.routeKey())]++;
    }
  }

  private OutboxRecord addRecord(OutboxRecord record) {
    record.group.dependencyCount++;
    record.group.lastRecord = record;
    countRecords(1);
    contentBytes += record.contentBytes;
    memory.chargeRecord(record.group);
    return record;
  }

  private void countRecords(int count) {
    recordCount += count;
    runtime.metrics.outboxRecords.add(count);
  }

  private void deleteStoredRows() {
    for (int index = 0; index < storedPositions.size(); index++) {
      rows.deleteRow(storedPositions.getLong(index));
    }
    storedPositions.clear();
  }
}
