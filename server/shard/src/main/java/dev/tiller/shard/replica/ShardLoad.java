package dev.tiller.shard.replica;

/**
 * The leader and the load that the controller expects of a shard.
 *
 * @param leaderId 0 if it is unknown
 */
public record ShardLoad(int shardId, int leaderId, float operationsPerS) {
  /** Following a shard costs about this fraction of leading it. */
  public static final double FOLLOWER_COST = 0.25;
}
