package dev.tiller.queue.admin;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.lease.LeaseTable;
import dev.tiller.queue.ordering.KeyEditor;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageReader;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Deletes a queue's messages, a bounded number at a time. */
public final class QueuePurger {
  private static final int PAGES_PER_STEP = 8;
  private static final int MAX_NONCES = 1024;

  /** The result of one step. {@code nextKey} is null once the shard's part is purged. */
  record Progress(long purgedCount, @Nullable RowKey nextKey) {}

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyEditor editor;
  private final LeaseTable leases;
  private final MessageReader reader;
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
    reader = new MessageReader(runtime.store);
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
          purgeKeys(page, delayedCount, callback);
        });
  }

  private void purgeKeys(KeyPage page, long delayedCount, Consumer<Progress> callback) {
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
          long purgedCount = delayedCount;
          for (IntSupplier deletion : deletions) {
            purgedCount += deletion.getAsInt();
          }
          RowKey nextKey =
              page.entries().stream()
                  .filter(entry -> entry.getMessageCount() > 0)
                  .map(entry -> entry.rowKey)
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
      if (deletedCount == 0 || entry.getHeadSequence() != headSequence) {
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
