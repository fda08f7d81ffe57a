package dev.tiller.shard.replica;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A few durable records that belong to this broker alone, such as its identity. Thread-safe, and
 * usable before {@link ReplicaManager#start}. All are held in memory, and all are lost when the
 * broker's data is emptied or quarantined.
 */
public interface LocalRecords {
  /** Returns the last durable value of a record, or null. Does not block. */
  @Nullable ByteString getRecord(String name);

  /**
   * Replaces a record atomically, in order of the calls. The future completes on an arbitrary
   * thread once the value is durable. Each call flushes the checkpoint store, so calls should be
   * seconds apart.
   */
  CompletableFuture<Void> putRecord(String name, ByteString value);
}
