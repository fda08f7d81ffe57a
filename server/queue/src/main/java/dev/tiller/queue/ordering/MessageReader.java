package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.queue.runtime.ValueViews;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowLookup;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a key's messages, including those whose batch has not committed. */
public final class MessageReader {
  private final RowStore store;

  public MessageReader(RowStore store) {
    this.store = store;
  }

  /**
   * Returns views of the key's first {@code count} messages, or an empty list if one needs a read.
   * The views are valid until the task ends or writes to the store.
   */
  public List<StoredMessage> borrowMessages(KeyEntry entry, int count) {
    if (entry.hasBodyRows) {
      return List.of();
    }
    StoredMessage[] messages = new StoredMessage[count];
    for (int index = 0; index < count; index++) {
      SharedBuffer row = findRow(entry, index);
      if (row == null) {
        return List.of();
      }
      messages[index] = StoredMessage.readRow(row);
    }
    recordHeadTime(entry, messages);
    return Arrays.asList(messages);
  }

  /**
   * Passes copies of {@code count} messages, from the key's message with {@code firstIndex}, to
   * {@code callback}, which may run inline. The list is empty if the key's first message was
   * removed during the read. The caller keeps the key in memory.
   */
  public void readMessages(
      KeyEntry entry, long firstIndex, int count, Consumer<List<StoredMessage>> callback) {
    long headSequence = entry.headSequence;
    readRemainingMessages(
        entry,
        firstIndex,
        count,
        messages -> callback.accept(entry.headSequence == headSequence ? messages : List.of()));
  }

  /**
   * Does {@link #readMessages} for a key that is being consumed. The list lacks only its leading
   * messages that were removed before they could be read.
   */
  public void readRemainingMessages(
      KeyEntry entry, long firstIndex, int count, Consumer<List<StoredMessage>> callback) {
    Read read = new Read(entry, count);
    for (int offset = 0; offset < count; offset++) {
      read.readMessage(firstIndex + offset, offset);
    }
    read.operation.start(() -> callback.accept(read.getResult(firstIndex)));
  }

  /** Returns a view of the row of the key's message with {@code index}, if it is in memory. */
  private @Nullable SharedBuffer findRow(KeyEntry entry, long index) {
    if (index == 0 && entry.getHeadTailPosition() != 0) {
      return entry.headRow != null ? entry.headRow : findTailRow(entry);
    }
    SharedBuffer row =
        index == entry.messageCount - 1 ? store.readValue(entry.getLastMessagePosition()) : null;
    if (row != null) {
      return row;
    }
    entry.beginLookup(store, Tables.MESSAGE).writeLong(entry.headSequence + index);
    return store.endLookup() == RowLookup.FOUND ? store.getFoundValue() : null;
  }

  private @Nullable SharedBuffer findTailRow(KeyEntry entry) {
    store
        .beginLookup(Tables.TAIL, entry.getTailPartition().range.start())
        .writeLong(entry.getHeadTailPosition());
    return store.endLookup() == RowLookup.FOUND
        ? new TailRow(entry.getHeadTailPosition(), store.getFoundValue()).getMessageRow()
        : null;
  }

  private static void recordHeadTime(KeyEntry entry, StoredMessage[] firstMessages) {
    if (firstMessages.length > 0) {
      entry.headStoredAtMs = firstMessages[0].storedAtMs();
      entry.headTimeExact = true;
    }
  }

  /** One call of {@link #readRemainingMessages}. */
  private final class Read {
    private final KeyEntry entry;
    private final long headSequence;
    private final StoredMessage[] messages;
    private final DependentTask operation = new DependentTask();

    Read(KeyEntry entry, int count) {
      this.entry = entry;
      headSequence = entry.headSequence;
      messages = new StoredMessage[count];
    }

    void readMessage(long index, int offset) {
      SharedBuffer row = findRow(entry, index);
      if (row != null) {
        completeMessage(SharedBuffer.wrap(row.copyToArray(0, row.getLength())), offset);
      } else if (index == 0 && entry.getHeadTailPosition() != 0) {
        readTailRow(entry.getHeadTailPosition());
      } else {
        readRow(
            Tables.createKey(Tables.MESSAGE, entry.routeKey, entry.wrapKey(), headSequence + index),
            value -> completeMessage(ValueViews.wrapValue(value), offset));
      }
    }

    List<StoredMessage> getResult(long firstIndex) {
      List<StoredMessage> result = Arrays.asList(messages);
      int removedCount = result.lastIndexOf(null) + 1;
      if (removedCount > 0) {
        checkState(
            headSequence + firstIndex + removedCount <= entry.headSequence,
            "a message row of queue %s is missing",
            entry.queue.queueId);
        return result.subList(removedCount, messages.length);
      }
      if (firstIndex == 0 && entry.headSequence == headSequence) {
        recordHeadTime(entry, messages);
      }
      return result;
    }

    private void readTailRow(long position) {
      operation.addDependency();
      store.get(
          TailRow.createRowKey(entry.getTailPartition(), position),
          value -> {
            if (value != null) {
              completeMessage(
                  new TailRow(position, ValueViews.wrapValue(value)).getMessageRow(), 0);
            } else if (entry.headSequence == headSequence && entry.getHeadTailPosition() == 0) {
              // The message has moved to a message row during the read.
              readMessage(0, 0);
            }
            operation.resolveDependency();
          });
    }

    private void completeMessage(SharedBuffer row, int offset) {
      StoredMessage message = StoredMessage.readRow(row);
      long bodyNumber = message.attributes().getBodyNumber();
      if (bodyNumber == 0) {
        messages[offset] = message;
      } else {
        readRow(
            Tables.createKey(Tables.BODY, entry.routeKey, bodyNumber),
            body -> messages[offset] = message.withBody(body));
      }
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
