package dev.tiller.client.admin;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a redrive moves.
 *
 * @param targetQueue the destination, or null for the queue in which each message failed
 * @param maxCount the most messages to move. With 0, a new redrive only fixes its cutoff and
 *     returns a cursor.
 * @param cursor from {@link RedriveResult#cursor} to continue a redrive, or null to start one
 * @param timeout limits the whole call, which starts no step in its second half; null is no limit
 */
public record RedriveOptions(
    @Nullable String targetQueue,
    long maxCount,
    @Nullable String cursor,
    @Nullable Duration timeout) {
  /** Moves every dead letter back to the queue in which it failed. */
  public static final RedriveOptions DEFAULT = new RedriveOptions(null, Long.MAX_VALUE, null, null);

  /** Returns a copy with another destination. */
  public RedriveOptions withTargetQueue(@Nullable String targetQueue) {
    return new RedriveOptions(targetQueue, maxCount, cursor, timeout);
  }

  /** Returns a copy with another limit. */
  public RedriveOptions withMaxCount(long maxCount) {
    return new RedriveOptions(targetQueue, maxCount, cursor, timeout);
  }

  /** Returns a copy that continues a redrive. */
  public RedriveOptions withCursor(@Nullable String cursor) {
    return new RedriveOptions(targetQueue, maxCount, cursor, timeout);
  }

  /** Returns a copy with a timeout. */
  public RedriveOptions withTimeout(Duration timeout) {
    return new RedriveOptions(targetQueue, maxCount, cursor, timeout);
  }
}
