package dev.tiller.queue.admin;

import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.TailEditor;
import dev.tiller.queue.ordering.TailPartition;
import dev.tiller.queue.ordering.TailReader;
import dev.tiller.queue.ordering.TailRow;
import dev.tiller.queue.ordering.TailSnapshot;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deletes the first messages of a tail's partition for one step of a purge. */
final class TailPurger {
  private static final int PAGES_PER_STEP = 8;

  private final ShardRuntime runtime;
  private final TailEditor editor;
  private final TailReader reader;

  TailPurger(ShardRuntime runtime, TailEditor editor) {
    this.runtime = runtime;
    this.editor = editor;
    reader = new TailReader(runtime);
  }

  /**
   * Deletes a page of the waiting messages that arrived before {@code cutoff}. The next step
   * returns to the start of the partition if more remain, and otherwise continues with its keys.
   */
  void purgePage(QueueState queue, TailPartition partition, long cutoff, QueuePurger.Step step) {
    int pageRows = runtime.sizes.pageRows();
    Consumer<List<TailRow>> onRead = rows -> discardMessages(queue, partition, rows, cutoff, step);
    if (partition.needsReadToDiscard()) {
      reader.readRows(partition, partition.getCursor() + 1, PAGES_PER_STEP * pageRows, onRead);
      return;
    }
    TailSnapshot snapshot = new TailSnapshot(runtime, partition);
    long count = Math.min(partition.getWaitingCount(), (long) PAGES_PER_STEP * pageRows * pageRows);
    new CutoffSearch(snapshot, partition.getCursor() + count, cutoff, onRead).readRow();
  }

  /** {@code rows} ascend. Each is discarded with all that precede it. */
  private void discardMessages(
      QueueState queue,
      TailPartition partition,
      List<TailRow> rows,
      long cutoff,
      QueuePurger.Step step) {
    new DependentTask(runtime.batchGate)
        .start(
            () -> {
              if (!step.tryStartDeleting()) {
                return;
              }
              long count = 0;
              boolean reachedCutoff = false;
              for (TailRow row : rows) {
                reachedCutoff |= row.readMessage().getArrivalNumber() >= cutoff;
                if (!reachedCutoff
                    && row.position() > partition.getCursor()
                    && !runtime.store.isBatchFull()) {
                  count += editor.discardMessages(queue, partition, row);
                }
              }
              boolean complete =
                  partition.getWaitingCount() == 0
                      || (reachedCutoff && !runtime.store.isBatchFull());
              RowKey start = RowKey.of(Tables.KEY, partition.range.start());
              step.onPurged(count, complete ? start.getSuccessor() : start);
            });
  }

  /** Finds the rows on both sides of the cutoff by bisection, starting with the last candidate. */
  private final class CutoffSearch {
    private final TailSnapshot snapshot;
    private final long cutoff;
    private final Consumer<List<TailRow>> callback;
    private @Nullable TailRow lastOldRow;
    private @Nullable TailRow firstNewRow;
    private long minPosition;
    private long maxPosition;

    CutoffSearch(
        TailSnapshot snapshot, long maxPosition, long cutoff, Consumer<List<TailRow>> callback) {
      this.snapshot = snapshot;
      this.maxPosition = maxPosition;
      this.cutoff = cutoff;
      this.callback = callback;
      minPosition = snapshot.partition.getCursor() + 1;
    }

    void readRow() {
      if (minPosition > maxPosition) {
        snapshot.close();
        callback.accept(Stream.of(lastOldRow, firstNewRow).filter(Objects::nonNull).toList());
        return;
      }
      long position = firstNewRow == null ? maxPosition : (minPosition + maxPosition) >>> 1;
      reader.readRows(snapshot.partition, position, 1, rows -> onRowRead(rows.get(0)));
    }

    private void onRowRead(TailRow row) {
      if (row.readMessage().getArrivalNumber() < cutoff) {
        lastOldRow = row;
        minPosition = row.position() + 1;
      } else {
        firstNewRow = row;
        maxPosition = row.position() - 1;
      }
      readRow();
    }
  }
}
