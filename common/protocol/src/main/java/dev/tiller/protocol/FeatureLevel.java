package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import org.jspecify.annotations.Nullable;

/**
 * The levels that decide what brokers may send to each other and replicate. A cluster's level never
 * decreases, and it rises only once no broker of a lower protocol version can run in the cluster.
 * Check it before <em>producing</em> a new field, row or request. Accept one from another broker or
 * from the disk without a check, because the local copy of the level may lag.
 */
public final class FeatureLevel {
  /** Brokers of protocol version 3 may be members. They store no level. */
  public static final int V3 = 3;

  /** The features of release 0.4.0. */
  public static final int V4 = 4;

  /** The fields that the fixes of release 0.5.0 need. */
  public static final int V5 = 5;

  /** The highest level of this release. A level needs the protocol version of the same number. */
  public static final int MAX = V5;

  private FeatureLevel() {}

  /** Returns the level that a protobuf field stands for, in which 0 is {@link #V3}. */
  public static int decodeLevel(int fieldValue) {
    return Math.max(V3, fieldValue);
  }

  /**
   * Returns the refusal of a feature whose level is not active, or null.
   *
   * @param feature a singular noun phrase, such as "a timer" or "ttl_ms"
   */
  public static @Nullable Failure checkLevel(int activeLevel, int requiredLevel, String feature) {
    return activeLevel >= requiredLevel
        ? null
        : Failures.create(
            FailureCode.UNSUPPORTED_VERSION,
            "%s needs feature level %d, but the cluster is at level %d; once every broker runs the new release, run \"tiller cluster upgrade\""
                .formatted(feature, requiredLevel, activeLevel));
  }
}
