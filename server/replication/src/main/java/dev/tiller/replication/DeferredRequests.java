package dev.tiller.replication;

import dev.tiller.raft.Entry;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The append requests that one deferred voter has not been sent. They wait to be compacted, and
 * then to be sent together. Raft counts them as in flight with their original sizes, so both waits
 * are limited to parts of its window. Owned by the shard's loop.
 */
final class DeferredRequests {
  private final long maxWaitingBytes;
  private final long maxCompactedBytes;
  private final UnaryOperator<Entry> compactor;
  private final Consumer<RaftMessage> sender;
  private final ArrayDeque<RaftMessage> waitingMessages = new ArrayDeque<>();
  private final List<RaftMessage> compactedMessages = new ArrayList<>();
  private long waitingBytes;
  private long compactedBytes;

  /** Waiting cannot shrink the entries up to this index. */
  private long releasedIndex;

  /** {@code compactor} returns an entry whose payload this queue must release. */
  DeferredRequests(
      long maxInflightBytes, UnaryOperator<Entry> compactor, Consumer<RaftMessage> sender) {
    this.compactor = compactor;
    this.sender = sender;
    maxWaitingBytes = maxInflightBytes / 4 * 3;
    maxCompactedBytes = maxInflightBytes / 8;
  }

  void addRequest(RaftMessage message) {
    message.retainPayloads();
    waitingMessages.add(message);
    waitingBytes += getRequest(message).getSizeBytes();
    while (waitingBytes > maxWaitingBytes) {
      compactOldestRequest();
    }
    compactRequests(releasedIndex);
  }

  /** Compacts the oldest requests, as far as they have no entry after {@code lastIndex}. */
  void compactRequests(long lastIndex) {
    releasedIndex = lastIndex;
    while (!waitingMessages.isEmpty()) {
      AppendRequest request = getRequest(waitingMessages.getFirst());
      if (request.previousIndex() + request.entries().size() > lastIndex) {
        return;
      }
      compactOldestRequest();
    }
  }

  /** Sends the compacted requests, and a heartbeat in place of those that wait behind entries. */
  void onTick() {
    sendCompactedRequests();
    RaftMessage next = waitingMessages.peekFirst();
    if (next != null) {
      sender.accept(next.withBody(getRequest(next).withEntries(List.of())));
    }
  }

  /** Returns the index before the first request that waits, or else {@code lastIndex}. */
  long getSentIndex(long lastIndex) {
    RaftMessage next = waitingMessages.peekFirst();
    return next == null ? lastIndex : getRequest(next).previousIndex();
  }

  void sendAllRequests() {
    compactRequests(Long.MAX_VALUE);
    sendCompactedRequests();
  }

  void discardRequests() {
    waitingMessages.forEach(RaftMessage::releasePayloads);
    waitingMessages.clear();
    compactedMessages.forEach(RaftMessage::releasePayloads);
    compactedMessages.clear();
  }

  private void compactOldestRequest() {
    RaftMessage message = waitingMessages.removeFirst();
    AppendRequest request = getRequest(message);
    List<Entry> entries = new ArrayList<>(request.entries());
    entries.replaceAll(compactor);
    compactedMessages.add(message.withBody(request.withEntries(entries)));
    message.releasePayloads();
    int sizeBytes = request.getSizeBytes();
    waitingBytes -= sizeBytes;
    compactedBytes += sizeBytes;
    if (compactedBytes > maxCompactedBytes) {
      sendCompactedRequests();
    }
  }

  private void sendCompactedRequests() {
    for (RaftMessage message : compactedMessages) {
      sender.accept(message);
      message.releasePayloads();
    }
    compactedMessages.clear();
    compactedBytes = 0;
  }

  private static AppendRequest getRequest(RaftMessage message) {
    return (AppendRequest) message.body();
  }
}
