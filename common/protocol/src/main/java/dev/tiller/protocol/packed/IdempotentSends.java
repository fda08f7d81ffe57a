package dev.tiller.protocol.packed;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Idempotency;
import dev.tiller.protocol.wire.MessageOptions;
import dev.tiller.protocol.wire.QueueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The limits, routing and validation of idempotent sends, which clients and brokers share. */
public final class IdempotentSends {
  /** Names the feature in the refusal of a cluster with a lower feature level. */
  public static final String FEATURE = "an idempotent send";

  public static final int MAX_KEY_BYTES = 256;
  public static final int MAX_BATCH_ENTRY_COUNT = 10;
  public static final long MIN_WINDOW_MS = 1000;
  public static final long DEFAULT_WINDOW_MS = TimeUnit.DAYS.toMillis(1);
  public static final long MAX_WINDOW_MS = TimeUnit.DAYS.toMillis(366);

  /** The end of the year 9999. */
  public static final long MAX_CREATED_AT_MS = 253_402_300_799_999L;

  private IdempotentSends() {}

  /** Returns how long a queue keeps its records at least. */
  public static long getWindowMs(QueueSettings settings) {
    long windowMs = settings.getIdempotencyWindowMs();
    return windowMs == 0 ? DEFAULT_WINDOW_MS : windowMs;
  }

  /** Checks a queue's setting. */
  public static @Nullable Failure checkWindow(long windowMs) {
    return Validation.checkRange("idempotency_window_ms", windowMs, MIN_WINDOW_MS, MAX_WINDOW_MS);
  }

  /** Returns whether {@code send} is deduplicated by idempotency keys instead of sequences. */
  public static boolean isIdempotent(SendView send) {
    return !send.messages().isEmpty() && send.messages().get(0).options().hasIdempotency();
  }

  /** Returns whether messages with different {@code entry_index} values share the record. */
  public static boolean isBatchEntry(Idempotency idempotency) {
    return idempotency.getNamespace() == Idempotency.Namespace.SQS_BATCH_INVOCATION;
  }

  /** Returns the route key of an idempotent message, which is equal in all its attempts. */
  public static long computeRouteKey(int queueId, MessageView message) {
    return message.isUnkeyed()
        ? RouteKeys.ofKey(queueId, message.options().getIdempotency().getKey())
        : RouteKeys.ofKey(queueId, message.key());
  }

  /** Returns {@code send} with its messages as they are stored. */
  public static SendView removeIdempotency(SendView send) {
    List<MessageView> messages = new ArrayList<>(send.messages().size());
    for (MessageView message : send.messages()) {
      messages.add(withOptions(message, message.options().toBuilder().clearIdempotency().build()));
    }
    return new SendView(messages, send.session(), send.epoch(), send.firstSequence(), 0);
  }

  /** Returns a copy of {@code message} that has {@code idempotency}. */
  public static MessageView addIdempotency(MessageView message, Idempotency idempotency) {
    return withOptions(message, message.options().toBuilder().setIdempotency(idempotency).build());
  }

  /** Checks {@code send}, for which {@link #removeIdempotency} has returned {@code plainSend}. */
  public static @Nullable Failure checkSend(SendView send, SendView plainSend) {
    Failure failure = ViewValidation.checkSend(plainSend);
    int queueId = RouteKeys.getQueueId(send.messages().get(0).routeKey());
    for (int index = 0; failure == null && index < send.messages().size(); index++) {
      MessageView message = send.messages().get(index);
      failure = checkIdempotency(message.options().getIdempotency());
      if (failure == null && message.routeKey() != computeRouteKey(queueId, message)) {
        failure =
            Failures.create(
                FailureCode.INVALID_REQUEST,
                "route_key %d does not match the send's queue and the message's keys"
                    .formatted(message.routeKey()));
      }
    }
    return failure;
  }

  /** Checks the parameters of one message. */
  public static @Nullable Failure checkIdempotency(Idempotency idempotency) {
    if (idempotency.getNamespace() == Idempotency.Namespace.UNRECOGNIZED) {
      return Failures.create(
          FailureCode.INVALID_REQUEST,
          "namespace " + idempotency.getNamespaceValue() + " is unknown");
    }
    Failure failure =
        Validation.checkRange(
            "idempotency_key size in bytes", idempotency.getKey().size(), 1, MAX_KEY_BYTES);
    boolean isBatchEntry = isBatchEntry(idempotency);
    if (failure == null) {
      // The record of a batch has no content hash.
      failure =
          Validation.checkRange(
              "exact_window_ms",
              idempotency.getExactWindowMs(),
              isBatchEntry ? 1 : 0,
              DEFAULT_WINDOW_MS);
    }
    if (failure == null) {
      failure =
          Validation.checkRange(
              "entry_index",
              idempotency.getEntryIndex(),
              0,
              isBatchEntry ? MAX_BATCH_ENTRY_COUNT - 1 : 0);
    }
    return failure != null
        ? failure
        : Validation.checkRange(
            "created_at_ms", idempotency.getCreatedAtMs(), 0, MAX_CREATED_AT_MS);
  }

  private static MessageView withOptions(MessageView message, MessageOptions options) {
    return new MessageView(
        message.routeKey(), message.delayMs(), message.key(), message.content(), options);
  }
}
