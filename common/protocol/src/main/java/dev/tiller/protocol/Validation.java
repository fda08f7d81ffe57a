package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks requests against {@link Limits}. Each method returns the refusal, or null if valid. */
public final class Validation {
  private Validation() {}

  /** Checks a name. {@code kind} says what it names, such as "queue". */
  public static @Nullable Failure checkName(String kind, String name) {
    if (isValidName(name)) {
      return null;
    }
    String excerpt = name.substring(0, Math.min(name.length(), Limits.MAX_NAME_LENGTH));
    return Failures.create(
        FailureCode.INVALID_REQUEST,
        ("%s name \"%s\" must have 1 to %d characters from A-Z a-z 0-9 _ . : - and start with a"
                + " letter, digit or underscore")
            .formatted(kind, excerpt.replaceAll("\\p{Cc}", "?"), Limits.MAX_NAME_LENGTH));
  }

  /** Every timer of a commit has a name, for which a regular expression is too slow. */
  private static boolean isValidName(String name) {
    boolean isValid = !name.isEmpty() && name.length() <= Limits.MAX_NAME_LENGTH;
    for (int index = 0; isValid && index < name.length(); index++) {
      char character = name.charAt(index);
      isValid =
          (character < 0x80 && Character.isLetterOrDigit(character))
              || character == '_'
              || (index > 0 && ".:-".indexOf(character) >= 0);
    }
    return isValid;
  }

  /** Checks an unsigned queue ID of a request, which has 31 bits. */
  public static @Nullable Failure checkQueueId(String parameter, int queueId) {
    return checkRange(parameter, Integer.toUnsignedLong(queueId), 0, Integer.MAX_VALUE);
  }

  /** Does {@link #checkQueueId} for each of {@code queueIds}. */
  public static @Nullable Failure checkQueueIds(List<Integer> queueIds) {
    Failure failure = null;
    for (int index = 0; failure == null && index < queueIds.size(); index++) {
      failure = checkQueueId("a queue ID", queueIds.get(index));
    }
    return failure;
  }

  /** Checks a lease duration, where 0 selects the queue's setting. */
  public static @Nullable Failure checkLeaseMs(long leaseMs) {
    return leaseMs == 0
        ? null
        : checkRange("lease_ms", leaseMs, Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS);
  }

  /** Checks that {@code value} lies between {@code min} and {@code max}, inclusive. */
  public static @Nullable Failure checkRange(String parameter, long value, long min, long max) {
    return value >= min && value <= max
        ? null
        : Failures.create(
            FailureCode.INVALID_REQUEST,
            "%s is %d but must be from %d to %d".formatted(parameter, value, min, max));
  }

  /** Returns the refusal of a {@code quantity} whose {@code value} exceeds {@code limit}. */
  public static Failure createTooLarge(String quantity, long value, long limit) {
    return Failures.create(
        FailureCode.TOO_LARGE, "%s is %d but the limit is %d".formatted(quantity, value, limit));
  }

  /** Refuses the deletion or purge of a queue that has deletion protection. */
  public static @Nullable Failure checkUnprotected(QueueDescriptor queue) {
    return queue.getSettings().getDeletionProtection()
        ? Failures.create(
            FailureCode.CONFLICT,
            "queue \"" + queue.getName() + "\" has deletion_protection; set it to false first")
        : null;
  }

  /** Checks the sizes and the delay of a message. */
  public static @Nullable Failure checkContent(
      int bodyBytes, int keyBytes, int headerCount, long headerBytes, long delayMs) {
    if (bodyBytes > Limits.MAX_BODY_BYTES) {
      return createTooLarge("body size in bytes", bodyBytes, Limits.MAX_BODY_BYTES);
    }
    if (keyBytes > Limits.MAX_KEY_BYTES) {
      return createTooLarge("key size in bytes", keyBytes, Limits.MAX_KEY_BYTES);
    }
    if (headerCount > Limits.MAX_HEADER_COUNT) {
      return createTooLarge("header count", headerCount, Limits.MAX_HEADER_COUNT);
    }
    if (headerBytes > Limits.MAX_HEADER_BYTES) {
      return createTooLarge("header size in bytes", headerBytes, Limits.MAX_HEADER_BYTES);
    }
    return checkRange("delay_ms", delayMs, 0, Limits.MAX_DELAY_MS);
  }
}
