package dev.tiller.queue.enqueue;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueTail;
import dev.tiller.queue.ordering.TimerRows;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores messages in their keys' order if this shard has the key, and otherwise in the outbox. */
public final class MessageWriter {
  /**
   * A message that joins its key rewrites the key's row, with up to 3 KiB of its last error. The
   * messages of a larger request, which only topics and transfers make, join tails instead.
   */
  private static final int MAX_CHANGED_KEYS = Limits.MAX_MESSAGES_PER_SEND;

  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final Outbox outbox;
  private final DelayedMessages delayedMessages;
  private final List<RecordView> remoteRecords = new ArrayList<>();

  /** Creates a writer. */
  public MessageWriter(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      KeyEditor editor,
      Outbox outbox,
      GrowthLimiter growth) {
    this.runtime = runtime;
    this.growth = growth;
    this.keys = keys;
    this.editor = editor;
    this.outbox = outbox;
    delayedMessages =
        new DelayedMessages(
            runtime, metadata, keys.getQueues(), editor.getTimerRows(), growth, this);
  }

  public DelayedMessages getDelayedMessages() {
    return delayedMessages;
  }

  /** Returns whether the current task can store {@code messages} without {@link #pinKeys}. */
  public boolean canStoreNow(List<MessageView> messages) {
    for (int index = 0; index < messages.size(); index++) {
      if (!canStoreNow(messages.get(index))) {
        return false;
      }
    }
    return !needsTails(messages);
  }

  /** Returns whether the rows of the messages' keys might not fit in memory or in one log entry. */
  private boolean needsTails(List<MessageView> messages) {
    return messages.size() > MAX_CHANGED_KEYS
        && messages.stream().filter(this::isLocal).count() > MAX_CHANGED_KEYS
        && runtime.catalog.hasFeatureLevel(FeatureLevel.V4);
  }

  /** Returns whether the current task can store {@code message} without {@link #pinKeys}. */
  private boolean canStoreNow(MessageView message) {
    // A delayed message does not change its key, whose release could then evict it. The next
    // message
    // of that queue would need a read.
    return !runtime.range.contains(message.routeKey())
        || (message.delayMs() == 0
            && !message.isTimer()
            && (keys.isKeyKnown(message.routeKey(), message.key())
                || editor.getTails().hasWaitingMessages(message.routeKey())));
  }

  /**
   * Makes {@code operation} wait for the messages' keys and timers. Its body must release the
   * result.
   */
  public KeyPins pinKeys(List<MessageView> messages, DependentTask operation) {
    boolean needsTails = needsTails(messages);
    KeyPins pins = new KeyPins(keys);
    for (MessageView message : messages) {
      if (message.isTimer()) {
        RowKey rowKey =
            TimerRows.createKey(
                message.routeKey(),
                message.key().copyToByteString(),
                message.options().getTimerName());
        pins.addTimer(editor.getTimerRows().pinRow(rowKey, operation));
      } else if (needsTails && message.delayMs() == 0 && isLocal(message)) {
        pins.addTail(
            editor.getTails().pinTail(RouteKeys.getQueueId(message.routeKey()), operation));
      } else if (!tryPinTail(pins, message)) {
        pinKey(pins, message.routeKey(), message.key(), operation);
      }
    }
    return pins;
  }

  /** Like {@link #pinKeys}, for {@link #storeCopy} and {@link #storeRecord}. */
  public KeyPins pinKeysOfCopies(List<OutgoingMessage> messages, DependentTask operation) {
    KeyPins pins = new KeyPins(keys);
    for (OutgoingMessage message : messages) {
      pinKey(pins, message.getRouteKey(), SharedBuffer.copyOf(message.getKey()), operation);
    }
    return pins;
  }

  /** Stores a commit's outputs so that none is delivered before each has its position. */
  public void storeOutputs(KeyEntry owner, List<MessageView> outputs) {
    TransferRecord hold = addHold(outputs, null);
    for (int index = 0; index < outputs.size(); index++) {
      MessageView output = outputs.get(index);
      growth.recordMessage(output, hold);
      if (output.isTimer()) {
        delayedMessages.changeTimer(owner, output, hold);
      } else {
        // Whether a remote output needs a hold depends on the transfer that carries it.
        storeMessage(output, isLocal(output) ? hold : null);
      }
    }
    forwardOutputs(owner);
  }

  /**
   * Does the same for the copies of sent messages.
   *
   * @param extras the origin of all copies, or null
   */
  public void storeCopies(RowKey owner, List<MessageView> copies, @Nullable TransferRecord extras) {
    TransferRecord localExtras = addHold(copies, extras);
    for (int index = 0; index < copies.size(); index++) {
      MessageView copy = copies.get(index);
      storeMessage(copy, isLocal(copy) ? localExtras : extras);
    }
    if (!remoteRecords.isEmpty()) {
      addOutboxGroup(owner, true);
    }
  }

  /**
   * Stores a borrowed message. If it may belong to another shard, {@link #forwardMessages} must
   * follow in the same task.
   *
   * @param extras the message's origin and the record's fields other than the message, or null if
   *     there are none
   */
  public void storeMessage(MessageView message, @Nullable TransferRecord extras) {
    if (!isLocal(message)) {
      remoteRecords.add(new RecordView(0, 0, message, extras));
      return;
    }
    if (extras != null && extras.getDelayedNumber() != 0) {
      // Such a record has no delay of its own, so its key may not have been read.
      recordQuotaUse(message.delayMs() > 0 ? Tables.DELAYED_MESSAGE : Tables.MESSAGE, message, 1);
      delayedMessages.addLegacyMessage(
          keys.getQueues().getQueue(RouteKeys.getQueueId(message.routeKey())),
          RecordView.mergeExtras(message, extras).build());
      return;
    }
    if (message.delayMs() == 0 && editor.getTails().tryAppendMessage(message, extras)) {
      recordQuotaUse(Tables.TAIL, message, 1);
      return;
    }
    KeyEntry entry = acquireKey(message.routeKey(), message.key());
    checkState(entry.isLoaded(), "the message's key is neither known nor pinned");
    recordQuotaUse(message.delayMs() > 0 ? Tables.DELAYED_MESSAGE : Tables.MESSAGE, message, 1);
    if (message.delayMs() > 0) {
      delayedMessages.addMessage(entry.queue, RecordView.mergeExtras(message, extras));
    } else {
      editor.appendMessage(entry, message, extras);
    }
    keys.releaseKey(entry);
  }

  /** Does {@link #storeMessage} for a copy of a stored message. */
  public void storeCopy(OutgoingMessage copy) {
    storeRecord(TransferRecord.newBuilder().setMessage(copy).build());
  }

  /** Adds the stored messages for other shards to the outbox, as independent messages. */
  public void forwardMessages(@Nullable RowKey owner) {
    if (!remoteRecords.isEmpty()) {
      addOutboxGroup(owner, false);
    }
  }

  /** Like {@link #forwardMessages}, for messages that are delivered only once all are stored. */
  public void forwardOutputs(KeyEntry owner) {
    if (!remoteRecords.isEmpty()) {
      addOutboxGroup(owner.getRowKey(), true);
    }
  }

  /** Stores a delayed message whose row has been deleted because it is due. */
  void storeDueRecord(TransferRecord record) {
    MessageView message = MessageView.copyOf(record.getMessage());
    recordQuotaUse(Tables.DELAYED_MESSAGE, message, -1);
    growth.recordDueMessage(message);
    storeMessage(message, RecordView.selectExtras(record));
  }

  /** Does {@link #storeMessage} for a record that has not been packed. */
  public void storeRecord(TransferRecord record) {
    storeMessage(MessageView.copyOf(record.getMessage()), RecordView.selectExtras(record));
  }

  /** Returns {@code extras} with the hold that the local ones among {@code messages} need. */
  private @Nullable TransferRecord addHold(
      List<MessageView> messages, @Nullable TransferRecord extras) {
    if (messages.size() <= 1 || messages.stream().allMatch(this::isLocal)) {
      return extras;
    }
    TransferRecord.Builder held = extras == null ? TransferRecord.newBuilder() : extras.toBuilder();
    return held.setHold(outbox.createNextHold()).build();
  }

  private void recordQuotaUse(int table, MessageView message, int sign) {
    growth.recordQuotaUse(
        table,
        message.routeKey(),
        message.key().getLength(),
        message.content().bytes().getLength(),
        sign);
  }

  private void addOutboxGroup(@Nullable RowKey owner, boolean atomic) {
    outbox.addGroup(owner, remoteRecords, atomic);
    remoteRecords.clear();
  }

  private boolean isLocal(MessageView message) {
    return runtime.range.contains(message.routeKey());
  }

  private boolean tryPinTail(KeyPins pins, MessageView message) {
    QueueTail tail =
        message.delayMs() == 0 && isLocal(message)
            ? editor.getTails().tryPinTail(RouteKeys.getQueueId(message.routeKey()))
            : null;
    if (tail != null) {
      pins.addTail(tail);
    }
    return tail != null;
  }

  /** The synthetic key of an unkeyed message stays unused, and only pins its queue. */
  private void pinKey(KeyPins pins, long routeKey, SharedBuffer key, DependentTask operation) {
    if (runtime.range.contains(routeKey)) {
      pins.addKey(acquireKey(routeKey, key), operation);
    }
  }

  private KeyEntry acquireKey(long routeKey, SharedBuffer key) {
    return key.getLength() == 0
        ? keys.acquireSyntheticKey(routeKey)
        : keys.acquireKey(routeKey, key);
  }
}
