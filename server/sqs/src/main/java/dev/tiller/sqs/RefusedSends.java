package dev.tiller.sqs;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts the attempts of recent SDK calls that this gateway has refused. An attempt that is not
 * counted here may still be in transit or in a paused broker, and be stored later. Thread-safe.
 */
final class RefusedSends {
  /** About 6 MB. The retries of an evicted call have an unknown outcome. */
  private static final int MAX_CALL_COUNT = 32_768;

  /** All attempts up to the value were refused. Ordered by the time of the last refusal. */
  private final Map<String, Integer> attemptCountsByCall = new LinkedHashMap<>();

  /** Returns whether that attempt is recorded, so that a proxy's copy of it must have no effect. */
  synchronized boolean isRefused(String callKey, int attemptNumber) {
    return attemptNumber <= attemptCountsByCall.getOrDefault(callKey, 0);
  }

  /**
   * Records an attempt that has ended without an effect.
   *
   * @param callKey identifies the messages of one call in all its attempts
   * @param attemptNumber 1 for the first attempt
   * @return whether all earlier attempts are recorded too
   */
  synchronized boolean recordRefusal(String callKey, int attemptNumber) {
    Integer refusedCount = attemptCountsByCall.remove(callKey);
    if (attemptNumber != 1 && (refusedCount == null || refusedCount != attemptNumber - 1)) {
      return false;
    }
    attemptCountsByCall.put(callKey, attemptNumber);
    if (attemptCountsByCall.size() > MAX_CALL_COUNT) {
      attemptCountsByCall.remove(attemptCountsByCall.keySet().iterator().next());
    }
    return true;
  }
}
