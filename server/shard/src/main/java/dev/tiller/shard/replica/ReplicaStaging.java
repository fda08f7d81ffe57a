package dev.tiller.shard.replica;

import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores the first rows of replicas that exceed memory, also before {@link ReplicaManager#start}.
 * Staged rows are invisible, and a restart deletes them. Thread-safe; futures complete on an
 * arbitrary thread.
 */
public interface ReplicaStaging {
  /** Adds rows, unless their replica was discarded. Methods block. Not thread-safe. */
  interface RowWriter extends AutoCloseable {
    /** Adds a row. Those of one table must be consecutive and in order. */
    void writeRow(Row row) throws IOException;

    /** Stores the remaining rows. The future completes once all are stored. */
    CompletableFuture<Void> finish();

    /** Drops the remaining rows. */
    @Override
    void close();
  }

  /** The rows of one shard. Only the first of the last two methods has an effect. */
  interface StagedReplica {
    RowWriter createWriter();

    /** Like {@link ReplicaManager#createReplica}, with the rows written so far. */
    CompletableFuture<Void> createReplica(List<Integer> voterIds);

    /** Deletes the rows, and frees the range at once. */
    void discardRows();
  }

  /** Reserves {@code range}, or returns null if the broker holds an overlapping one. */
  @Nullable StagedReplica stageReplica(int shardId, KeyRange range);

  /** Returns how many bytes of rows fit on the disk, including those it has. It blocks. */
  long getCapacityBytes();
}
