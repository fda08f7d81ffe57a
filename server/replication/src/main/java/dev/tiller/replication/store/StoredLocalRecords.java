package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.shard.replica.LocalRecords;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps a broker's local records in the checkpoint store. Thread-safe. */
public final class StoredLocalRecords implements LocalRecords {
  private final CheckpointWriter writer;
  private final Map<String, ByteString> durableRecords;

  public StoredLocalRecords(CheckpointWriter writer, Map<String, ByteString> recoveredRecords) {
    this.writer = writer;
    this.durableRecords = new ConcurrentHashMap<>(recoveredRecords);
  }

  @Override
  public @Nullable ByteString getRecord(String name) {
    return durableRecords.get(name);
  }

  @Override
  public CompletableFuture<Void> putRecord(String name, ByteString value) {
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(MetadataKind.LOCAL_RECORD.createKey(ByteString.copyFromUtf8(name)), value);
    CompletableFuture<Void> result = new CompletableFuture<>();
    synchronized (this) {
      writer.writeBatch(batch);
      writer.flushStore(
          () -> {
            durableRecords.put(name, value);
            result.complete(null);
          });
    }
    return result;
  }
}
