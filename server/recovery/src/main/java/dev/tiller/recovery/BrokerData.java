package dev.tiller.recovery;

import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.shard.mutation.Merge;
import dev.tiller.shard.mutation.Split;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What one broker has left on its disk. {@code toString} says where that is. */
interface BrokerData {
  /**
   * A replica's state after its last entry.
   *
   * @param splits those after its checkpoint; {@code rows} include the rows of their children
   */
  record Content(List<Split> splits, @Nullable Merge lastMerge, RowScanner rows) {}

  /** Returns the broker's ID and metadata cache, or the default instance if it never joined. */
  SavedMembership readMembership();

  List<StoppedReplica> listReplicas();

  /** Returns where the WAL ends, or nothing if it is damaged. */
  OptionalLong findWalEnd();

  /** Returns a replica's content, which is readable until {@link #releaseResources}. */
  Content readContent(int shardId);

  /** Frees memory and files until the next call of another method. */
  void releaseResources();
}
