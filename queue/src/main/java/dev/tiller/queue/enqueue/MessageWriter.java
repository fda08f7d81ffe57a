package dev.tiller.queue.enqueue;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.protocol.wire.Hold;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.StagedBody;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores messages in their keys' order if this shard has the key, and otherwise in the outbox. */
public final class MessageWriter {
  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final Outbox outbox;
  private final DelayedMessages delayedMessages;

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
    delayedMessages = new DelayedMessages(runtime, metadata, keys.getQueues(), this);
  }

  /** Starts to store delayed messages as they become due, and to convert rows of data format 1. */
  public void startBackgroundTasks(LegacyDelayBarrier barrier) {
    delayedMessages.resumeQueues();
    new LegacyDelayMigration(runtime, this, outbox)
        .startMigration(barrier::onLocalMigrationFinished);
    new LegacyBodyCleaner(runtime).startCleaning();
  }

  public DelayedMessages getDelayedMessages() {
    return delayedMessages;
  }

  /** Makes {@code operation} wait for the messages' keys. Its body must close the batch. */
  public Batch prepareBatch(List<OutgoingMessage> messages, Operation operation) {
    Batch batch = new Batch(messages);
    for (int index = 0; index < messages.size(); index++) {
      OutgoingMessage message = messages.get(index);
      long routeKey = message.getRouteKey();
      if (!runtime.range.contains(routeKey)) {
        batch.hasRemoteMessages = true;
      } else if (message.getKey().isEmpty()) {
        batch.entries[index] = keys.acquireSyntheticKey(routeKey, operation);
      } else {
        batch.entries[index] = keys.acquireKey(routeKey, message.getKey(), operation);
      }
    }
    return batch;
  }

  /** Messages whose keys are acquired. Any of them may be stored, in order, in one task. */
  public final class Batch {
    private final List<OutgoingMessage> messages;
    private final @Nullable KeyEntry[] entries;
    private final List<TransferRecord.Builder> remoteRecords = new ArrayList<>(0);
    private boolean hasRemoteMessages;

    private Batch(List<OutgoingMessage> messages) {
      this.messages = messages;
      entries = new KeyEntry[messages.size()];
    }

    /** Stores all messages so that none is delivered before each has its position. */
    public void storeOutputs(RowKey owner) {
      Hold hold = hasRemoteMessages && entries.length > 1 ? outbox.createNextHold() : null;
      for (int index = 0; index < entries.length; index++) {
        recordGrowth(index);
        // Whether a remote output needs a hold depends on the transfer that carries it.
        storeMessage(
            entries[index], messages.get(index), entries[index] == null ? null : hold, null);
      }
      forwardRemoteMessages(owner, true);
    }

    /** Stores one message of a send. {@link #forwardMessages} must follow. */
    public void storeMessage(int index) {
      storeMessage(entries[index], messages.get(index), null, null);
    }

    private void storeMessage(
        @Nullable KeyEntry entry,
        OutgoingMessage message,
        @Nullable Hold hold,
        @Nullable StagedBody stagedBody) {
      if (entry == null) {
        remoteRecords.add(createRecord(message, hold));
      } else if (message.getDelayMs() > 0) {
        delayedMessages.addMessage(entry.queue, createRecord(message, hold).build());
      } else {
        editor.appendMessage(entry, message, hold, stagedBody);
      }
    }

    /** Adds the stored messages for other shards to the outbox, as independent messages. */
    public void forwardMessages(@Nullable RowKey owner) {
      forwardRemoteMessages(owner, false);
    }

    /** Releases the keys. */
    public void close() {
      checkState(remoteRecords.isEmpty(), "stored messages were not forwarded");
      for (KeyEntry entry : entries) {
        if (entry != null) {
          keys.releaseKey(entry);
        }
      }
    }

    /** Counts a message that is new to this shard against its queue's disk allowance. */
    void recordGrowth(int index) {
      KeyEntry entry = entries[index];
      if (entry != null) {
        growth.recordMessage(entry, messages.get(index));
      }
    }

    /** Stores a record whose message has the same key as the message with {@code index}. */
    void storeRecord(int index, TransferRecord record) {
      KeyEntry entry = entries[index];
      if (entry == null) {
        remoteRecords.add(record.toBuilder());
      } else if (record.getDelayedNumber() != 0) {
        delayedMessages.addLegacyMessage(entry.queue, record);
      } else {
        storeMessage(
            entry,
            record.getMessage(),
            record.hasHold() ? record.getHold() : null,
            record.hasStagedBody() ? record.getStagedBody() : null);
      }
    }

    private void forwardRemoteMessages(@Nullable RowKey owner, boolean atomic) {
      if (!remoteRecords.isEmpty()) {
        outbox.addGroup(owner, remoteRecords, atomic);
        remoteRecords.clear();
      }
    }
  }

  private static TransferRecord.Builder createRecord(OutgoingMessage message, @Nullable Hold hold) {
    TransferRecord.Builder record = TransferRecord.newBuilder().setMessage(message);
    return hold == null ? record : record.setHold(hold);
  }
}
