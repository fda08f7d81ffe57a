package dev.tiller.shard.replica;

import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.io.IOException;
import java.util.List;

/**
 * The states that a broker's replicas had at the newest cut. They outlast moves and splits, but not
 * a restart, a nearly full disk or {@link #RETENTION_MS} without a {@link #listCuts}. Thread-safe.
 */
public interface CutSource {
  int RETENTION_MS = 60_000;

  /** One shard's state. The ranges of all shards at one cut cover each route key once. */
  interface ShardCut {
    int getShardId();

    KeyRange getRange();

    /** Returns an estimate of the size of the rows. */
    long getSizeBytes();

    /** Starts at the first row. */
    RowCursor openRows();
  }

  /** Reads rows in key order. */
  interface RowCursor {
    /**
     * Returns the next page, or no rows after the last. It blocks.
     *
     * @throws IOException if the cut was released or its rows are damaged
     */
    List<Row> readRows() throws IOException;
  }

  /** Returns the highest number of a cut that a replica has applied in this process, or 0. */
  long getLastCutNumber();

  /** Returns the shards that have reached the cut, and restarts its retention time. */
  List<ShardCut> listCuts(long cutNumber);

  /** Counts bytes of a backup, and returns the bytes per second that the disk has left for it. */
  long recordCopiedBytes(long sizeBytes);

  /** Frees the disk space that the cuts up to {@code cutNumber} retain. */
  void releaseCuts(long cutNumber);
}
