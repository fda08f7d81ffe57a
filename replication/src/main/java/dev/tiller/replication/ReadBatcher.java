package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.replication.rows.RowKeys;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore.ReadCallback;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Combines one loop's point reads into few calls to the checkpoint store. Owned by that loop. */
final class ReadBatcher {
  /** Lets several threads share a burst of reads. */
  private static final int MAX_BATCH_KEYS = 256;

  private final OpenStorage storage;
  private final EventLoop eventLoop;
  private final List<ByteString> keys = new ArrayList<>();
  private final List<ReadCallback> callbacks = new ArrayList<>();

  ReadBatcher(OpenStorage storage, EventLoop eventLoop) {
    this.storage = storage;
    this.eventLoop = eventLoop;
  }

  void addRead(RowKey key, ReadCallback callback) {
    keys.add(RowKeys.encodeKey(key));
    callbacks.add(callback);
    if (keys.size() == MAX_BATCH_KEYS) {
      submitReads();
    }
  }

  void submitReads() {
    if (keys.isEmpty()) {
      return;
    }
    List<ByteString> batchKeys = List.copyOf(keys);
    List<ReadCallback> batchCallbacks = List.copyOf(callbacks);
    keys.clear();
    callbacks.clear();
    storage.submitRead(
        () -> storage.getStore().multiGet(batchKeys),
        eventLoop,
        values -> {
          for (int index = 0; index < values.size(); index++) {
            batchCallbacks.get(index).onRead(values.get(index));
          }
        });
  }
}
