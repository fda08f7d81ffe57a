package dev.tiller.queue.admin;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Hold;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.PeekedMessage;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import java.util.ArrayList;
import java.util.List;

/** Reads messages without leasing them. Like a worker, it sees no part of an incomplete commit. */
public final class MessagePeeker {
  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final HoldTracker holds;
  private final Outbox outbox;
  private final MessageReader reader;

  /** Creates a peeker. */
  public MessagePeeker(ShardRuntime runtime, KeyTable keys, HoldTracker holds, Outbox outbox) {
    this.runtime = runtime;
    this.keys = keys;
    this.holds = holds;
    this.outbox = outbox;
    reader = new MessageReader(runtime.store);
  }

  void peekMessages(AdminCall call, PeekMessages request) {
    outbox
        .getPrepares()
        .answerWhenQueueDecided(call.getQueueId(), call.call, () -> readPage(call, request));
  }

  private void readPage(AdminCall call, PeekMessages request) {
    int maxCount = call.getPageCount(request.getMaxCount());
    if (request.getKey().isEmpty()) {
      KeyPage.acquirePage(
          runtime,
          keys,
          call.getCursorKey(Tables.KEY),
          maxCount,
          page -> {
            call.setNextCursor(page.nextKey(), RouteKeys.getQueueEnd(call.getQueueId()));
            readKeys(call, page.entries(), maxCount);
          });
    } else {
      DependentTask operation = new DependentTask();
      KeyEntry entry = keys.acquireKey(call.getRouteKey(), request.getKey(), operation);
      operation.start(() -> readKeys(call, List.of(entry), maxCount));
    }
  }

  private void readKeys(AdminCall call, List<KeyEntry> entries, int maxCount) {
    DependentTask operation = new DependentTask();
    List<List<PeekedMessage>> results = new ArrayList<>();
    List<Hold> pendingHolds = new ArrayList<>();
    int remainingCount = maxCount;
    long remainingBytes = runtime.sizes.pageBytes();
    for (KeyEntry entry : entries) {
      boolean isCursorKey = entry.getRowKey().equals(call.getCursorKey(Tables.KEY));
      long cursorIndex = isCursorKey ? call.cursor.getSequence() - entry.getHeadSequence() : 0;
      long firstIndex = Longs.constrainToRange(cursorIndex, 0, entry.getMessageCount());
      long fittingCount =
          remainingBytes <= 0 ? 0 : 1 + remainingBytes / (1L + entry.getMaxMessageBytes());
      long availableCount = entry.getMessageCount() - firstIndex;
      int count = (int) Longs.min(availableCount, remainingCount, fittingCount);
      results.add(readMessages(entry, firstIndex, count, pendingHolds, operation));
      remainingCount -= count;
      remainingBytes -= (long) count * entry.getMaxMessageBytes();
      if (count < availableCount) {
        call.setNextCursor(entry.getRowKey(), 0);
        call.response
            .getNextCursorBuilder()
            .setSequence(entry.getHeadSequence() + firstIndex + count);
        break;
      }
    }
    operation.start(
        () -> {
          results.forEach(call.response::addAllMessages);
          entries.forEach(keys::releaseKey);
          outbox
              .getWaitingReplies()
              .addReply(call.call, holds.requestReleases(pendingHolds), call::respond);
        });
  }

  /** Returns a list that is filled, like {@code pendingHolds}, before {@code operation} runs. */
  private List<PeekedMessage> readMessages(
      KeyEntry entry,
      long firstIndex,
      int count,
      List<Hold> pendingHolds,
      DependentTask operation) {
    List<PeekedMessage> result = new ArrayList<>();
    ByteString key = entry.isUnkeyed() ? ByteString.EMPTY : entry.wrapKey();
    operation.addDependency();
    reader.readRemainingMessages(
        entry,
        firstIndex,
        count,
        messages -> {
          for (StoredMessage message : messages) {
            if (holds.isHeld(message.attributes())) {
              pendingHolds.add(message.attributes().getHold());
            }
            result.add(
                PeekedMessage.newBuilder()
                    .setKey(key)
                    .setMessage(message.toDeliveredMessage())
                    .build());
          }
          operation.resolveDependency();
        });
    return result;
  }
}
