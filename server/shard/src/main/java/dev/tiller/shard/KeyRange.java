package dev.tiller.shard;

/** The route keys from {@code start}, inclusive, to {@code end}, exclusive. */
public record KeyRange(long start, long end) {
  /** Returns whether the range includes {@code routeKey}. */
  public boolean contains(long routeKey) {
    return routeKey >= start && routeKey < end;
  }

  /** Returns whether the ranges share a route key. */
  public boolean overlaps(KeyRange other) {
    return start < other.end && other.start < end;
  }
}
