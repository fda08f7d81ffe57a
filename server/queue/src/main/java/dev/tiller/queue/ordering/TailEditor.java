package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.transport.buffer.BufferWriter;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Every change to the rows of a {@link QueueTail}. While a partition has waiting messages, every
 * new message of its route keys joins it, which keeps each key's order.
 */
public final class TailEditor {

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final TailIndex index;
  private final TailPolicy policy;
  private LongConsumer appendListener = routeKey -> {};

  TailEditor(ShardRuntime runtime, ShardMetadata metadata, KeyTable keys, KeyEditor editor) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
    this.editor = editor;
    index = new TailIndex(runtime);
    policy = new TailPolicy(runtime);
  }

  /** Makes {@code listener} receive the route key of each message that joins a tail. */
  public void setAppendListener(LongConsumer listener) {
    appendListener = listener;
  }

  /** Returns whether a due message with {@code routeKey} is certain to join a tail. */
  public boolean hasWaitingMessages(long routeKey) {
    QueueState queue = keys.getQueues().getQueue(RouteKeys.getQueueId(routeKey));
    TailPartition partition = queue.hasTail() ? queue.getTail().findPartition(routeKey) : null;
    return partition != null && partition.getWaitingCount() > 0;
  }

  /**
   * Returns the queue's tail if messages wait in it, or null. Until {@link QueueTail#releasePin},
   * every due message joins that tail even if it has drained, so none needs a read of its key.
   */
  public @Nullable QueueTail tryPinTail(int queueId) {
    QueueState queue = keys.getQueues().getQueue(queueId);
    if (!queue.hasTail() || !queue.getTail().splitKeys.isEmpty()) {
      return null;
    }
    queue.getTail().pinCount++;
    return queue.getTail();
  }

  /**
   * Like {@link #tryPinTail}, but the next due message starts a tail if there is none. Makes {@code
   * operation} wait for the queue's counts.
   */
  public QueueTail pinTail(int queueId, DependentTask operation) {
    QueueTail tail = keys.getQueues().acquireQueue(queueId, operation).getTail();
    tail.pinCount++;
    return tail;
  }

  /**
   * Stores a due message in its queue's tail, and returns false if it must join its key instead.
   *
   * @param extras as for {@link KeyEditor#appendMessage}
   */
  public boolean tryAppendMessage(MessageView view, @Nullable TransferRecord extras) {
    long routeKey = view.routeKey();
    QueueState queue = keys.getQueues().getQueue(RouteKeys.getQueueId(routeKey));
    if (!queue.hasTail() && !queue.isTailPinned() && !policy.shouldStartTail(queue)) {
      return false;
    }
    QueueTail tail = queue.getTail();
    TailPartition partition = tail.findPartition(routeKey);
    if (partition != null
        && partition.getWaitingCount() == 0
        && tail.isClosed(partition)
        && !queue.isTailPinned()) {
      return false;
    }
    if (!queue.hasTail()) {
      policy.onTailStarted(queue);
    }
    if (partition == null) {
      partition = createPartition(queue, routeKey);
    }
    boolean unkeyed = view.key().getLength() == 0;
    byte[] key =
        unkeyed
            ? keys.createSyntheticKey(routeKey)
            : view.key().copyToArray(0, view.key().getLength());
    StoredMessage message = editor.createMessage(queue, key, view, extras);
    if (partition.getWaitingCount() == 0) {
      partition.setHead(message);
    }
    partition.hasAttachedRows |= view.isTimer() || message.attributes().getBodyNumber() != 0;
    tail.waitingCount++;
    if (tail.isClosed(partition)) {
      tail.recordClosedArrival(message, runtime.sizes.pageBytes());
    }
    BufferWriter writer = beginRow(partition, ++partition.lastPosition);
    runtime.store.beginValue();
    TailRow.writeHeader(writer, routeKey, key, unkeyed);
    message.writeRow(writer);
    runtime.store.endInsert();
    index.addKey(partition, routeKey, key);
    policy.onMessageAppended(queue, routeKey);
    runtime.metrics.tailMessages.increment();
    appendListener.accept(routeKey);
    keys.requestReadyKeys(queue);
    return true;
  }

  /**
   * Deletes the waiting messages of {@code partition} up to {@code row}, and returns their number.
   * If {@link TailPartition#needsReadToDiscard}, {@code row} must be the first.
   */
  public long discardMessages(QueueState queue, TailPartition partition, TailRow row) {
    long count = row.position() - partition.cursor;
    StoredMessage message = row.readMessage();
    releasePrefetchedRows(partition);
    QueueRow.Builder counts = advanceCursor(queue, partition, count, message);
    counts.setMessageCount(counts.getMessageCount() - count);
    editor.deleteAttachedRows(row.getOwnerRowKey(), message);
    trimIfFinished(queue, partition);
    queue.calibrateDepth();
    keys.requestReadyKeys(queue);
    return count;
  }

  /**
   * Deletes the remaining rows of a deleted queue that has no messages, and returns false if a
   * reader still needs some.
   */
  public boolean tryDeletePartitions(QueueState queue) {
    for (TailPartition partition : List.copyOf(queue.getPartitions())) {
      partition.clearReferences();
      trimPartition(queue, partition);
    }
    return queue.getPartitions().isEmpty();
  }

  /**
   * Moves the first waiting message of {@code partition} to the end of its key, and returns the
   * bytes that this copied. A message that becomes the key's first stays in its row.
   */
  int admitMessage(TailPartition partition, TailPartition.PrefetchedRow prefetched) {
    KeyEntry entry = prefetched.entry();
    TailRow row = prefetched.row();
    StoredMessage message = prefetched.message();
    checkState(
        row.position() == partition.cursor + 1,
        "position %s does not follow the tail's cursor %s",
        row.position(),
        partition.cursor);
    QueueTail tail = entry.queue.getTail();
    advanceCursor(entry.queue, partition, 1, message);
    tail.lastAdmissionBatch = runtime.store.getOpenBatch();
    entry.unkeyed = row.isUnkeyed();
    int rowBytes = row.getMessageRowBytes();
    int bodyRowBytes = message.attributes().getBodyNumber() == 0 ? 0 : Limits.MAX_BODY_BYTES;
    // A key's sequences never repeat only because each of its messages consumes a number here.
    editor.extendKey(entry, metadata.allocateNumber(), message, rowBytes + bodyRowBytes);
    if (entry.messageCount == 1 && !tail.isClosed(partition)) {
      entry.setHeadTailPosition(row.position());
      partition.addReference(row.position());
      return 0;
    }
    entry.setLastMessagePosition(copyRow(entry, entry.messageCount - 1, row));
    trimIfFinished(entry.queue, partition);
    return rowBytes;
  }

  /** Copies an admitted row if it holds the key's first message, and returns the copied bytes. */
  int replaceReference(KeyEntry entry, TailRow row) {
    if (entry.getHeadTailPosition() != row.position()) {
      return 0;
    }
    copyRow(entry, 0, row);
    clearReference(entry);
    return row.getMessageRowBytes();
  }

  /** Ends the key's reference to the row of its first message, which a later trim deletes. */
  void clearReference(KeyEntry entry) {
    TailPartition partition = entry.getTailPartition();
    partition.removeReference(entry.getHeadTailPosition());
    entry.setHeadTailPosition(0);
    entry.cacheHeadRow(null, runtime.prefetchMemory);
    keys.markDirty(entry);
    trimIfFinished(entry.queue, partition);
  }

  /** Deletes the rows below the first that is needed, and the partition with its last row. */
  void trimPartition(QueueState queue, TailPartition partition) {
    long position = partition.getFirstLivePosition() - 1;
    for (int pinIndex = 0; pinIndex < partition.pinnedPositions.size(); pinIndex++) {
      position = Math.min(position, partition.pinnedPositions.getLong(pinIndex));
    }
    if (position <= partition.trimPosition) {
      return;
    }
    beginRow(partition, position);
    runtime.store.endDelete();
    index.trimIndex(partition, position);
    partition.advanceTrimPosition(position);
    keys.getQueues().editCounts(queue);
    if (position == partition.lastPosition) {
      partition.setIndexCache(null, runtime.prefetchMemory);
      keys.getQueues().removePartition(queue, partition);
    }
  }

  /** Forgets the rows that have been read ahead. */
  void releasePrefetchedRows(TailPartition partition) {
    while (!partition.prefetchedRows.isEmpty()) {
      TailPartition.PrefetchedRow prefetched = partition.prefetchedRows.remove();
      runtime.prefetchMemory.releaseBytes(prefetched.getHeapBytes());
      keys.releaseKey(prefetched.entry());
    }
  }

  private void trimIfFinished(QueueState queue, TailPartition partition) {
    if (partition.isFinished()) {
      trimPartition(queue, partition);
    }
  }

  /** Every message consumes a number, so the positions exceed those of all earlier partitions. */
  private TailPartition createPartition(QueueState queue, long routeKey) {
    KeyRange range = queue.getTail().chooseRange(queue.range, routeKey);
    long trimPosition = metadata.getRow().getNextNumber() * TailIndex.CHUNK_SIZE;
    TailPartition partition =
        new TailPartition(
            queue.queueId, TailPartition.createRow(range).setTrimPosition(trimPosition).build());
    keys.getQueues().addPartition(queue, partition);
    metadata.getRow().setHasTails(true);
    return partition;
  }

  private QueueRow.Builder advanceCursor(
      QueueState queue, TailPartition partition, long count, StoredMessage lastMessage) {
    partition.cursor += count;
    queue.getTail().waitingCount -= count;
    if (!queue.hasTail()) {
      policy.stopCounting(queue.getTail());
    }
    TailPartition.PrefetchedRow next = partition.prefetchedRows.peek();
    partition.setHead(next == null ? lastMessage : next.message());
    partition.headKnown = next != null;
    return keys.getQueues().editCounts(queue);
  }

  /** Returns the log position of the new message row. */
  private long copyRow(KeyEntry entry, long messageIndex, TailRow row) {
    BufferWriter writer = editor.beginMessageRow(entry, messageIndex);
    runtime.store.beginValue();
    writer.writeBytes(row.getMessageRow());
    runtime.metrics.copiedTailMessages.increment();
    return runtime.store.endInsert();
  }

  private BufferWriter beginRow(TailPartition partition, long position) {
    BufferWriter writer = runtime.store.beginRow(Tables.TAIL, partition.range.start());
    writer.writeLong(position);
    return writer;
  }
}
