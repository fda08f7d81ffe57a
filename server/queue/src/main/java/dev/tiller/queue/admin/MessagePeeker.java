package dev.tiller.queue.admin;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Hold;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.PeekedMessage;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.AdminRequestHandler;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Principal;
import java.util.ArrayList;
import java.util.List;

/** Reads messages without leasing them. Like a worker, it sees no part of an incomplete commit. */
public final class MessagePeeker implements ShardComponent {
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

  @Override
  public void registerHandlers(RequestHandlers handlers) {
    handlers.addAdminHandler(
        BodyCase.PEEK_MESSAGES,
        new AdminRequestHandler(
            request ->
                Validation.checkRange(
                    "key size in bytes",
                    request.getPeekMessages().getKey().size(),
                    0,
                    Limits.MAX_KEY_BYTES),
            handlers.requireQueueRight(Principal.Right.READ),
            call -> peekMessages(call, call.request.getPeekMessages())));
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
              .addReply(call.call, holds.requestReleases(pendingHolds), call::respondAfterCommit);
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
