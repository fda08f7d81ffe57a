package dev.tiller.protocol.packed;

import static dev.tiller.protocol.Validation.checkContent;
import static dev.tiller.protocol.Validation.checkName;
import static dev.tiller.protocol.Validation.checkRange;
import static dev.tiller.protocol.Validation.createTooLarge;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.MessageOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks sends and commits against {@link Limits}. Each method returns the refusal, or null. */
public final class ViewValidation {
  private ViewValidation() {}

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

  private static @Nullable Failure checkOptions(MessageOptions options) {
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
