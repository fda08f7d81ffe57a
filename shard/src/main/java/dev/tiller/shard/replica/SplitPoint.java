package dev.tiller.shard.replica;

/** Selects the first route key of a split's child. */
public sealed interface SplitPoint {
  /** Splits at {@code routeKey}, which must be inside the range and above its start. */
  record AtKey(long routeKey) implements SplitPoint {}

  /** Divides the recent load about evenly. */
  record ByLoad() implements SplitPoint {}

  /** Divides the checkpointed bytes about evenly. */
  record BySize() implements SplitPoint {}
}
