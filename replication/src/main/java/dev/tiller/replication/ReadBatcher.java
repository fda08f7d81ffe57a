package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.replication.rows.RowKeys;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore.ReadCallback;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
    void readBatch(List<ByteString> keys, Consumer<List<@Nullable ByteString>> callback);
  }

  private record Read(ByteString key, ReadCallback callback) {}

  private final BatchReader reader;

  /** In the order of their turns. No value is empty. */
  private final Int2ObjectLinkedOpenHashMap<ArrayDeque<Read>> readsByQueue =
      new Int2ObjectLinkedOpenHashMap<>();

  private int inFlightCount;

  ReadBatcher(BatchReader reader) {
    this.reader = reader;
  }

  void addRead(RowKey key, ReadCallback callback) {
    readsByQueue
        .computeIfAbsent(RouteKeys.getQueueId(key.routeKey()), unused -> new ArrayDeque<>(1))
        .add(new Read(RowKeys.encodeKey(key), callback));
  }

  void submitReads() {
    while (!readsByQueue.isEmpty() && inFlightCount < MAX_BATCHES_IN_FLIGHT) {
      List<ByteString> keys = new ArrayList<>();
      List<ReadCallback> callbacks = new ArrayList<>();
      while (!readsByQueue.isEmpty() && keys.size() < MAX_BATCH_KEYS) {
        Read read = takeNextRead();
        keys.add(read.key());
        callbacks.add(read.callback());
      }
      inFlightCount++;
      reader.readBatch(keys, values -> onBatchRead(callbacks, values));
    }
  }

  private Read takeNextRead() {
    int queueId = readsByQueue.firstIntKey();
    ArrayDeque<Read> reads = readsByQueue.getAndMoveToLast(queueId);
    if (reads.size() == 1) {
      readsByQueue.removeLast();
    }
    return reads.remove();
  }

  private void onBatchRead(List<ReadCallback> callbacks, List<@Nullable ByteString> values) {
    inFlightCount--;
    submitReads();
    for (int index = 0; index < values.size(); index++) {
      callbacks.get(index).onRead(values.get(index));
    }
  }
}
