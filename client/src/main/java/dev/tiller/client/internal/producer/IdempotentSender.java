package dev.tiller.client.internal.producer;

import com.google.protobuf.ByteString;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.Message;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.client.internal.lowlevel.DestinationAdmission;
import dev.tiller.client.proxy.spi.IdempotentMessage;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.Idempotency;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks and copies idempotent sends on the caller's thread, and starts them. Thread-safe. */
public final class IdempotentSender {
  private static final int MAX_MESSAGES_PER_CALL = 10;

  private final ClientContext context;
  private final SendBuffer buffer;
  private final Semaphore reserveQuota;
  private final DestinationAdmission admission;
  private final IdempotentBatcher batcher;

  /** Creates the sender of one client. */
  public IdempotentSender(
      ClientContext context, SendBuffer buffer, DestinationAdmission admission) {
    this.context = context;
    this.buffer = buffer;
    this.admission = admission;
    reserveQuota = buffer.createReserveQuota();
    batcher = new IdempotentBatcher(context);
  }

  /** Sends an application's message. Like a producer, it waits for space in the send buffer. */
  public CompletableFuture<IdempotentReceipt> sendMessage(
      Message message, String idempotencyKey, @Nullable Instant createdAt) {
    return ClientCall.catchRefusal(
        () -> {
          Message intercepted =
              AbstractProducer.interceptMessage(
                  context.getInterceptor()::onIdempotentSend, message);
          MessageView staged =
              stageMessage(new IdempotentMessage(intercepted, idempotencyKey, createdAt));
          SendBuffer.Allocation allocation =
              buffer.allocateBytes(staged.getSizeBytes(), reserveQuota);
          return startCall(
              StagedMessage.getCatalogName(intercepted),
              List.of(staged),
              null,
              receipts -> receipts.get(0),
              allocation::releaseBytes);
        });
  }

  /** See {@link dev.tiller.client.proxy.ClientGroup#sendIdempotent}. */
  public CompletableFuture<List<IdempotentReceipt>> sendMessages(
      List<IdempotentMessage> messages, @Nullable Long retryAgeMs) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(
              Validation.checkRange("message count", messages.size(), 1, MAX_MESSAGES_PER_CALL));
          IdempotentMessage first = messages.get(0);
          List<MessageView> staged = new ArrayList<>(messages.size());
          for (IdempotentMessage message : messages) {
            if (!hasEqualRouteKey(first, message)) {
              throw new TillerException(
                  ErrorCode.INVALID_REQUEST,
                  "the messages must have the same queue and key, or else the same idempotency key");
            }
            staged.add(stageMessage(message));
          }
          return startCall(
              StagedMessage.getCatalogName(first.message()),
              staged,
              retryAgeMs,
              Function.identity(),
              () -> {});
        });
  }

  private static boolean hasEqualRouteKey(IdempotentMessage first, IdempotentMessage second) {
    String key = first.message().key();
    return first.message().queue().equals(second.message().queue())
        && first.message().isTopic() == second.message().isTopic()
        && Objects.equals(key, second.message().key())
        && (key != null || Objects.equals(first.idempotencyKey(), second.idempotencyKey()));
  }

  private MessageView stageMessage(IdempotentMessage message) {
    Instant createdAt = message.createdAt();
    long createdAtMs =
        createdAt == null
            ? context.getLoop().getWallClockMs()
            : TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, createdAt));
    // On the wire, 0 would stand for an unknown time.
    Errors.throwIfRefused(
        Validation.checkRange("created_at_ms", createdAtMs, 1, IdempotentSends.MAX_CREATED_AT_MS));
    String key = StagedMessage.checkText("idempotency_key", message.idempotencyKey());
    IdempotentMessage.Attempt attempt = message.attempt();
    Idempotency idempotency =
        Idempotency.newBuilder()
            .setKey(ByteString.copyFromUtf8(key))
            .setCreatedAtMs(createdAtMs)
            .setInvocationHash(message.invocationHash())
            .setAttemptId(attempt == null ? 0 : attempt.attemptId())
            .setExecutionId(attempt == null ? 0 : attempt.executionId())
            .setEntryIndex(message.entryIndex())
            .setNamespace(Idempotency.Namespace.valueOf(message.namespace().name()))
            .setExactWindowMs(
                (int)
                    Errors.toCheckedMs("exact_window_ms", message.exactWindow(), Integer.MAX_VALUE))
            .build();
    Errors.throwIfRefused(IdempotentSends.checkIdempotency(idempotency));
    return IdempotentSends.addIdempotency(
        StagedMessage.copyOf(message.message()).content(), idempotency);
  }

  private <T> CompletableFuture<T> startCall(
      String queue,
      List<MessageView> messages,
      @Nullable Long retryAgeMs,
      Function<List<IdempotentReceipt>, T> converter,
      Runnable onEnded) {
    return ClientCall.start(
        context,
        operation ->
            operation.requireFeatureLevel(
                FeatureLevel.V4,
                IdempotentSends.FEATURE,
                new IdempotentCall<>(
                        context,
                        batcher,
                        admission,
                        operation,
                        queue,
                        messages,
                        retryAgeMs,
                        converter)
                    ::startSend),
        onEnded);
  }
}
