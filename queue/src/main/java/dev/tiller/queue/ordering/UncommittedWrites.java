package dev.tiller.queue.ordering;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages and state of one key that were written but that the store cannot yet read. */
final class UncommittedWrites {
  private record Write(long batch, StoredMessage message) {}

  private final List<Write> messages = new ArrayList<>(0);

  /** The newest batch that changes the key. */
  long lastBatch;

  boolean stateWritten;
  @Nullable ByteString state;

  void addMessage(StoredMessage message) {
    messages.add(new Write(lastBatch, message));
  }

  /** Returns the message with {@code successorCount} messages after it, if it is uncommitted. */
  @Nullable StoredMessage findMessage(long successorCount) {
    return successorCount < messages.size()
        ? messages.get(messages.size() - 1 - (int) successorCount).message()
        : null;
  }

  void dropMessages(long committedBatch) {
    int count = 0;
    while (count < messages.size() && messages.get(count).batch() <= committedBatch) {
      count++;
    }
    messages.subList(0, count).clear();
  }
}
