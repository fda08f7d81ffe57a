package dev.tiller.queue.admin;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.queue.enqueue.DelayedMessages;
import dev.tiller.queue.enqueue.GrowthLimiter;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.outbox.WaiterList;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a queue's messages, a bounded number at a time. A purge visits the delayed messages of
 * all shards before any key, so a message that becomes due meanwhile cannot escape it.
 */
public final class QueuePurger {
  private static final int PAGES_PER_STEP = 8;
  private static final int MAX_NONCES = 1024;

  /**
   * The result of one step. {@code nextKey} is null at the end of the table's part in this shard.
   */
  record Progress(long purgedCount, @Nullable RowKey nextKey) {}

  private final ShardRuntime runtime;
  private final DelayedMessages delayedMessages;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final LeaseTable leases;
  private final GrowthLimiter growth;
  private final Outbox outbox;
  private final MessageReader reader;
  private final LongLinkedOpenHashSet nonces = new LongLinkedOpenHashSet(1);

  /** Creates a purger. */
  public QueuePurger(
      ShardRuntime runtime,
      DelayedMessages delayedMessages,
      KeyTable keys,
      KeyEditor editor,
      LeaseTable leases,
      GrowthLimiter growth,
      Outbox outbox) {
    this.runtime = runtime;
    this.delayedMessages = delayedMessages;
    this.keys = keys;
    this.editor = editor;
    this.leases = leases;
    this.growth = growth;
    this.outbox = outbox;
    reader = new MessageReader(runtime.store);
  }

  /**
   * Performs one step of a purge. A request without an unused nonce only gets one, so a copy that
   * the network delayed cannot delete messages that were sent after the purge had finished.
   */
  void purgeQueue(AdminCall call) {
    RowKey from =
        call.getCursorKey(
            call.cursor.getDelayedMessagesPurged() ? Tables.KEY : Tables.DELAYED_MESSAGE);
    if (nonces.remove(call.cursor.getNonce())) {
      purgePage(from, call.call, progress -> reportProgress(call, progress));
    } else {
      call.logQueueChange("purge_queue", call.call.getRequest().getShardAdmin().getPurgeQueue());
      reportProgress(call, new Progress(0, from));
    }
  }

  /**
   * Purges delayed messages or keys, depending on the table of {@code from}.
   *
   * @param call fails instead of a long wait for another shard; null waits without a timeout
   */
  void purgePage(RowKey from, @Nullable Call call, Consumer<Progress> callback) {
    int queueId = RouteKeys.getQueueId(from.routeKey());
    growth.recordPurge(queueId);
    if (from.table() == Tables.DELAYED_MESSAGE) {
      delayedMessages.purgePage(
          from,
          PAGES_PER_STEP,
          (purgedCount, nextKey) -> callback.accept(new Progress(purgedCount, nextKey)));
    } else {
      KeyPage.acquirePage(
          runtime,
          keys,
          from,
          runtime.sizes.pageRows(),
          page -> runWhenDecided(queueId, page, call, () -> purgeKeys(page, callback)));
    }
  }

  private void runWhenDecided(int queueId, KeyPage page, @Nullable Call call, Runnable action) {
    List<WaiterList> decisions = outbox.getPrepares().listPendingDecisions(queueId);
    if (call != null) {
      outbox
          .getWaitingReplies()
          .addReply(
              call,
              decisions,
              action,
              FailureCode.UNAVAILABLE,
              () -> page.entries().forEach(keys::releaseKey));
      return;
    }
    Operation operation = new Operation();
    for (WaiterList decision : decisions) {
      operation.addDependency();
      decision.addWaiter(operation::resolveDependency);
    }
    operation.start(action);
  }

  private void purgeKeys(KeyPage page, Consumer<Progress> callback) {
    Operation operation = new Operation();
    List<IntSupplier> deletions = new ArrayList<>();
    long remainingCount = (long) runtime.sizes.pageRows() * PAGES_PER_STEP;
    long remainingBytes = (long) runtime.sizes.pageBytes() * PAGES_PER_STEP;
    for (KeyEntry entry : page.entries()) {
      long readBytes = entry.hasBodyRows() ? entry.getMaxMessageBytes() : 0;
      long fittingCount = remainingBytes <= 0 ? 0 : 1 + remainingBytes / (1 + readBytes);
      int count = (int) Longs.min(entry.getMessageCount(), remainingCount, fittingCount);
      deletions.add(prepareDeletion(entry, count, operation));
      remainingCount -= count;
      remainingBytes -= count * readBytes;
    }
    operation.start(
        () -> {
          long purgedCount = 0;
          for (IntSupplier deletion : deletions) {
            purgedCount += deletion.getAsInt();
          }
          RowKey nextKey =
              page.entries().stream()
                  .filter(entry -> entry.getMessageCount() > 0)
                  .map(entry -> entry.getRowKey())
                  .findFirst()
                  .orElse(page.nextKey());
          keys.releasePurgedKeys(page.entries());
          callback.accept(new Progress(purgedCount, nextKey));
        });
  }

  /**
   * Returns what deletes up to {@code count} messages within {@code operation}, and counts them.
   */
  private IntSupplier prepareDeletion(KeyEntry entry, int count, Operation operation) {
    long headSequence = entry.getHeadSequence();
    List<StoredMessage> messages = new ArrayList<>();
    if (entry.hasBodyRows()) {
      operation.addDependency();
      reader.readMessages(
          entry,
          0,
          count,
          result -> {
            messages.addAll(result);
            operation.resolveDependency();
          });
    }
    return () -> {
      int deletedCount = entry.hasBodyRows() ? messages.size() : count;
      // The next step returns to a key that has changed or been prepared meanwhile.
      if (deletedCount == 0 || entry.getHeadSequence() != headSequence || entry.isPrepared()) {
        return 0;
      }
      if (entry.getLease() != null) {
        leases.revokeLease(entry);
      }
      if (entry.hasBodyRows()) {
        editor.discardMessages(entry, messages);
      } else {
        editor.discardMessages(entry, count);
      }
      return deletedCount;
    };
  }

  private void reportProgress(AdminCall call, Progress progress) {
    call.response.setPurgedCount(progress.purgedCount());
    call.setNextCursor(progress.nextKey(), RouteKeys.getQueueEnd(call.getQueueId()));
    boolean delayedMessagesPurged = call.cursor.getDelayedMessagesPurged();
    if (!delayedMessagesPurged && !call.response.hasNextCursor()) {
      delayedMessagesPurged = true;
      call.response.getNextCursorBuilder().setRouteKey(RouteKeys.getQueueStart(call.getQueueId()));
    }
    if (call.response.hasNextCursor()) {
      long nonce = runtime.random.nextLong();
      nonces.add(nonce);
      if (nonces.size() > MAX_NONCES) {
        nonces.removeFirstLong();
      }
      call.response
          .getNextCursorBuilder()
          .setNonce(nonce)
          .setDelayedMessagesPurged(delayedMessagesPurged);
    }
    call.respond();
  }
}
