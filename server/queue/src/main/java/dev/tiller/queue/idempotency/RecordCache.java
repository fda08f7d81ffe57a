package dev.tiller.queue.idempotency;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.queue.rows.IdempotencyRecordRow;
import dev.tiller.queue.runtime.AbsentRowDetector;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.RowFilter;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The records that unanswered sends use. A read sees only committed rows, so a record must stay
 * acquired until its batch has committed. No other record is in memory.
 */
final class RecordCache {
  /** One record, or the knowledge that there is none. */
  static final class Entry {
    final RowKey rowKey;
    @Nullable IdempotencyRecordRow row;
    private int pinCount;
    private boolean isStored;
    private boolean isChanged;

    /** Null unless the row is being read. */
    private @Nullable List<DependentTask> waiters;

    private Entry(RowKey rowKey) {
      this.rowKey = rowKey;
    }

    /** Adds or replaces the record. {@link #writeIfChanged} must follow in the same task. */
    void setRow(IdempotencyRecordRow newRow) {
      row = newRow;
      isChanged = true;
    }

    private void onRead(@Nullable ByteString value) {
      isStored = value != null;
      row = value == null ? null : RowCodec.parseRow(IdempotencyRecordRow.parser(), value);
      List<DependentTask> tasks = requireNonNull(waiters);
      waiters = null;
      tasks.forEach(DependentTask::resolveDependency);
    }
  }

  private final RowStore store;
  private final AbsentRowDetector absentRecords;
  private final Map<RowKey, Entry> entries = new HashMap<>();

  RecordCache(ShardRuntime runtime, RowFilter filter) {
    store = runtime.store;
    absentRecords =
        new AbsentRowDetector(
            store,
            runtime.range,
            IdempotencyTables.RECORDS.id(),
            AbsentRowDetector::hashRowKey,
            filter,
            runtime.sizes);
  }

  /** Pins a record until {@link #releaseRecord}, and makes {@code task} wait until it is read. */
  Entry acquireRecord(RowKey rowKey, DependentTask task) {
    Entry entry = entries.computeIfAbsent(rowKey, Entry::new);
    if (entry.pinCount++ == 0) {
      loadRecord(entry);
    }
    if (entry.waiters != null) {
      task.addDependency();
      entry.waiters.add(task);
    }
    return entry;
  }

  void releaseRecord(Entry entry) {
    if (--entry.pinCount == 0) {
      entries.remove(entry.rowKey);
    }
  }

  /** Writes an acquired record to the open batch. */
  void writeIfChanged(Entry entry) {
    if (!entry.isChanged) {
      return;
    }
    ByteString value = requireNonNull(entry.row).toByteString();
    if (entry.isStored) {
      store.put(entry.rowKey, value);
    } else {
      absentRecords.onRowWritten(AbsentRowDetector.hashRowKey(entry.rowKey));
      store.insert(entry.rowKey, value);
    }
    entry.isStored = true;
    entry.isChanged = false;
  }

  private void loadRecord(Entry entry) {
    if (absentRecords.isAbsent(
        entry.rowKey.routeKey(), AbsentRowDetector.hashRowKey(entry.rowKey))) {
      absentRecords.onAbsentRowRead();
      return;
    }
    entry.waiters = new ArrayList<>(1);
    store.get(
        entry.rowKey,
        value -> {
          if (value == null) {
            absentRecords.onAbsentRowRead();
          }
          entry.onRead(value);
        });
  }
}
