package dev.tiller.queue.admin;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deletes a queue's messages, a bounded number at a time. */
public final class QueuePurger {
  private static final int MESSAGES_PER_PAGE_ROW = 16;
  private static final int MAX_NONCES = 1024;

  /** The result of one step. {@code nextKey} is null once the shard's part is purged. */
  record Progress(long purgedCount, @Nullable RowKey nextKey) {}

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final LeaseTable leases;
  private final LongLinkedOpenHashSet nonces = new LongLinkedOpenHashSet(1);

  /** Creates a purger. */
  public QueuePurger(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      KeyEditor editor,
      LeaseTable leases) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
    this.editor = editor;
    this.leases = leases;
  }

  /**
   * Performs one step of a purge. A request without an unused nonce only gets one, so a copy that
   * the network delayed cannot delete messages that were sent after the purge had finished.
   */
  void purgeQueue(AdminCall call) {
    RowKey from = call.getCursorKey(Tables.KEY);
    if (nonces.remove(call.cursor.getNonce())) {
      purgePage(from, progress -> reportProgress(call, progress));
    } else {
      reportProgress(call, new Progress(0, from));
    }
  }

  void purgePage(RowKey from, Consumer<Progress> callback) {
    KeyPage.acquirePage(
        runtime,
        keys,
        from,
        runtime.sizes.pageRows(),
        page -> {
          QueueState queue = keys.getQueues().getQueue(RouteKeys.getQueueId(from.routeKey()));
          boolean isFirstPage = from.equals(RowKey.of(Tables.KEY, queue.range.start()));
          long delayedCount = isFirstPage ? purgeDelayedMessages(queue) : 0;
          Progress progress = purgeKeys(page);
          keys.removeEmptyKeys(queue);
          page.entries().forEach(keys::releaseKey);
          callback.accept(new Progress(progress.purgedCount() + delayedCount, progress.nextKey()));
        });
  }

  private Progress purgeKeys(KeyPage page) {
    int maxCount = runtime.sizes.pageRows() * MESSAGES_PER_PAGE_ROW;
    int purgedCount = 0;
    for (KeyEntry entry : page.entries()) {
      if (entry.getLease() != null) {
        leases.revokeLease(entry);
      }
      int count = (int) Math.min(entry.getMessageCount(), maxCount - purgedCount);
      if (count > 0) {
        editor.discardMessages(entry, count);
        purgedCount += count;
      }
      if (entry.getMessageCount() > 0) {
        return new Progress(purgedCount, entry.rowKey);
      }
    }
    return new Progress(purgedCount, page.nextKey());
  }

  /** The delayed messages of a deleted queue are dropped when due in any case. */
  private long purgeDelayedMessages(QueueState queue) {
    if (runtime.catalog.isDeleted(queue.queueId)) {
      return 0;
    }
    QueueRow.Builder counts = keys.getQueues().editCounts(queue);
    long delayedCount = counts.getDelayedCount();
    counts.setDelayedCount(0).setPurgeNumber(metadata.allocateNumber());
    return delayedCount;
  }

  private void reportProgress(AdminCall call, Progress progress) {
    call.response.setPurgedCount(progress.purgedCount());
    call.setNextCursor(progress.nextKey(), RouteKeys.getQueueEnd(call.getQueueId()));
    if (progress.nextKey() != null) {
      long nonce = runtime.random.nextLong();
      nonces.add(nonce);
      if (nonces.size() > MAX_NONCES) {
        nonces.removeFirstLong();
      }
      call.response.getNextCursorBuilder().setNonce(nonce);
    }
    call.respond();
  }
}
