package dev.tiller.shard.mutation;

/** A change of a shard's range, which follows the mutations of its log entry. */
public sealed interface RangeChange permits Split, Merge {}
