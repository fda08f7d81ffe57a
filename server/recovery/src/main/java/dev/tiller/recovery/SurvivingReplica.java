package dev.tiller.recovery;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.CorruptionException;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A replica in one of the given directories. */
final class SurvivingReplica {
  /** Orders the replicas that have one route key. A split's child is newer than its parent. */
  static final Comparator<SurvivingReplica> BY_RECENCY =
      Comparator.<SurvivingReplica>comparingLong(replica -> replica.range.start())
          .thenComparingLong(replica -> replica.log.last().getTerm())
          .thenComparingLong(replica -> replica.log.last().getIndex());

  final BrokerData broker;
  final int brokerId;
  final StoppedReplica log;

  /** It may lack every recent version of a row, so it is no state that the shard has had. */
  final boolean hasStaleRows;

  /** The replica's own shard and the children of the splits in its log, by start key. */
  final NavigableMap<Long, Integer> shardIdsByStartKey = new TreeMap<>();

  final Map<Long, ShardRow> shardRowsByStartKey = new HashMap<>();

  /** Includes the merges in its log, like {@link #rangeVersion}. */
  KeyRange range;

  long rangeVersion;

  /** Why some rows cannot be read, or null. */
  @Nullable String damage;

  /** Takes the {@code featureLevel} of the broker's metadata cache. */
  SurvivingReplica(BrokerData broker, int brokerId, StoppedReplica log, int featureLevel) {
    this.broker = broker;
    this.brokerId = brokerId;
    this.log = log;
    range = log.range();
    rangeVersion = log.rangeVersion();
    hasStaleRows =
        switch (log.omissions()) {
          case NONE, INSERTS -> false;
          case ANY_WRITES -> true;
          case UNKNOWN -> featureLevel < FeatureLevel.V4;
        };
    shardIdsByStartKey.put(log.range().start(), log.shardId());
  }

  boolean isUsable() {
    return damage == null && !hasStaleRows;
  }

  /** Returns whether it lacks committed entries, and so the rows that they delete. */
  boolean isIncomplete() {
    return log.omissions() != StoppedReplica.Omissions.NONE;
  }

  /** Returns the range of the shard that has {@code routeKey} in this replica's history. */
  KeyRange findOwnRange(long routeKey) {
    Long endKey = shardIdsByStartKey.higherKey(routeKey);
    return new KeyRange(
        requireNonNull(shardIdsByStartKey.floorKey(routeKey)),
        endKey == null ? range.end() : endKey);
  }

  /**
   * Passes the content to {@code reader}.
   *
   * @throws DamagedReplicaException if it is unreadable; the replica is then no longer usable
   */
  void readContent(ContentReader reader) throws IOException {
    try {
      reader.readContent(broker.readContent(log.shardId()));
    } catch (CorruptionException | MalformedBufferException e) {
      damage = "shard %d in %s is damaged: %s".formatted(log.shardId(), broker, e.getMessage());
      throw new DamagedReplicaException(damage, e);
    }
  }

  interface ContentReader {
    void readContent(BrokerData.Content content) throws IOException;
  }
}
