package dev.tiller.protocol;

import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.MessageOptions;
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

  private static Failure createTooLarge(String quantity, long value, long limit) {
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

  /** Checks a send's sequences and messages. */
  public static @Nullable Failure checkSend(SendView send) {
    List<MessageView> messages = send.messages();
    if (messages.size() > Limits.MAX_MESSAGES_PER_SEND) {
      return createTooLarge("message count", messages.size(), Limits.MAX_MESSAGES_PER_SEND);
    }
    int headerCount = 0;
    for (int index = 0; index < messages.size(); index++) {
      if (messages.get(index).isTimer()) {
        return Failures.create(
            FailureCode.INVALID_REQUEST, "only a commit can set or cancel a timer");
      }
      headerCount += messages.get(index).content().getHeaderCount();
    }
    if (headerCount > Limits.MAX_HEADERS_PER_SEND) {
      return createTooLarge("header count of the send", headerCount, Limits.MAX_HEADERS_PER_SEND);
    }
    Failure failure = checkRange("first_sequence", send.firstSequence(), 1, Limits.MAX_SEQUENCE);
    return failure != null ? failure : checkMessages(messages, send.getSizeBytes());
  }

  /** Checks a commit's state and outputs. */
  public static @Nullable Failure checkCommit(CommitView commit) {
    if (commit.getStateBytes() > Limits.MAX_STATE_BYTES) {
      return createTooLarge("state size in bytes", commit.getStateBytes(), Limits.MAX_STATE_BYTES);
    }
    if (commit.outputs().size() > Limits.MAX_OUTPUTS_PER_COMMIT) {
      return createTooLarge("output count", commit.outputs().size(), Limits.MAX_OUTPUTS_PER_COMMIT);
    }
    if (commit.state() != null && commit.lease().unkeyed()) {
      return Failures.create(FailureCode.INVALID_REQUEST, "an unkeyed message cannot have state");
    }
    for (int index = 0; index < commit.outputs().size(); index++) {
      MessageView output = commit.outputs().get(index);
      if (output.isTimer() && !hasLeasedKey(output, commit.lease())) {
        return Failures.create(
            FailureCode.INVALID_REQUEST,
            commit.lease().unkeyed()
                ? "an unkeyed message cannot have timers"
                : "a timer must have the key of its commit");
      }
    }
    return checkMessages(commit.outputs(), commit.getSizeBytes());
  }

  /** Checks a message's TTL and the name of its timer. */
  public static @Nullable Failure checkOptions(MessageOptions options) {
    if (options.hasIdempotency()) {
      return Failures.create(
          FailureCode.INVALID_REQUEST,
          "only a send without a producer can have an idempotency key");
    }
    Failure failure = checkRange("ttl_ms", options.getTtlMs(), 0, Limits.MAX_TTL_MS);
    return failure == null && (options.getCancelsTimer() || !options.getTimerName().isEmpty())
        ? checkName("timer", options.getTimerName())
        : failure;
  }

  private static boolean hasLeasedKey(MessageView message, LeaseView lease) {
    return !lease.unkeyed()
        && message.routeKey() == lease.routeKey()
        && message.key().copyToByteString().equals(lease.key().copyToByteString());
  }

  private static @Nullable Failure checkMessages(List<MessageView> messages, long requestBytes) {
    for (int index = 0; index < messages.size(); index++) {
      Failure failure = checkMessage(messages.get(index));
      if (failure != null) {
        return failure;
      }
    }
    return requestBytes > Limits.MAX_REQUEST_BYTES
        ? createTooLarge("request size in bytes", requestBytes, Limits.MAX_REQUEST_BYTES)
        : null;
  }

  private static @Nullable Failure checkMessage(MessageView message) {
    MessageContent content = message.content();
    Failure failure =
        checkContent(
            content.getBodyBytes(),
            message.key().getLength(),
            content.getHeaderCount(),
            content.getHeaderTextBytes(),
            message.delayMs());
    if (failure == null && message.hasOptions()) {
      failure = checkOptions(message.options());
    }
    return failure != null || hasValidRouteKey(message)
        ? failure
        : Failures.create(
            FailureCode.INVALID_REQUEST,
            "route_key " + message.routeKey() + " does not match the message's key");
  }

  private static boolean hasValidRouteKey(MessageView message) {
    int queueId = RouteKeys.getQueueId(message.routeKey());
    return queueId >= RouteKeys.MISSING_QUEUE_ID
        && (message.isUnkeyed() || message.routeKey() == RouteKeys.ofKey(queueId, message.key()));
  }
}
