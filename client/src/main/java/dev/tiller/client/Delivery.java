package dev.tiller.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A message leased through {@link LowLevelClient#receive}. */
public interface Delivery extends ReceivedMessage {
  /** Returns the opaque, URL-safe lease. Any client with the same token can use it. */
  String lease();

  /** Returns the duration for which the lease was granted. */
  Duration leaseDuration();

  /** Returns whether this is a last attempt after an expiry, which should be processed alone. */
  boolean isolated();

  /**
   * Returns a copy of the key's state when it was leased, or null if it was unset. If a receive
   * returns several messages of one key, all carry the same state. Once one has changed it, a later
   * change fails with {@link ErrorCode#LEASE_EXPIRED} unless it is {@link StateChange#asChained}.
   */
  byte @Nullable [] state();
}
