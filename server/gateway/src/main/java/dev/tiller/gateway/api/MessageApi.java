package dev.tiller.gateway.api;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import dev.tiller.client.CommitReceipt;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.SendReceipt;
import dev.tiller.gateway.http.ApiRequest;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.http.Problem;
import dev.tiller.gateway.json.JsonOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The routes of producers and workers. */
public final class MessageApi {

  private MessageApi() {}

  public static void addRoutes(ApiRouter api) {
    api.addRoute(POST, "/v1/leases/:lease/commit", MessageApi::commitLease);
    api.addRoute(POST, "/v1/commits", MessageApi::commitLeases);
    api.addRoute(POST, "/v1/producers/:id/send", MessageApi::sendMessages);
    api.addRoute(POST, "/v1/queues/:queue/receive", MessageApi::receiveMessages);
    api.addRoute(POST, "/v1/leases/:lease/release", MessageApi::releaseLease);
    api.addRoute(POST, "/v1/leases/:lease/renew", MessageApi::renewLease);
    api.addRoute(POST, "/v1/renewals", MessageApi::renewLeases);
    api.addRoute(POST, "/v1/leases/:lease/nack", MessageApi::nackLease);
    api.addRoute(GET, "/v1/queues/:queue/keys/:key/state", MessageApi::readState);
  }

  private static CompletableFuture<?> sendMessages(ApiRequest request) throws IOException {
    RequestBodies.Send send = request.parseBody(RequestBodies::parseSend);
    OperationMemory.reserveLookups(request, send.messages().stream());
    return getOperations(request)
        .send(request.getPathParameter("id"), send.epoch(), send.firstSequence(), send.messages())
        .thenApply(
            receipts ->
                Map.of("results", receipts.stream().map(MessageApi::formatReceipt).toList()));
  }

  private static Object formatReceipt(SendReceipt receipt) {
    return JsonOutput.createObject()
        .put("sequence", receipt.sequence())
        .put("duplicate", receipt.duplicate());
  }

  private static CompletableFuture<?> receiveMessages(ApiRequest request) throws IOException {
    String queue = request.getPathParameter("queue");
    return Receives.startReceive(
            request, request.parseBody(input -> RequestBodies.parseReceive(input, queue)))
        .thenApply(Receives::formatReply);
  }

  private static CompletableFuture<?> commitLease(ApiRequest request) throws IOException {
    String lease = request.getPathParameter("lease");
    return startCommit(
        request, request.parseBody(input -> RequestBodies.parseCommit(input, lease)));
  }

  /** Starts independent commits together, so that they share one round trip and one flush. */
  private static CompletableFuture<?> commitLeases(ApiRequest request) throws IOException {
    RequestBodies.CommitBatch batch = request.parseBatchBody(RequestBodies::parseCommits);
    List<RequestBodies.BatchElement> elements = batch.elements();
    Stream<Message> outputs =
        elements.stream()
            .flatMap(
                element ->
                    element instanceof RequestBodies.Commit commit
                        ? commit.outputs().stream()
                        : Stream.empty());
    OperationMemory.reserveOperations(request, elements.size());
    OperationMemory.reserveLookups(request, outputs);
    List<CompletableFuture<Object>> results = new ArrayList<>();
    for (RequestBodies.BatchElement element : elements) {
      CompletableFuture<CommitReceipt> result =
          element instanceof RequestBodies.RefusedCommit refused
              ? CompletableFuture.failedFuture(refused.refusal())
              : startCommit(request, (RequestBodies.Commit) element);
      results.add(
          result.handle(
              (receipt, failure) -> failure == null ? receipt : Problem.fromFailure(failure)));
    }
    CompletableFuture<List<Object>> commits = FutureLists.collectResults(results);
    RequestBodies.Receive receive = batch.receive();
    if (receive == null) {
      return commits.thenApply(list -> Map.of("results", list));
    }
    return commits.thenCombine(
        Receives.joinCommits(
            Receives.startReceive(request, receive),
            receive.options().waitTime(),
            commits,
            getOperations(request)::release),
        (list, reply) -> reply.putPOJO("results", list));
  }

  private static CompletableFuture<CommitReceipt> startCommit(
      ApiRequest request, RequestBodies.Commit commit) {
    return getOperations(request)
        .commit(
            commit.lease(),
            commit.messageCount(),
            commit.stateChange(),
            commit.outputs(),
            commit.timers());
  }

  private static CompletableFuture<?> releaseLease(ApiRequest request) throws IOException {
    request.requireEmptyBody();
    return getOperations(request).release(request.getPathParameter("lease"));
  }

  private static CompletableFuture<?> renewLease(ApiRequest request) throws IOException {
    return getOperations(request)
        .renew(request.getPathParameter("lease"), request.parseBody(RequestBodies::parseRenew))
        .thenApply(remaining -> Map.of());
  }

  /** Starts all renewals at once, so that one on an unavailable shard delays no other. */
  private static CompletableFuture<?> renewLeases(ApiRequest request) throws IOException {
    List<RequestBodies.Renewal> renewals = request.parseBody(RequestBodies::parseRenewals);
    OperationMemory.reserveOperations(request, renewals.size());
    List<CompletableFuture<Object>> results = new ArrayList<>();
    for (RequestBodies.Renewal renewal : renewals) {
      results.add(
          getOperations(request)
              .renew(renewal.lease(), renewal.leaseDuration())
              .handle(
                  (remaining, failure) ->
                      failure == null
                          ? Map.of("remaining_ms", remaining.toMillis())
                          : Problem.fromFailure(failure)));
    }
    return FutureLists.collectResults(results).thenApply(list -> Map.of("results", list));
  }

  private static CompletableFuture<?> nackLease(ApiRequest request) throws IOException {
    RequestBodies.Nack nack = request.parseBody(RequestBodies::parseNack);
    String lease = request.getPathParameter("lease");
    return switch (nack.action()) {
      case RETRY -> getOperations(request).nack(lease, nack.delay(), nack.error());
      case DEFER -> getOperations(request).defer(lease, Objects.requireNonNull(nack.delay()));
      case DEAD_LETTER -> getOperations(request).deadLetter(lease, nack.error());
      case PARK -> getOperations(request).park(lease, nack.error());
    };
  }

  private static CompletableFuture<?> readState(ApiRequest request) {
    return getOperations(request)
        .readState(request.getPathParameter("queue"), request.getPathParameter("key"))
        .thenApply(
            state -> JsonOutput.putBytes(JsonOutput.createObject(), "state", state.orElse(null)));
  }

  private static LowLevelClient getOperations(ApiRequest request) {
    return request.getClient().getLowLevelClient();
  }
}
