package dev.tiller.queue.admin;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Hold;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.PeekedMessage;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TailReader;
import dev.tiller.queue.ordering.TailRow;
import dev.tiller.queue.ordering.TailSearch;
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
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Reads messages without leasing them. Like a worker, it sees no part of an incomplete commit. */
public final class MessagePeeker implements ShardComponent {
  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final HoldTracker holds;
  private final Outbox outbox;
  private final MessageReader reader;
  private final TailReader tailReader;

  /** Creates a peeker. */
  public MessagePeeker(ShardRuntime runtime, KeyTable keys, HoldTracker holds, Outbox outbox) {
    this.runtime = runtime;
    this.keys = keys;
    this.holds = holds;
    this.outbox = outbox;
    reader = new MessageReader(runtime.store);
    tailReader = new TailReader(runtime);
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
      KeyPage.acquirePageWithTail(
          runtime,
          keys,
          call.getCursorKey(Tables.KEY),
          maxCount,
          page -> {
            call.setNextCursor(page.nextKey(), RouteKeys.getQueueEnd(call.getQueueId()));
            new Page(call, page.entries(), maxCount).start();
          });
    } else {
      DependentTask operation = new DependentTask();
      KeyEntry entry = keys.acquireKey(call.getRouteKey(), request.getKey(), operation);
      operation.start(() -> new Page(call, List.of(entry), maxCount).start());
    }
  }

  /**
   * The messages of one key in a page: some that it has been given, and then some in the tail.
   *
   * @param cursor where the key continues after {@code messages}
   * @param complete whether the key has no further messages after those at {@code positions}
   */
  private record KeyPart(
      KeyEntry entry,
      List<StoredMessage> messages,
      TailSearch.KeyMessages tailMessages,
      LongList positions,
      AdminCursor.Builder cursor,
      boolean complete) {}

  /**
   * Reads the messages of one response. The size of a message in the tail is unknown until then.
   */
  private final class Page {
    private final AdminCall call;
    private final List<KeyEntry> entries;
    private final TailSearch search;
    private final ArrayDeque<KeyPart> parts = new ArrayDeque<>();
    private final List<Hold> pendingHolds = new ArrayList<>();
    private final DependentTask bodyReads = new DependentTask();
    private int remainingCount;
    private long remainingBytes = runtime.sizes.pageBytes();
    private long tailBytes;

    Page(AdminCall call, List<KeyEntry> entries, int maxCount) {
      this.call = call;
      this.entries = entries;
      remainingCount = maxCount;
      search = new TailSearch(runtime, maxCount);
    }

    void start() {
      List<TailSearch.KeyMessages> tailMessages =
          entries.stream()
              .map(entry -> search.addKey(entry, getCursor(entry).getTailPosition()))
              .toList();
      search.start(
          () -> {
            DependentTask reads = new DependentTask();
            for (int index = 0; index < entries.size(); index++) {
              parts.add(readKey(entries.get(index), tailMessages.get(index), reads));
              if (!parts.getLast().complete) {
                break;
              }
            }
            reads.start(this::addParts);
          });
    }

    private AdminCursor.Builder getCursor(KeyEntry entry) {
      AdminCursor.Builder cursor =
          AdminCursor.newBuilder().setRouteKey(entry.routeKey).setSuffix(entry.wrapKey());
      if (entry.getRowKey().equals(call.getCursorKey(Tables.KEY))) {
        cursor
            .setSequence(call.cursor.getSequence())
            .setTailPosition(call.cursor.getTailPosition())
            .setMinArrivalNumber(call.cursor.getMinArrivalNumber());
      }
      return cursor;
    }

    /** The part's messages are filled before {@code reads} runs. */
    private KeyPart readKey(
        KeyEntry entry, TailSearch.KeyMessages tailMessages, DependentTask reads) {
      AdminCursor.Builder cursor = getCursor(entry);
      long cursorIndex = cursor.getSequence() - entry.getHeadSequence();
      long firstIndex = Longs.constrainToRange(cursorIndex, 0, entry.getMessageCount());
      long fittingCount =
          remainingBytes <= 0 ? 0 : 1 + remainingBytes / (1L + entry.getMaxMessageBytes());
      long availableCount = entry.getMessageCount() - firstIndex;
      int count = (int) Longs.min(availableCount, remainingCount, fittingCount);
      List<StoredMessage> messages = new ArrayList<>();
      reads.addDependency();
      reader.readRemainingMessages(
          entry,
          firstIndex,
          count,
          result -> {
            messages.addAll(result);
            reads.resolveDependency();
          });
      remainingCount -= count;
      remainingBytes -= (long) count * entry.getMaxMessageBytes();
      cursor.setSequence(entry.getHeadSequence() + firstIndex + count);
      LongList positions = tailMessages.listPositions();
      int tailCount = count < availableCount ? 0 : Math.min(positions.size(), remainingCount);
      remainingCount -= tailCount;
      boolean complete =
          count == availableCount && tailCount == positions.size() && !tailMessages.isTruncated();
      return new KeyPart(
          entry, messages, tailMessages, positions.subList(0, tailCount), cursor, complete);
    }

    private void addParts() {
      while (!parts.isEmpty()) {
        KeyPart part = parts.remove();
        ByteString key = part.entry.isUnkeyed() ? ByteString.EMPTY : part.entry.wrapKey();
        for (StoredMessage message : part.messages) {
          // An earlier page may have returned the message while it was in the tail.
          if (message.getArrivalNumber() >= part.cursor.getMinArrivalNumber()) {
            describeMessage(call.response.addMessagesBuilder().setKey(key), message);
          }
        }
        if (!part.positions.isEmpty()) {
          part.tailMessages.readRows(
              part.positions, row -> addTailRow(part, row), () -> finishTailRows(part));
          return;
        }
        if (!part.complete) {
          call.response.setNextCursor(part.cursor);
        }
      }
      bodyReads.start(this::respond);
    }

    /** Returns whether the page has room for another row. */
    private boolean addTailRow(KeyPart part, TailRow row) {
      part.cursor.setTailPosition(row.position() + 1);
      // Another key can have the same fingerprint.
      if (row.getOwnerRowKey().equals(part.entry.getRowKey())) {
        part.cursor.setMinArrivalNumber(row.readMessage().getArrivalNumber() + 1);
        ByteString key = row.isUnkeyed() ? ByteString.EMPTY : part.entry.wrapKey();
        PeekedMessage.Builder result = call.response.addMessagesBuilder().setKey(key);
        bodyReads.addDependency();
        tailReader.readMessage(
            row,
            message -> {
              describeMessage(result, message);
              bodyReads.resolveDependency();
            });
        tailBytes += row.estimateDecodedBytes();
      }
      return tailBytes < remainingBytes;
    }

    private void finishTailRows(KeyPart part) {
      long lastPosition = part.positions.getLong(part.positions.size() - 1);
      boolean keyComplete = part.complete && part.cursor.getTailPosition() > lastPosition;
      if (!keyComplete || (tailBytes >= remainingBytes && !parts.isEmpty())) {
        call.response.setNextCursor(part.cursor);
        parts.clear();
      }
      addParts();
    }

    private void describeMessage(PeekedMessage.Builder result, StoredMessage message) {
      if (holds.isHeld(message.attributes())) {
        pendingHolds.add(message.attributes().getHold());
      }
      result.setMessage(message.toDeliveredMessage());
    }

    private void respond() {
      search.close();
      entries.forEach(keys::releaseKey);
      outbox
          .getWaitingReplies()
          .addReply(call.call, holds.requestReleases(pendingHolds), call::respondAfterCommit);
    }
  }
}
