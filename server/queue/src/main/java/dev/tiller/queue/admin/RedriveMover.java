package dev.tiller.queue.admin;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hold;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.RedriveProgress;
import dev.tiller.queue.enqueue.DeadLetterMessages;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.enqueue.KeyPins;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.expiry.StaleMessages;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TailAdmitter;
import dev.tiller.queue.ordering.TailPageRequest;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves one page of a dead-letter queue's messages to their destinations, in one batch. */
public final class RedriveMover {
  /** The size of a step that only admits messages of a tail. */
  private static final int ADMISSION_PAGES = 16;

  /** The first messages of one key, and the copies of those that may be moved. */
  private static final class KeyMove {
    final KeyEntry entry;
    final long headSequence;
    final List<OutgoingMessage> copies = new ArrayList<>();
    List<StoredMessage> messages = List.of();

    /** The message after the last copy precedes the cutoff, but cannot be moved. */
    boolean blocked;

    /** The message after the last copy has expired, so the next page must return to this key. */
    boolean repeated;

    /** Non-null if the first message had expired. */
    StaleMessages.@Nullable Head expiredHead;

    KeyMove(KeyEntry entry) {
      this.entry = entry;
      headSequence = entry.getHeadSequence();
    }
  }

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final TailAdmitter tailAdmitter;
  private final MessageWriter writer;
  private final Outbox outbox;
  private final HoldTracker holds;
  private final GrowthLimiter growth;
  private final StaleMessages staleMessages;
  private final MessageReader reader;

  /** Creates a mover. */
  public RedriveMover(
      ShardRuntime runtime,
      KeyTable keys,
      KeyEditor editor,
      TailAdmitter tailAdmitter,
      MessageWriter writer,
      Outbox outbox,
      HoldTracker holds,
      GrowthLimiter growth,
      StaleMessages staleMessages) {
    this.runtime = runtime;
    this.keys = keys;
    this.editor = editor;
    this.tailAdmitter = tailAdmitter;
    this.writer = writer;
    this.outbox = outbox;
    this.holds = holds;
    this.growth = growth;
    this.staleMessages = staleMessages;
    reader = new MessageReader(runtime.store);
  }

  /**
   * Moves the page at the call's cursor and counts it in the call's response. In the same task,
   * {@code callback} receives the start of the next page, or null at the end of the shard's part.
   * The cursor stays while the pages come from the queue's tail.
   *
   * @param onRefused runs instead, with nothing moved, if the call lacks the memory to wait for a
   *     hold
   */
  void movePage(
      AdminCall call,
      RedriveMessages request,
      Consumer<@Nullable RowKey> callback,
      Runnable onRefused) {
    int maxCount = call.getPageCount(request.getMaxCount());
    RowKey cursorKey = call.getCursorKey(Tables.KEY);
    // Without redrive_end_key, a message that is moved ahead of the cursor could be moved twice.
    boolean movesTail = call.cursor.getRedriveEndKey() != 0;
    Consumer<List<KeyEntry>> onAdmitted =
        entries -> {
          if (entries.isEmpty()) {
            KeyPage.acquirePage(
                runtime,
                keys,
                cursorKey,
                maxCount,
                page ->
                    new PageMove(
                            call,
                            request.getTargetQueueId(),
                            page,
                            /* fromTail= */ false,
                            callback,
                            onRefused)
                        .readKeys(maxCount));
          } else if (movesTail) {
            KeyPage page = new KeyPage(entries, cursorKey);
            new PageMove(
                    call,
                    request.getTargetQueueId(),
                    page,
                    /* fromTail= */ true,
                    callback,
                    onRefused)
                .readKeys(maxCount);
          } else {
            entries.forEach(keys::releaseKey);
            callback.accept(cursorKey);
          }
        };
    tailAdmitter.admitPage(
        call.getQueueId(),
        new TailPageRequest(
            call.cursor.getRedriveCutoff(),
            0,
            movesTail ? maxCount : ADMISSION_PAGES * runtime.sizes.pageRows(),
            (entry, message) -> true,
            onAdmitted));
  }

  private static int computeReadCount(
      KeyEntry entry, int firstIndex, long maxCount, long maxBytes) {
    return (int)
        Longs.min(
            entry.getMessageCount() - firstIndex,
            maxCount,
            1 + maxBytes / (1L + entry.getMaxMessageBytes()));
  }

  private static long measureMessage(StoredMessage message) {
    return (long) message.content().getHeaderCount() * DecodedSize.HEADER_BYTES
        + message.content().bytes().getLength()
        + message.attributes().getSerializedSize();
  }

  /** One call of {@link #movePage}. */
  private final class PageMove {
    private final AdminCall call;
    private final int targetQueueId;
    private final KeyPage page;

    /**
     * The page has the keys of a tail's next messages. Later pages of key rows visit them again.
     */
    private final boolean fromTail;

    private final Consumer<@Nullable RowKey> callback;
    private final Runnable onRefused;
    private final RedriveProgress.Builder progress;
    private final List<KeyMove> moves = new ArrayList<>();

    PageMove(
        AdminCall call,
        int targetQueueId,
        KeyPage page,
        boolean fromTail,
        Consumer<@Nullable RowKey> callback,
        Runnable onRefused) {
      this.call = call;
      this.targetQueueId = targetQueueId;
      this.page = page;
      this.fromTail = fromTail;
      this.callback = callback;
      this.onRefused = onRefused;
      progress = call.response.getRedriveProgressBuilder();
    }

    void readKeys(int maxCount) {
      DependentTask reads = new DependentTask();
      long remainingCount = maxCount;
      long remainingBytes = runtime.sizes.pageBytes();
      for (KeyEntry entry : page.entries()) {
        if (remainingCount == 0 || remainingBytes <= 0) {
          break;
        }
        long messageBytes = 1L + entry.getMaxMessageBytes();
        int count = computeReadCount(entry, 0, remainingCount, remainingBytes);
        remainingCount -= count;
        remainingBytes -= count * messageBytes;
        KeyMove move = new KeyMove(entry);
        moves.add(move);
        reads.addDependency();
        reader.readMessages(
            entry,
            0,
            count,
            messages -> {
              move.messages = messages;
              reads.resolveDependency();
            });
      }
      reads.start(() -> extendLastMove(maxCount));
    }

    /** Reads on while the page is under half full, since a key's size bound can be far too high. */
    private void extendLastMove(int maxCount) {
      List<StoredMessage> messages =
          moves.stream().flatMap(move -> move.messages.stream()).toList();
      long remainingBytes =
          runtime.sizes.pageBytes()
              - messages.stream().mapToLong(RedriveMover::measureMessage).sum();
      KeyMove move = moves.isEmpty() ? null : moves.get(moves.size() - 1);
      if (move == null
          || messages.size() >= maxCount
          || remainingBytes < runtime.sizes.pageBytes() / 2
          || move.entry.getHeadSequence() != move.headSequence
          || move.messages.isEmpty()
          || move.messages.size() == move.entry.getMessageCount()) {
        awaitHolds();
        return;
      }
      int firstIndex = move.messages.size();
      reader.readMessages(
          move.entry,
          firstIndex,
          computeReadCount(move.entry, firstIndex, maxCount - messages.size(), remainingBytes),
          nextMessages -> {
            move.messages = Stream.concat(move.messages.stream(), nextMessages.stream()).toList();
            runtime.scheduleTask(0, () -> extendLastMove(maxCount));
          });
    }

    /** A shard learns that a commit is complete only by asking its source. */
    private void awaitHolds() {
      List<Hold> pendingHolds =
          moves.stream()
              .flatMap(move -> move.messages.stream())
              .filter(message -> message.getArrivalNumber() < call.cursor.getRedriveCutoff())
              .map(StoredMessage::attributes)
              .filter(holds::isHeld)
              .map(MessageRow::getHold)
              .toList();
      outbox
          .getWaitingReplies()
          .runWhenFinishedOrOverdue(
              call.call,
              holds.requestReleases(pendingHolds),
              this::removeExpiredHeads,
              () -> {
                page.entries().forEach(keys::releaseKey);
                onRefused.run();
              });
    }

    private void removeExpiredHeads() {
      List<StaleMessages.Head> heads = new ArrayList<>();
      for (KeyMove move : moves) {
        if (!move.messages.isEmpty()
            && editor.getTtls().isExpired(move.entry, move.messages.get(0).attributes())) {
          move.expiredHead = new StaleMessages.Head(move.entry, move.messages.size());
          heads.add(move.expiredHead);
        }
      }
      if (heads.isEmpty()) {
        refreshCatalogIfNeeded();
      } else {
        staleMessages.resolveHeads(heads, this::awaitDeadLetters);
      }
    }

    /** The next page would skip a key whose dead letters are still in the outbox. */
    private void awaitDeadLetters() {
      DependentTask transfers = new DependentTask();
      for (KeyMove move : moves) {
        if (move.expiredHead != null) {
          transfers.addDependency();
          outbox.runWhenStoredOrOverdue(move.entry.getRowKey(), transfers::resolveDependency);
        }
      }
      transfers.start(this::refreshCatalogIfNeeded);
    }

    /** A source that the catalog lacks may have been created a moment ago. */
    private void refreshCatalogIfNeeded() {
      Stream<String> sourceNames =
          moves.stream()
              .flatMap(move -> move.messages.stream())
              .map(message -> message.attributes().getSourceQueue());
      if (targetQueueId != 0
          || sourceNames.allMatch(
              name -> name.isEmpty() || runtime.catalog.findQueueByName(name) != null)) {
        acquireDestinations(null);
        return;
      }
      runtime.catalog.refreshQueues(
          failure ->
              runtime.loop.execute(
                  () -> runtime.scheduleTask(0, () -> acquireDestinations(failure))));
    }

    private void acquireDestinations(@Nullable Failure refreshFailure) {
      if (refreshFailure != null) {
        progress.setRefusal(refreshFailure);
      }
      moves.forEach(this::createCopies);
      DependentTask operation = new DependentTask(runtime.batchGate);
      KeyPins pins =
          writer.pinKeysOfCopies(
              moves.stream().flatMap(move -> move.copies.stream()).toList(), operation);
      operation.start(() -> moveMessages(pins));
    }

    private void createCopies(KeyMove move) {
      for (StoredMessage message : move.messages) {
        if (message.getArrivalNumber() >= call.cursor.getRedriveCutoff()) {
          return;
        }
        if (move.expiredHead != null
            && move.expiredHead.getOutcome() == StaleMessages.Outcome.BLOCKED) {
          recordRefusal(
              message, FailureCode.UNAVAILABLE, "it has expired, and cannot be removed yet");
          move.blocked = true;
          return;
        }
        if (move.expiredHead != null
            || editor.getTtls().isExpired(move.entry, message.attributes())) {
          move.repeated = true;
          return;
        }
        OptionalInt queueId =
            holds.isHeld(message.attributes())
                ? recordRefusal(
                    message,
                    FailureCode.UNAVAILABLE,
                    "the commit that sent it waits for another shard")
                : findDestination(move, message);
        if (queueId.isEmpty()) {
          move.blocked = true;
          return;
        }
        move.copies.add(
            DeadLetterMessages.createForRedrive(
                message.toOutgoingMessage(move.entry),
                message.attributes(),
                editor.getTtls().getRemainingTtlMs(move.entry, message.attributes()),
                queueId.getAsInt(),
                runtime.catalog));
      }
    }

    private OptionalInt findDestination(KeyMove move, StoredMessage message) {
      if (!message.attributes().getTimerName().isEmpty()) {
        return recordRefusal(
            message, FailureCode.INVALID_REQUEST, "it is a timer, which stays with its key");
      }
      int queueId = targetQueueId;
      if (queueId == 0) {
        // A row of data format 1 has only a header, which any sender could set.
        String name = message.attributes().getSourceQueue();
        if (name.isEmpty()) {
          return recordRefusal(
              message,
              FailureCode.INVALID_REQUEST,
              "it has no recorded source queue, so it needs a target queue");
        }
        QueueDescriptor source = runtime.catalog.findQueueByName(name);
        if (source == null) {
          return recordRefusal(
              message,
              FailureCode.QUEUE_NOT_FOUND,
              "its source queue \"" + name + "\" does not exist");
        }
        queueId = source.getQueueId();
      }
      return checkDestination(move, message, queueId);
    }

    /** Returns {@code queueId} if the caller may now move {@code message} to that queue. */
    private OptionalInt checkDestination(KeyMove move, StoredMessage message, int queueId) {
      Failure failure =
          runtime.checkAccess(call.principal, Principal.Right.CONSUME, call.getQueueId());
      if (failure == null) {
        failure = runtime.checkAccess(call.principal, Principal.Right.SEND, queueId);
      }
      if (failure == null && isOutboxFull(RouteKeys.ofHash(queueId, (int) move.entry.routeKey))) {
        failure =
            Failures.create(
                FailureCode.OVERLOADED,
                "too many earlier messages wait for another shard to store them");
      }
      return failure == null
          ? OptionalInt.of(queueId)
          : recordRefusal(message, failure.getCode(), failure.getDetail());
    }

    private boolean isOutboxFull(long routeKey) {
      return outbox
          .getMemory()
          .isRefusingRecord(
              RedriveHandler.createReceiptKey(call.cursor), routeKey, runtime.sizes.pageRows());
    }

    /** A queue may have been deleted, or the token revoked, while the destinations were read. */
    private void removeRefusedCopies(KeyMove move) {
      for (int index = 0; index < move.copies.size(); index++) {
        int queueId = RouteKeys.getQueueId(move.copies.get(index).getRouteKey());
        if (checkDestination(move, move.messages.get(index), queueId).isEmpty()) {
          move.copies.subList(index, move.copies.size()).clear();
          move.blocked = true;
        }
      }
    }

    private OptionalInt recordRefusal(StoredMessage message, FailureCode code, String reason) {
      if (!progress.hasRefusal()) {
        progress.setRefusal(
            Failures.create(
                code,
                "message %d-%d was not moved: %s"
                    .formatted(message.originShardId(), message.number(), reason)));
      }
      return OptionalInt.empty();
    }

    private void moveMessages(KeyPins pins) {
      RowKey nextKey =
          moves.size() < page.entries().size()
              ? page.entries().get(moves.size()).getRowKey()
              : page.nextKey();
      RowKey repeatedKey = null;
      for (KeyMove move : moves) {
        removeRefusedCopies(move);
        KeyEntry entry = move.entry;
        int count = move.copies.size();
        boolean inUse =
            entry.getLease() != null
                || entry.getHeadSequence() != move.headSequence
                || outbox.hasRecords(entry.getRowKey());
        // The key's own expiry has moved its head, and may have put its dead letters in the outbox.
        boolean expiredFirst = move.repeated && move.expiredHead != null;
        if (!inUse && count > 0) {
          growth.recordRemoval(entry, move.messages.subList(0, count));
          editor.discardMessages(entry, move.messages.subList(0, count));
          if (count == move.messages.size() && entry.getMessageCount() > 0) {
            // Only the last key can have been cut short by the page's limits.
            nextKey = move == moves.get(moves.size() - 1) ? entry.getRowKey() : nextKey;
          }
          move.copies.forEach(writer::storeCopy);
          progress.setMovedCount(progress.getMovedCount() + count);
        }
        if (repeatedKey != null || fromTail) {
          // A later page counts this key.

          continue;
        }
        if (!expiredFirst && (inUse || move.blocked)) {
          progress.setSkippedCount(progress.getSkippedCount() + entry.getMessageCount());
        } else if (move.repeated && entry.getMessageCount() > 0) {
          repeatedKey = entry.getRowKey();
        }
      }
      writer.forwardMessages(RedriveHandler.createReceiptKey(call.cursor));
      keys.releasePurgedKeys(page.entries());
      pins.releaseKeys();
      nextKey = repeatedKey != null ? repeatedKey : nextKey;
      callback.accept(fromTail ? page.nextKey() : nextKey);
    }
  }
}
