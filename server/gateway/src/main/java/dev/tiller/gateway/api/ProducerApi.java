package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static java.util.Objects.requireNonNullElse;

import dev.tiller.client.admin.ProducerAdmin;
import dev.tiller.client.admin.ProducerInfo;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The routes that open, reset, inspect and delete producers. */
public final class ProducerApi {
  private static final int DEFAULT_LIMIT = 100;

  private record CloseBody(long epoch, long unstoredSequence) {}

  private ProducerApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(POST, "/v1/producers", ProducerApi::openAnonymousSession);
    api.addRoute(POST, "/v1/producers/:id/close", ProducerApi::closeSession);
    api.addRoute(POST, "/v1/producers/:id/open", ProducerApi::openProducer, "ticket");
    api.addRoute(POST, "/v1/producers/:id/reset", ProducerApi::resetProducer, "ticket");
    api.addRoute(GET, "/v1/producers", ProducerApi::listProducers, "after", "limit");
    api.addRoute(
        GET, "/v1/producers/:id", request -> getAdmin(request).describeProducer(getName(request)));
    api.addRoute(DELETE, "/v1/producers/:id", ProducerApi::deleteProducer, "epoch", "ticket");
  }

  private static CompletableFuture<?> openAnonymousSession(ApiRequest request) throws IOException {
    Optional<String> queue =
        request.parseBody(input -> input.readSingleField("queue", JsonInput::readText));
    return request.getClient().getLowLevelClient().openAnonymousSession(queue.orElse(null));
  }

  private static CompletableFuture<?> closeSession(ApiRequest request) throws IOException {
    CloseBody body = request.parseBody(ProducerApi::parseCloseBody);
    return ClientGroup.closeSessionUnlessStored(
        request.getClient(), getName(request), body.epoch(), body.unstoredSequence());
  }

  private static CloseBody parseCloseBody(JsonInput input) throws IOException {
    long epoch = 0;
    long sequence = 0;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "epoch" -> epoch = input.readLong();
        case "unstored_sequence" -> sequence = input.readLong();
        default -> throw input.createUnknownFieldError("epoch, unstored_sequence");
      }
    }
    return new CloseBody(epoch, sequence);
  }

  private static CompletableFuture<?> openProducer(ApiRequest request) throws IOException {
    long previousEpoch =
        request
            .parseBody(input -> input.readSingleField("previous_epoch", JsonInput::readLong))
            .orElse(0L);
    return request.startConditionalWrite(
        () ->
            ClientGroup.openProducerIfCurrent(request.getClient(), getName(request), previousEpoch),
        () ->
            request.getClient().getLowLevelClient().openProducer(getName(request), previousEpoch));
  }

  private static CompletableFuture<?> resetProducer(ApiRequest request) throws IOException {
    long nextSequence =
        request.parseBody(
            input ->
                input
                    .readSingleField("next_sequence", JsonInput::readLong)
                    .orElseThrow(() -> input.createError("\"next_sequence\" is required")));
    return request.startGuardedWrite(
        () ->
            request.getClient().getLowLevelClient().resetProducer(getName(request), nextSequence));
  }

  private static CompletableFuture<?> listProducers(ApiRequest request) {
    int limit = request.getIntParameter("limit", DEFAULT_LIMIT);
    String after = requireNonNullElse(request.findQueryParameter("after"), "");
    return request
        .cancelOnDisconnect(getAdmin(request).listProducers(after, limit))
        .thenApply(
            producers ->
                JsonOutput.createObject()
                    .putPOJO("producers", producers)
                    .put(
                        "next_after",
                        producers.isEmpty() || (producers.size() < limit && !request.isReplyFull())
                            ? null
                            : producers.get(producers.size() - 1).name()));
  }

  private static CompletableFuture<?> deleteProducer(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    ProducerAdmin admin = getAdmin(request);
    String name = getName(request);
    return request.startGuardedWrite(
        "epoch",
        request.findLongParameter("epoch"),
        () -> admin.describeProducer(name).thenApply(ProducerInfo::epoch),
        epoch -> admin.deleteProducer(name, epoch));
  }

  private static String getName(ApiRequest request) {
    return request.getPathParameter("id");
  }

  private static ProducerAdmin getAdmin(ApiRequest request) {
    return request.getClient().getAdminClient().getProducerAdmin();
  }
}
