package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.QueueRowOrBuilder;
import dev.tiller.queue.rows.TimerRow;
import dev.tiller.queue.runtime.AbsentRowDetector;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.StateCache;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowLookup;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.SharedBuffer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that name each key's current timers. A read may be outdated when it ends, so whoever
 * decides by a row pins it, and every write updates the pinned copy.
 */
public final class TimerRows {
  /** The newest value of one row, until {@link #releaseRow}. */
  public final class Pin {
    private final RowKey rowKey;
    private @Nullable TimerRow row;
    private int pinCount;

    /** Non-null until the value is known. */
    private @Nullable List<DependentTask> waiters = new ArrayList<>(1);

    /** The row was written during its read. */
    private boolean written;

    private Pin(RowKey rowKey) {
      this.rowKey = rowKey;
    }

    /** Returns whether {@code message} is the timer's current due message. */
    public boolean isCurrent(StoredMessage message) {
      return isCurrent(message.getArrivalNumber());
    }

    private boolean isCurrent(long messageNumber) {
      return row != null && !row.hasDueMs() && row.getNumber() == messageNumber;
    }

    /** Ends one {@link #pinRow}. */
    public void releaseRow() {
      if (--pinCount == 0) {
        pins.remove(rowKey);
      }
    }

    private void onRead(@Nullable ByteString value) {
      if (value == null) {
        absentRows.onAbsentRowRead();
      } else if (!written) {
        row = RowCodec.parseRow(TimerRow.parser(), value);
      }
      List<DependentTask> readWaiters = requireNonNull(waiters);
      waiters = null;
      readWaiters.forEach(DependentTask::resolveDependency);
    }
  }

  private final RowStore store;
  private final AbsentRowDetector absentRows;

  /** Has the latest written rows, with an empty {@code record} if they have one. */
  private final StateCache cache;

  private final int cacheNamespace;
  private final Map<RowKey, Pin> pins = new HashMap<>();

  TimerRows(ShardRuntime runtime) {
    store = runtime.store;
    cache = runtime.stateCache;
    cacheNamespace = cache.createNamespace();
    absentRows =
        new AbsentRowDetector(
            store,
            runtime.range,
            Tables.TIMER,
            AbsentRowDetector::hashRowKey,
            runtime.stateFilter,
            runtime.sizes);
  }

  /** Returns the row key of the timer {@code name} of an ordering key. */
  public static RowKey createKey(long routeKey, ByteString key, String name) {
    ByteBuffer suffix = ByteBuffer.allocate(Short.BYTES + key.size() + name.length());
    key.copyTo(suffix.putShort((short) key.size()));
    suffix.put(name.getBytes(StandardCharsets.US_ASCII));
    return new RowKey(Tables.TIMER, routeKey, UnsafeByteOperations.unsafeWrap(suffix.array()));
  }

  /** Returns the row key of the timer {@code name} of {@code entry}. */
  public static RowKey createKey(KeyEntry entry, String name) {
    return createKey(entry.routeKey, entry.wrapKey(), name);
  }

  /** Returns the ordering key within a row key. */
  public static ByteString getOrderingKey(RowKey rowKey) {
    ByteString suffix = rowKey.suffix();
    return suffix.substring(
        Short.BYTES, Short.BYTES + Shorts.fromBytes(suffix.byteAt(0), suffix.byteAt(1)));
  }

  /** Returns whether the queue with {@code counts} may have a timer with a {@code record}. */
  public static boolean hasUnindexedTimers(QueueRowOrBuilder counts) {
    return counts.getUnindexedTimerCount() > 0 || counts.getTimerIndexEndNumber() != 0;
  }

  /** Has all existing timers indexed, which also counts them anew. */
  public static void requestIndexing(QueueRow.Builder counts, long nextNumber) {
    if (hasUnindexedTimers(counts)) {
      counts.clearUnindexedTimerCount().setTimerIndexEndNumber(nextNumber);
    }
  }

  /** Makes {@code operation} wait for a row. Its body must release the result. */
  public Pin pinRow(RowKey rowKey, DependentTask operation) {
    Pin pin = pins.computeIfAbsent(rowKey, Pin::new);
    if (pin.waiters != null) {
      operation.addDependency();
      pin.waiters.add(operation);
    }
    if (pin.pinCount++ == 0) {
      loadRow(pin);
    }
    return pin;
  }

  private void loadRow(Pin pin) {
    RowKey rowKey = pin.rowKey;
    long hash = AbsentRowDetector.hashRowKey(rowKey);
    if (absentRows.isAbsent(rowKey.routeKey(), hash)) {
      pin.onRead(null);
      return;
    }
    RowLookup cached = cache.findState(cacheNamespace, hash, rowKey.suffix().toByteArray());
    if (cached != RowLookup.NOT_IN_MEMORY) {
      pin.onRead(cached == RowLookup.FOUND ? cache.getFoundState().copyToByteString() : null);
      return;
    }
    store.beginLookup(rowKey.table(), rowKey.routeKey()).writeBytes(rowKey.suffix());
    switch (store.endLookup()) {
      case FOUND -> pin.onRead(store.getFoundValue().copyToByteString());
      case ABSENT -> pin.onRead(null);
      case NOT_IN_MEMORY -> store.get(rowKey, pin::onRead);
    }
  }

  /** Returns a pinned row, whose {@code record} may be empty, or null if there is no such timer. */
  public @Nullable TimerRow getPinnedRow(RowKey rowKey) {
    Pin pin = pins.get(rowKey);
    checkState(pin != null && pin.waiters == null, "the timer's row is not pinned");
    return requireNonNull(pin).row;
  }

  /** Replaces a row, or deletes it if {@code row} is null. */
  public void writeRow(RowKey rowKey, @Nullable TimerRow row) {
    Pin pin = pins.get(rowKey);
    long hash = AbsentRowDetector.hashRowKey(rowKey);
    SharedBuffer cachedValue = null;
    if (row != null) {
      absentRows.onRowWritten(hash);
      TimerRow header = row.hasRecord() ? row.toBuilder().setRecord(ByteString.EMPTY).build() : row;
      cachedValue = SharedBuffer.wrap(header.toByteArray());
    }
    // The cache has one slot per route key, and a key can have several timers.
    cache.putState(cacheNamespace, hash, rowKey.suffix().toByteArray(), cachedValue);
    if (row == null) {
      store.delete(rowKey);
    } else if (pin != null && pin.waiters == null && pin.row == null) {
      store.insert(rowKey, row.toByteString());
    } else {
      store.put(rowKey, row.toByteString());
    }
    if (pin != null) {
      pin.row = row;
      pin.written = true;
    }
  }

  /**
   * Deletes a row if it names a message that has left its key undelivered. If a failover interrupts
   * the read, the row stays without effect until the name is set or cancelled again.
   */
  void deleteIfCurrent(RowKey rowKey, long messageNumber) {
    DependentTask read = new DependentTask();
    Pin pin = pinRow(rowKey, read);
    read.start(
        () -> {
          if (pin.isCurrent(messageNumber)) {
            writeRow(rowKey, null);
          }
          pin.releaseRow();
        });
  }
}
