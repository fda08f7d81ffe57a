package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.SqsHeaders;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.MessageOrigin;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.RequestHistory;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.BufferWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every change to a key, with the message rows and queue counts that go with it. The key must be
 * loaded. The change reaches the indexes when the caller releases, resumes or reindexes the key.
 */
public final class KeyEditor {
  private static final Logger LOG = LoggerFactory.getLogger(KeyEditor.class);

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyStates states;
  private final LoadSampler loadSampler;
  private final RecentArrivals recentArrivals;
  private final TimerRows timerRows;
  private final MessageTtls ttls;
  private final TailEditor tails;
  private int unpublishedStoredCount;
  private int unpublishedCommittedCount;

  /** Creates an editor that reports each stored and committed message to {@code loadSampler}. */
  public KeyEditor(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      KeyStates states,
      LoadSampler loadSampler) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
    this.states = states;
    this.loadSampler = loadSampler;
    recentArrivals = new RecentArrivals(metadata);
    timerRows = new TimerRows(runtime);
    ttls = new MessageTtls(runtime, metadata, keys);
    tails = new TailEditor(runtime, metadata, keys, this);
  }

  public TailEditor getTails() {
    return tails;
  }

  public TimerRows getTimerRows() {
    return timerRows;
  }

  public MessageTtls getTtls() {
    return ttls;
  }

  public RecentArrivals getRecentArrivals() {
    return recentArrivals;
  }

  /**
   * Gives a message the last position in its key's order, and an ID unless it has one. Its queue
   * must have no tail.
   *
   * @param extras the message's origin, hold and staged body, or null if it has none of them
   */
  public void appendMessage(KeyEntry entry, MessageView view, @Nullable TransferRecord extras) {
    StoredMessage message = createMessage(entry.queue, entry.key, view, extras);
    int bodyRowBytes = extras == null ? 0 : extras.getStagedBody().getSizeBytes();
    extendKey(entry, message.getArrivalNumber(), message, message.measureRow() + bodyRowBytes);
    if (entry.messageCount == 1) {
      states.prefetchState(entry);
    }
    BufferWriter writer = beginMessageRow(entry, entry.messageCount - 1);
    runtime.store.beginValue();
    message.writeRow(writer);
    entry.setLastMessagePosition(runtime.store.endInsert());
  }

  /** Counts a message as stored now, and returns it with its ID. The caller writes its row. */
  StoredMessage createMessage(
      QueueState queue, byte[] key, MessageView view, @Nullable TransferRecord extras) {
    long number = metadata.allocateNumber();
    long nowMs = runtime.loop.getWallClockMs();
    MessageRow attributes = ttls.recordArrival(queue, view.options().getTtlMs());
    if (view.isTimer()) {
      String name = view.options().getTimerName();
      attributes = attributes.toBuilder().setTimerName(name).build();
      timerRows.writeRow(
          TimerRows.createKey(view.routeKey(), UnsafeByteOperations.unsafeWrap(key), name),
          TimerRow.newBuilder().setNumber(number).build());
    }
    QueueRow.Builder counts = keys.getQueues().editCounts(queue);
    if (nowMs < queue.getMinStoredAtMs()) {
      counts.setMinStoredAtMs(nowMs);
    }
    counts.setMessageCount(counts.getMessageCount() + 1);
    counts.setStoredTotal(counts.getStoredTotal() + 1);
    unpublishedStoredCount++;
    loadSampler.recordOperations(view.routeKey(), 1);
    StoredMessage message =
        new StoredMessage(runtime.shardId, number, nowMs, attributes, view.content());
    return extras == null ? message : applyExtras(counts, view.routeKey(), message, extras);
  }

  /**
   * Makes {@code message} the key's last one. The caller provides its row.
   *
   * @param number allocated for this call, so it is above every sequence that the key has had
   */
  void extendKey(KeyEntry entry, long number, StoredMessage message, int rowBytes) {
    recentArrivals.recordArrival(entry, number);
    if (entry.messageCount == 0) {
      entry.headSequence = number;
      entry.headStoredAtMs = message.storedAtMs();
      entry.headTimeExact = true;
      entry.maxMessageBytes = 0;
      entry.hasBodyRows = false;
      entry.hasTimers = false;
    }
    entry.hasBodyRows |= message.attributes().getBodyNumber() != 0;
    entry.hasTimers |= !message.attributes().getTimerName().isEmpty();
    int sizeBytes = rowBytes + message.content().getHeaderCount() * DecodedSize.HEADER_BYTES;
    entry.maxMessageBytes = Math.max(entry.maxMessageBytes, sizeBytes);
    entry.messageCount++;
    entry.queue.recordCountChange(entry, 1);
    keys.markDirty(entry);
  }

  /** Deletes the body row and the timer's row of a message that leaves {@code key} undelivered. */
  void deleteAttachedRows(RowKey key, StoredMessage message) {
    deleteBodyRow(key.routeKey(), message.attributes().getBodyNumber());
    String timerName = message.attributes().getTimerName();
    if (!timerName.isEmpty()) {
      timerRows.deleteIfCurrent(
          TimerRows.createKey(key.routeKey(), key.suffix(), timerName), message.getArrivalNumber());
    }
  }

  /** Records that the key's first message is the timer {@code name}, which is not cancelled. */
  public void confirmHeadTimer(KeyEntry entry, String name) {
    entry.headTimerName = name;
    keys.markDirty(entry);
  }

  /** Leases the key's first messages. */
  public void startLease(KeyEntry entry, Lease lease, List<StoredMessage> messages) {
    checkState(entry.lease == null, "the key already has a live lease");
    checkState(lease.tokenCount <= entry.messageCount, "the run exceeds the key's messages");
    if (entry.hasBodyRows) {
      lease.bodyNumbers = new long[messages.size()];
      Arrays.setAll(lease.bodyNumbers, index -> messages.get(index).attributes().getBodyNumber());
    }
    entry.lease = lease;
    entry.cacheHeadRow(null, runtime.prefetchMemory);
    addLeasedCount(entry, lease.tokenCount);
  }

  /** Moves the deadline of the key's lease. */
  public void setLeaseDeadline(KeyEntry entry, long deadlineMs) {
    requireNonNull(entry.lease).deadlineMs = deadlineMs;
    keys.markDirty(entry);
  }

  /** Sets {@link Lease#getVisibilityChanges} of the key's lease. */
  public void setVisibilityChanges(KeyEntry entry, RequestHistory changes) {
    requireNonNull(entry.lease).visibilityChanges = changes;
    keys.markDirty(entry);
  }

  /** Sets {@link Lease#isAwaitingStart} of the key's lease. */
  public void setAwaitingStart(KeyEntry entry, boolean awaitingStart) {
    requireNonNull(entry.lease).awaitingStart = awaitingStart;
    keys.markDirty(entry);
  }

  /** Sets {@link Lease#isCommitRefused} of the key's lease. */
  public void markCommitRefused(KeyEntry entry) {
    Lease lease = requireNonNull(entry.lease);
    if (!lease.commitRefused) {
      lease.commitRefused = true;
      keys.markDirty(entry);
    }
  }

  /** Acknowledges the first {@code count} leased messages. The lease ends with its last one. */
  public void commitMessages(KeyEntry entry, int count) {
    Lease lease = requireNonNull(entry.lease);
    checkState(count <= lease.getUncommittedCount(), "the commit exceeds its run");
    for (int index = 0; lease.bodyNumbers != null && index < count; index++) {
      deleteBodyRow(entry.routeKey, lease.bodyNumbers[lease.committedCount + index]);
    }
    lease.committedCount += count;
    lease.commitRefused = false;
    if (lease.getUncommittedCount() == 0) {
      entry.lease = null;
    }
    addLeasedCount(entry, -count);
    deleteMessages(entry, count);
    QueueRow.Builder counts = editCounts(entry);
    counts.setCommittedTotal(counts.getCommittedTotal() + count);
    unpublishedCommittedCount += count;
    loadSampler.recordOperations(entry.routeKey, count);
  }

  /** Ends the key's lease and leaves its uncommitted messages at the head of the key. */
  public void endLease(KeyEntry entry) {
    addLeasedCount(entry, -requireNonNull(entry.lease).getUncommittedCount());
    entry.lease = null;
  }

  /** Counts a failed attempt of the first message. */
  public void recordFailure(KeyEntry entry, String error, boolean nacked) {
    entry.failedAttempts = Math.min(entry.failedAttempts + 1, Integer.MAX_VALUE - 1);
    recordError(entry, error, nacked);
    QueueRow.Builder counts = editCounts(entry);
    counts.setFailedAttemptTotal(counts.getFailedAttemptTotal() + 1);
  }

  /** Replaces the last error of a first message that has failed, without counting an attempt. */
  public void recordError(KeyEntry entry, String error, boolean nacked) {
    entry.nacked = nacked;
    entry.failureNumber = metadata.allocateNumber();
    entry.setLastError(error);
    // The key may already be dirty, and it may also get a stuck key row.
    runtime.store.reserveBytes(entry.estimateRowBytes());
    keys.markDirty(entry);
  }

  /** Keeps the key out of delivery for {@code delayMs}. */
  public void startBackoff(KeyEntry entry, long delayMs) {
    entry.retryAtMs = metadata.getClockMs() + delayMs;
    keys.markDirty(entry);
  }

  /** Keeps the key out of delivery until its first message is retried or removed. */
  public void parkKey(KeyEntry entry, boolean awaitingOperator, boolean awaitingMove) {
    entry.awaitingMove = awaitingMove;
    entry.awaitingOperator = awaitingOperator;
    entry.parked = true;
    QueueRow.Builder counts = editCounts(entry);
    counts.setParkedKeyCount(counts.getParkedKeyCount() + 1);
    runtime.metrics.parkedKeys.increment();
    metadata.addParkedKeys(1);
    QueueDescriptor queue = runtime.catalog.findQueue(entry.queue.queueId);
    if (queue != null
        && (awaitingOperator || !runtime.catalog.hasDeadLetterQueue(queue))
        && counts.getParkedKeyCount() <= 1) {
      runtime.store.afterCommit(
          () ->
              LOG.warn(
                  "Queue {} has a parked key: a message will not be attempted again",
                  queue.getName()));
    }
  }

  /** Makes a parked key deliverable, and keeps the failed attempts of its first message. */
  public void unparkKey(KeyEntry entry) {
    QueueRow.Builder counts = editCounts(entry);
    if (entry.parked) {
      counts.setParkedKeyCount(counts.getParkedKeyCount() - 1);
      metadata.addParkedKeys(-1);
    }
    entry.parked = false;
    entry.awaitingOperator = false;
    entry.awaitingMove = false;
  }

  /** Forgets the failed attempts of the first message, and ends its backoff or parking. */
  public void clearFailures(KeyEntry entry) {
    unparkKey(entry);
    entry.failedAttempts = 0;
    entry.nacked = false;
    entry.failureNumber = 0;
    entry.retryAtMs = 0;
    entry.setLastError("");
  }

  /** Removes the first {@code count} messages of a key without a lease, unless they need a read. */
  public void discardMessages(KeyEntry entry, int count) {
    checkState(
        entry.lease == null && !entry.needsReadToDiscard(),
        "the key has a live lease, body rows or timers");
    deleteMessages(entry, count);
  }

  /** Removes {@code messages}, which are the first ones of a key without a lease. */
  public void discardMessages(KeyEntry entry, List<StoredMessage> messages) {
    checkState(entry.lease == null, "the key has a live lease");
    deleteMessages(entry, messages.size());
    RowKey key = entry.getRowKey();
    messages.forEach(message -> deleteAttachedRows(key, message));
  }

  /** Does {@link #discardMessages(KeyEntry, List)} and counts the messages as expired. */
  public void expireMessages(KeyEntry entry, List<StoredMessage> messages) {
    discardMessages(entry, messages);
    QueueRow.Builder counts = editCounts(entry);
    counts.setExpiredTotal(counts.getExpiredTotal() + messages.size());
    runtime.metrics.expiredMessages.increment(messages.size());
  }

  /**
   * Adds the messages that were stored and committed since the last call to the broker's meters.
   */
  public void publishMetrics() {
    if (unpublishedStoredCount > 0) {
      runtime.metrics.storedMessages.increment(unpublishedStoredCount);
      unpublishedStoredCount = 0;
    }
    if (unpublishedCommittedCount > 0) {
      runtime.metrics.committedMessages.increment(unpublishedCommittedCount);
      unpublishedCommittedCount = 0;
    }
  }

  BufferWriter beginMessageRow(KeyEntry entry, long index) {
    BufferWriter writer = entry.beginRow(runtime.store, Tables.MESSAGE);
    writer.writeLong(entry.headSequence + index);
    return writer;
  }

  /**
   * Returns {@code message} with {@code extras}, and records them in its queue's {@code counts}.
   */
  private StoredMessage applyExtras(
      QueueRow.Builder counts, long routeKey, StoredMessage message, TransferRecord extras) {
    MessageRow.Builder attributes = message.attributes().toBuilder();
    if (extras.hasHold()) {
      attributes.setHold(extras.getHold());
    }
    if (extras.hasStagedBody()) {
      attributes.setBodyNumber(extras.getStagedBody().getNumber());
      runtime.store.delete(
          Tables.createKey(Tables.BODY_MARKER, routeKey, attributes.getBodyNumber()));
    }
    int shardId = message.originShardId();
    long number = message.number();
    MessageContent content = message.content();
    if (extras.getMessage().hasOrigin()) {
      MessageOrigin origin = extras.getMessage().getOrigin();
      attributes.setArrivalNumber(number);
      if (origin.getNeedsSequenceNumber()) {
        content = addSequenceNumber(content, origin.getNumber(), number);
      }
      shardId = origin.getShardId();
      number = origin.getNumber();
      if (!origin.getSourceQueue().isEmpty()) {
        attributes
            .setSourceQueue(origin.getSourceQueue())
            .addAllEarlierSourceQueues(origin.getEarlierSourceQueuesList());
        counts.setHasDeadLetters(true);
      }
    }
    return new StoredMessage(shardId, number, message.storedAtMs(), attributes.build(), content);
  }

  private static MessageContent addSequenceNumber(
      MessageContent content, long messageNumber, long sequenceNumber) {
    List<Header> headers = new ArrayList<>(content.copyHeaders());
    headers.add(
        Header.newBuilder()
            .setName(SqsHeaders.SEQUENCE_NUMBER)
            .setValue(SqsHeaders.formatSequenceNumber(messageNumber, sequenceNumber))
            .build());
    return MessageContent.encode(headers, content.getBody().copyToByteString());
  }

  private void deleteBodyRow(long routeKey, long bodyNumber) {
    if (bodyNumber != 0) {
      runtime.store.delete(Tables.createKey(Tables.BODY, routeKey, bodyNumber));
    }
  }

  private void deleteMessages(KeyEntry entry, int count) {
    checkState(count <= entry.messageCount, "the key has fewer than %s messages", count);
    for (int index = 0; index < count; index++) {
      if (index == 0 && entry.getHeadTailPosition() != 0) {
        tails.clearReference(entry);
      } else {
        beginMessageRow(entry, index);
        runtime.store.endDelete();
      }
    }
    entry.headSequence += count;
    entry.headTimeExact = false;
    entry.messageCount -= count;
    if (entry.messageCount == 0) {
      ttls.onKeyEmptied(entry);
    }
    entry.queue.recordCountChange(entry, -count);
    QueueRow.Builder counts = editCounts(entry);
    counts.setMessageCount(counts.getMessageCount() - count);
    if (!entry.headTimerName.isEmpty()) {
      timerRows.writeRow(TimerRows.createKey(entry, entry.headTimerName), null);
      entry.headTimerName = "";
    }
    if (entry.failedAttempts > 0 || entry.retryAtMs != 0) {
      clearFailures(entry);
    }
  }

  private void addLeasedCount(KeyEntry entry, int count) {
    QueueRow.Builder counts = editCounts(entry);
    counts.setLeasedCount(counts.getLeasedCount() + count);
  }

  /** Marks the key and its queue as changed, and returns the queue's counts. */
  private QueueRow.Builder editCounts(KeyEntry entry) {
    keys.markDirty(entry);
    return keys.getQueues().editCounts(entry.queue);
  }
}
