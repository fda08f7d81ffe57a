package dev.tiller.verifier.chaos;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The faults of a chaos run. docs/internals/testing.md describes them. */
public enum FaultKind {
  KILL,
  PAUSE,
  PARTITION,
  POWER_LOSS,
  WIPE,
  ROLLBACK,
  CORRUPT,
  CORRUPT_SHARDS,
  DISK_FULL,
  SLOW_DISK,
  SYNC_FAILURE,
  SPLIT,
  MERGE,
  MOVE,
  CONTROLLER_FAILOVER;

  /** Parses fault names, or {@code all} or {@code none}, ignoring case and surrounding blanks. */
  public static Set<FaultKind> parseNames(List<String> names) {
    Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
    for (String rawName : names) {
      String name = rawName.strip().toLowerCase(Locale.ROOT);
      List<FaultKind> matches =
          Arrays.stream(values())
              .filter(kind -> name.equals("all") || name.equals(kind.toString()))
              .toList();
      if (matches.isEmpty() && !name.equals("none")) {
        throw new IllegalArgumentException(
            "unknown fault '%s'; expected all, none or one of %s"
                .formatted(rawName, Arrays.toString(values())));
      }
      kinds.addAll(matches);
    }
    return kinds;
  }

  /**
   * Returns whether synced data is lost, which the guarantees allow for one replica of each shard
   * at a time.
   */
  boolean damagesDisk() {
    return this == WIPE || this == ROLLBACK || this == CORRUPT || this == CORRUPT_SHARDS;
  }

  boolean needsFaultInjector() {
    return EnumSet.of(PARTITION, POWER_LOSS, DISK_FULL, SLOW_DISK, SYNC_FAILURE).contains(this);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
