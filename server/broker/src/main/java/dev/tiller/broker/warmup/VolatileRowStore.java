package dev.tiller.broker.warmup;

import com.google.protobuf.ByteString;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import dev.tiller.shard.ShardService;
import dev.tiller.shard.mutation.AbstractRowStore;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows in memory, with a commit at the end of each loop iteration. Owned by one loop. */
final class VolatileRowStore extends AbstractRowStore {
  private final EventLoop loop;
  private final Supplier<ShardService> service;
  private final NavigableMap<RowKey, ByteString> rows = new TreeMap<>();
  private final List<Runnable> openWrites = new ArrayList<>();
  private List<Runnable> openActions = new ArrayList<>();
  private long committedBatch;
  private boolean commitScheduled;

  VolatileRowStore(EventLoop loop, Supplier<ShardService> service) {
    super(0);
    this.loop = loop;
    this.service = service;
  }

  @Override
  protected void onRowWritten(long position) {
    RowKey key = RowKeys.decodeKey(batches.readKey(position).copyToByteString());
    ByteString value = new BufferedRow(readValue(position)).copyValue();
    openWrites.add(() -> rows.compute(key, (unusedKey, oldValue) -> value));
    scheduleCommit();
  }

  @Override
  protected @Nullable BufferedRow findOlderRow(SharedBuffer key) {
    return null;
  }

  @Override
  public void stepDown(String reason) {
    throw new IllegalStateException("the warm-up shard stepped down: " + reason);
  }

  @Override
  public void afterCommit(Runnable action) {
    openActions.add(action);
    scheduleCommit();
  }

  @Override
  public long requestCommit() {
    scheduleCommit();
    return getOpenBatch();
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
    service.get().beforeSeal();
    batches.sealBatch(null);
    openWrites.forEach(Runnable::run);
    openWrites.clear();
    List<Runnable> actions = openActions;
    openActions = new ArrayList<>();
    commitScheduled = false;
    service.get().onBatchCommitted(++committedBatch);
    actions.forEach(Runnable::run);
    batches.releaseBatches(committedBatch);
  }
}
