package dev.tiller.shard;

import dev.tiller.protocol.wire.Quota;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable set of quotas, of which no prefix starts with another. */
public record Quotas(NavigableMap<String, Quota> byPrefix) {
  public static final Quotas NONE = new Quotas(Collections.emptyNavigableMap());

  /** Returns the quota of a queue or topic, or null. */
  public @Nullable Quota findQuota(String name) {
    Map.Entry<String, Quota> entry = byPrefix.floorEntry(name);
    return entry != null && name.startsWith(entry.getKey()) ? entry.getValue() : null;
  }

  /** Returns a copy in which {@code prefix} has {@code quota}, or none if that is null. */
  public Quotas withQuota(String prefix, @Nullable Quota quota) {
    NavigableMap<String, Quota> copy = new TreeMap<>(byPrefix);
    copy.compute(prefix, (unused, previous) -> quota);
    return copy.isEmpty() ? NONE : new Quotas(Collections.unmodifiableNavigableMap(copy));
  }
}
