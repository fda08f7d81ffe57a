package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.POST;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.IdempotentMessage;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes of sends that need no producer. */
public final class IdempotentSendApi {
  /** Unlike a field, a header is ignored by earlier releases. */
  private static final String RETRY_AGE_HEADER = "Tiller-Retry-Age-Ms";

  private IdempotentSendApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(
        POST,
        "/v1/queues/:queue/messages",
        request -> sendMessage(request, request.getPathParameter("queue"), false));
    api.addRoute(
        POST,
        "/v1/topics/:topic/messages",
        request -> sendMessage(request, request.getPathParameter("topic"), true));
  }

  private static CompletableFuture<?> sendMessage(ApiRequest request, String name, boolean isTopic)
      throws IOException {
    IdempotentMessage message = request.parseBody(input -> parseMessage(input, name, isTopic));
    request.trackDisconnection();
    return ClientGroup.sendIdempotent(
            request.getClient(), List.of(message), findRetryAgeMs(request))
        .thenApply(
            receipts ->
                JsonOutput.createObject()
                    .put("message_id", receipts.get(0).messageId())
                    .put("duplicate", receipts.get(0).duplicate()));
  }

  private static @Nullable Long findRetryAgeMs(ApiRequest request) {
    String value = request.findHeader(RETRY_AGE_HEADER);
    if (value != null && !value.matches("[0-9]{1,12}")) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, RETRY_AGE_HEADER + " must be an integer of 1 to 12 digits");
    }
    return value == null ? null : Long.valueOf(value);
  }

  private static IdempotentMessage parseMessage(JsonInput input, String name, boolean isTopic)
      throws IOException {
    IdempotencyFields fields = new IdempotencyFields();
    Message message = input.readMessage(name, isTopic, fields);
    if (!message.queue().equals(name) || message.isTopic() != isTopic) {
      throw input.createError("the body and the path name different destinations");
    }
    if (fields.idempotencyKey == null) {
      throw input.createError("\"idempotency_key\" is required; a producer can send without one");
    }
    return new IdempotentMessage(message, fields.idempotencyKey, fields.createdAt);
  }

  private static final class IdempotencyFields implements JsonInput.ExtraFields {
    @Nullable String idempotencyKey;
    @Nullable Instant createdAt;

    @Override
    public void readField(JsonInput input, String field, String otherFields) throws IOException {
      switch (field) {
        case "idempotency_key" -> idempotencyKey = input.readText();
        case "created_at_ms" -> createdAt = Instant.ofEpochMilli(input.readLong());
        default ->
            throw input.createUnknownFieldError(otherFields + ", idempotency_key, created_at_ms");
      }
    }
  }
}
