package dev.tiller.replication.rows;

/** Gives the route keys from {@code splitKey} upward to a new shard, after an entry's mutations. */
public record Split(int childShardId, long splitKey) {}
