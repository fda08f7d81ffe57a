package dev.tiller.broker.warmup;

import com.google.protobuf.ByteString;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.ScanResult;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Rows in memory, with a commit at the end of each loop iteration. Owned by one loop. */
final class VolatileRowStore implements RowStore {
  private final EventLoop loop;
  private final Runnable beforeSeal;
  private final NavigableMap<RowKey, ByteString> rows = new TreeMap<>();
  private final List<Runnable> openWrites = new ArrayList<>();
  private List<Runnable> openActions = new ArrayList<>();
  private long committedBatch;
  private boolean commitScheduled;

  VolatileRowStore(EventLoop loop, Runnable beforeSeal) {
    this.loop = loop;
    this.beforeSeal = beforeSeal;
  }

  @Override
  public void insert(RowKey key, ByteString value) {
    put(key, value);
  }

  @Override
  public void put(RowKey key, ByteString value) {
    openWrites.add(() -> rows.put(key, value));
    scheduleCommit();
  }

  @Override
  public void delete(RowKey key) {
    openWrites.add(() -> rows.remove(key));
    scheduleCommit();
  }

  @Override
  public void afterCommit(Runnable action) {
    openActions.add(action);
    scheduleCommit();
  }

  @Override
  public long getOpenBatch() {
    return committedBatch + 1;
  }

  @Override
  public long getCommittedBatch() {
    return committedBatch;
  }

  @Override
  public void get(RowKey key, ReadCallback callback) {
    ByteString value = rows.get(key);
    loop.execute(() -> callback.onRead(value));
  }

  @Override
  public void scan(
      RowKey from, RowKey to, int maxRows, int maxBytes, Consumer<ScanResult> callback) {
    Map.Entry<RowKey, ByteString> first = rows.ceilingEntry(from);
    ScanResult page =
        first == null || first.getKey().compareTo(to) >= 0
            ? new ScanResult(List.of(), null)
            : new ScanResult(
                List.of(new Row(first.getKey(), first.getValue())), first.getKey().getSuccessor());
    loop.execute(() -> callback.accept(page));
  }

  @Override
  public double getWritePressure() {
    return 0;
  }

  @Override
  public boolean isOverloaded() {
    return false;
  }

  @Override
  public DiskReserve getDiskReserve() {
    return DiskReserve.SUFFICIENT;
  }

  @Override
  public long getDrainBytesPerMs() {
    return 0;
  }

  private void scheduleCommit() {
    if (!commitScheduled) {
      commitScheduled = true;
      loop.execute(this::commitBatch);
    }
  }

  private void commitBatch() {
    beforeSeal.run();
    openWrites.forEach(Runnable::run);
    openWrites.clear();
    List<Runnable> actions = openActions;
    openActions = new ArrayList<>();
    commitScheduled = false;
    committedBatch++;
    actions.forEach(Runnable::run);
  }
}
