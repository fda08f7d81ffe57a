package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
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
    Read read = new Read(entry, count);
    UncommittedWrites writes = entry.uncommittedWrites;
    for (int offset = 0; offset < count; offset++) {
      long index = firstIndex + offset;
      StoredMessage message =
          writes == null ? null : writes.findMessage(entry.messageCount - 1 - index);
      if (message == null) {
        read.readMessageRow(getRowKey(entry, index), offset);
      } else {
        read.completeMessage(message, offset);
      }
    }
    read.operation.start(() -> callback.accept(read.getResult(firstIndex)));
  }

  /** Returns the row key of the key's message with {@code index}, where 0 is the first. */
  static RowKey getRowKey(KeyEntry entry, long index) {
    RowKey key = entry.getRowKey();
    return Tables.createKey(
        Tables.MESSAGE, key.routeKey(), key.suffix(), entry.headSequence + index);
  }

  /** One call of {@link #readMessages}. */
  private final class Read {
    private final KeyEntry entry;
    private final long headSequence;
    private final StoredMessage[] messages;
    private final Operation operation = new Operation();

    Read(KeyEntry entry, int count) {
      this.entry = entry;
      headSequence = entry.headSequence;
      messages = new StoredMessage[count];
    }

    void readMessageRow(RowKey key, int offset) {
      readRow(key, value -> completeMessage(StoredMessage.parseRow(value), offset));
    }

    void completeMessage(StoredMessage message, int offset) {
      long bodyNumber = message.header().getBodyNumber();
      if (bodyNumber == 0) {
        messages[offset] = message;
      } else {
        readRow(
            Tables.createKey(Tables.BODY, entry.routeKey, bodyNumber),
            body -> messages[offset] = new StoredMessage(message.header(), body));
      }
    }

    List<StoredMessage> getResult(long firstIndex) {
      if (entry.headSequence != headSequence) {
        return List.of();
      }
      for (StoredMessage message : messages) {
        checkState(message != null, "a message row of queue %s is missing", entry.queue.queueId);
      }
      if (firstIndex == 0 && messages.length > 0) {
        entry.headStoredAtMs = messages[0].header().getStoredAtMs();
        entry.headTimeExact = true;
      }
      return Arrays.asList(messages);
    }

    private void readRow(RowKey key, Consumer<ByteString> valueHandler) {
      operation.addDependency();
      store.get(
          key,
          value -> {
            if (value != null) {
              valueHandler.accept(value);
            }
            operation.resolveDependency();
          });
    }
  }
}
