package dev.tiller.shard.mutation;

/**
 * Extends a shard over the ranges of the retired shards that follow it. No row comes with them.
 *
 * @param rangeVersion exceeds that of the shard and of each retired one
 */
public record Merge(long endKey, long rangeVersion) implements RangeChange {}
