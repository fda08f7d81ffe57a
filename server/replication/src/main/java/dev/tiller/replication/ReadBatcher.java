package dev.tiller.replication;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore.ReadCallback;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.CorruptionException;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Combines one loop's point reads into few calls to the checkpoint store. Reads beyond what the
 * reader threads can start wait here, where queues take turns, so a burst of one queue's reads does
 * not delay another's. Callers bound their waiting reads. Owned by that loop.
 */
final class ReadBatcher {
  static final int MAX_BATCH_KEYS = 32;
  static final int MAX_BATCHES_IN_FLIGHT = 8;

  /** Reads encoded keys off the loop, and passes their values to the callback on the loop. */
  interface BatchReader {
    void readBatch(
        List<ByteString> keys,
        Consumer<List<@Nullable ByteString>> callback,
        Consumer<CorruptionException> onDamage);
  }

  private record Read(
      ByteString key, ReadCallback callback, Consumer<CorruptionException> onDamage) {}

  private final BatchReader reader;

  /** In the order of their turns. No value is empty. */
  private final Int2ObjectLinkedOpenHashMap<ArrayDeque<Read>> readsByQueue =
      new Int2ObjectLinkedOpenHashMap<>();

  private int inFlightCount;

  /** Null once it has finished. */
  private @Nullable Read newestRead;

  /** The one read that is being timed, or null. */
  private @Nullable Read sampledRead;

  private long sampledReadStartMs;

  ReadBatcher(BatchReader reader) {
    this.reader = reader;
  }

  void addRead(RowKey key, ReadCallback callback, Consumer<CorruptionException> onDamage) {
    newestRead = new Read(RowKeys.encodeKey(key), callback, onDamage);
    readsByQueue
        .computeIfAbsent(RouteKeys.getQueueId(key.routeKey()), unused -> new ArrayDeque<>(1))
        .add(newestRead);
  }

  /** Drops the reads that were added with {@code onDamage} and are not submitted yet. */
  void cancelReads(Consumer<CorruptionException> onDamage) {
    Predicate<Read> isCancelled = read -> read.onDamage().equals(onDamage);
    for (ArrayDeque<Read> reads : readsByQueue.values()) {
      reads.stream().filter(isCancelled).forEach(this::stopSampling);
      reads.removeIf(isCancelled);
    }
    readsByQueue.values().removeIf(ArrayDeque::isEmpty);
  }

  /** Returns when the timed read was first sampled. Once it has finished, the newest is timed. */
  long sampleStartMs(long nowMs) {
    if (sampledRead == null) {
      sampledRead = newestRead;
      sampledReadStartMs = nowMs;
    }
    return sampledRead == null ? WaitSampler.NOT_WAITING : sampledReadStartMs;
  }

  void submitReads() {
    while (!readsByQueue.isEmpty() && inFlightCount < MAX_BATCHES_IN_FLIGHT) {
      List<Read> batch = new ArrayList<>();
      while (!readsByQueue.isEmpty() && batch.size() < MAX_BATCH_KEYS) {
        batch.add(takeNextRead());
      }
      submitBatch(batch);
    }
  }

  private void submitBatch(List<Read> batch) {
    inFlightCount++;
    reader.readBatch(
        Lists.transform(batch, Read::key),
        values -> onBatchRead(batch, values),
        damage -> onBatchDamaged(batch, damage));
  }

  private Read takeNextRead() {
    int queueId = readsByQueue.firstIntKey();
    ArrayDeque<Read> reads = readsByQueue.getAndMoveToLast(queueId);
    if (reads.size() == 1) {
      readsByQueue.removeLast();
    }
    return reads.remove();
  }

  private void finishBatch(List<Read> batch) {
    inFlightCount--;
    batch.forEach(this::stopSampling);
  }

  @SuppressWarnings("ReferenceEquality") // Equal reads finish separately.
  private void stopSampling(Read read) {
    newestRead = read == newestRead ? null : newestRead;
    sampledRead = read == sampledRead ? null : sampledRead;
  }

  private void onBatchRead(List<Read> batch, List<@Nullable ByteString> values) {
    finishBatch(batch);
    submitReads();
    for (int index = 0; index < values.size(); index++) {
      batch.get(index).callback().onRead(values.get(index));
    }
  }

  /** A batch has keys of several shards, so each is read again alone to find the damaged ones. */
  private void onBatchDamaged(List<Read> batch, CorruptionException damage) {
    finishBatch(batch);
    if (batch.size() == 1) {
      batch.get(0).onDamage().accept(damage);
    } else {
      batch.forEach(read -> submitBatch(List.of(read)));
    }
    submitReads();
  }
}
