package dev.tiller.client.admin;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import org.jspecify.annotations.Nullable;

/**
 * What one call of a redrive did.
 *
 * @param movedCount the messages that are stored at their destinations. After {@code
 *     OUTCOME_UNKNOWN} it leaves out the last step, which a call with {@code cursor} counts within
 *     10 minutes.
 * @param skippedCount the messages left in keys that were leased or whose first message has no
 *     permitted destination
 * @param cursor continues the redrive with the same cutoff, or null if it has visited every key
 * @param failure why the call stopped, or else why the first message was refused, or null
 */
public record RedriveResult(
    long movedCount,
    long skippedCount,
    @Nullable String cursor,
    @Nullable TillerException failure) {
  /**
   * Returns {@link #movedCount}, or throws {@link #failure} with the counts added to its detail.
   */
  public long getMovedCountOrThrow() {
    if (failure == null) {
      return movedCount;
    }
    throw new TillerException(
        failure.getCode(),
        "the redrive moved %s%d messages and skipped %d; %s"
            .formatted(
                failure.getCode() == ErrorCode.OUTCOME_UNKNOWN ? "at least " : "",
                movedCount,
                skippedCount,
                failure.getDetail()));
  }
}
