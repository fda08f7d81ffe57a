package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Reads a key's messages, from memory until their batch commits and from the store after that. */
public final class MessageReader {
  private final RowStore store;

  public MessageReader(RowStore store) {
    this.store = store;
  }

  /**
   * Passes {@code count} messages, from the key's message with {@code firstIndex}, to {@code
   * callback}, which may run inline. The list is empty if the key's first message was removed
   * during the read. The caller keeps the key in memory.
   */
  public void readMessages(
      KeyEntry entry, long firstIndex, int count, Consumer<List<StoredMessage>> callback) {
    long headSequence = entry.headSequence;
    StoredMessage[] messages = new StoredMessage[count];
    Operation operation = new Operation();
    UncommittedWrites writes = entry.uncommittedWrites;
    for (int offset = 0; offset < count; offset++) {
      long index = firstIndex + offset;
      StoredMessage message =
          writes == null ? null : writes.findMessage(entry.messageCount - 1 - index);
      if (message == null) {
        readRow(getRowKey(entry, index), messages, offset, operation);
      } else {
        messages[offset] = message;
      }
    }
    operation.start(
        () -> {
          if (entry.headSequence != headSequence) {
            callback.accept(List.of());
            return;
          }
          for (StoredMessage message : messages) {
            checkState(
                message != null, "a message row of queue %s is missing", entry.queue.queueId);
          }
          if (firstIndex == 0 && count > 0) {
            entry.headStoredAtMs = messages[0].header().getStoredAtMs();
          }
          callback.accept(Arrays.asList(messages));
        });
  }

  /** Returns the row key of the key's message with {@code index}, where 0 is the first. */
  static RowKey getRowKey(KeyEntry entry, long index) {
    RowKey key = entry.rowKey;
    return Tables.createKey(
        Tables.MESSAGE, key.routeKey(), key.suffix(), entry.headSequence + index);
  }

  private void readRow(RowKey key, StoredMessage[] messages, int offset, Operation operation) {
    operation.addDependency();
    store.get(
        key,
        value -> {
          if (value != null) {
            messages[offset] = StoredMessage.parseRow(value);
          }
          operation.resolveDependency();
        });
  }
}
