package dev.tiller.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.StaleTicketException;
import dev.tiller.gateway.json.BatchInputStream;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.gateway.json.StrictTextInputStream;
import dev.tiller.protocol.FeatureLevel;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One API request, with the client that acts for its caller. */
public final class ApiRequest {

  private final RoutingContext context;
  private final TillerClient client;
  private final InputStream body;
  private final RequestMemory memory;

  ApiRequest(RoutingContext context, TillerClient client, InputStream body, RequestMemory memory) {
    this.context = context;
    this.client = client;
    this.body = body;
    this.memory = memory;
  }

  public TillerClient getClient() {
    return client;
  }

  public MessageAdmin getMessageAdmin() {
    return client.getAdminClient().getMessageAdmin();
  }

  /** Reserves memory for the results of operations that start later, or throws the refusal. */
  public void reserveBytes(long byteCount) {
    memory.reserveBytes(byteCount);
  }

  /** Returns whether the reply is so large that its list may have ended before its limit. */
  public boolean isReplyFull() {
    return memory.isFull();
  }

  RoutingContext getContext() {
    return context;
  }

  public @Nullable String findHeader(String name) {
    return context.request().getHeader(name);
  }

  /** Returns the scheme, host and port by which the caller has addressed this broker. */
  public String getOrigin() {
    HttpServerRequest request = context.request();
    String host = request.getHeader("Host");
    return request.scheme() + "://" + (host == null ? request.localAddress() : host);
  }

  public String getPathParameter(String name) {
    return context.pathParam(name);
  }

  public @Nullable String findQueryParameter(String name) {
    return context.queryParams().get(name);
  }

  /** Returns a query parameter that must be an integer. */
  public int getIntParameter(String name, int defaultValue) {
    String value = findMatchingParameter(name, "[0-9]{1,9}", "an integer");
    return value == null ? defaultValue : Integer.parseInt(value);
  }

  /** Returns a query parameter that must be a 64-bit integer, or null if it is absent. */
  public @Nullable Long findLongParameter(String name) {
    String value = findMatchingParameter(name, "[0-9]{1,18}", "an integer");
    return value == null ? null : Long.valueOf(value);
  }

  /** Returns the query parameter {@code id}, which names a queue, or null if it is absent. */
  public @Nullable Integer findQueueId() {
    Long queueId = findLongParameter("id");
    if (queueId != null && queueId > Integer.MAX_VALUE) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST, "id is " + queueId + ", which is not the ID of a queue");
    }
    return queueId == null ? null : queueId.intValue();
  }

  /** Returns a query parameter that must be the lower-case name of an enum constant. */
  public <E extends Enum<E>> E getEnumParameter(String name, E defaultValue) {
    Class<E> type = defaultValue.getDeclaringClass();
    List<String> names =
        Stream.of(type.getEnumConstants())
            .map(constant -> constant.name().toLowerCase(Locale.ROOT))
            .toList();
    String value =
        findMatchingParameter(
            name, "(?i)" + String.join("|", names), "one of " + String.join(", ", names));
    return value == null ? defaultValue : Enum.valueOf(type, value.toUpperCase(Locale.ROOT));
  }

  /** Returns the caller's IP address. */
  public String getRemoteHost() {
    return context.request().remoteAddress().hostAddress();
  }

  /** Returns a query parameter that must be {@code true} or, by default, {@code false}. */
  public boolean getBooleanParameter(String name) {
    return Boolean.parseBoolean(findMatchingParameter(name, "(?i)true|false", "true or false"));
  }

  /**
   * Returns {@code operation}, and cancels it if the caller closes its connection before the reply.
   */
  public <T> CompletableFuture<T> cancelOnDisconnect(CompletableFuture<T> operation) {
    context.addEndHandler(
        result -> {
          if (result.failed()) {
            operation.cancel(false);
          }
        });
    return operation;
  }

  /** Lets the request's operations see that the caller has disconnected, without ending them. */
  public void trackDisconnection() {
    context.addEndHandler(unused -> memory.markAbandoned());
    if (context.response().closed()) {
      memory.markAbandoned();
    }
  }

  /** Returns whether the query has the parameter {@code ticket}, which may be empty. */
  public boolean hasTicket() {
    return findQueryParameter("ticket") != null;
  }

  /**
   * Starts a write that must not run once its caller has left, with the query parameter {@code
   * ticket} if there is one. The caller's disconnection cancels the future of {@code starter}. A
   * write whose late copy could undo a later one needs {@link #startGuardedWrite} instead.
   */
  public <T> CompletableFuture<T> startWrite(Supplier<CompletableFuture<T>> starter) {
    return mapStaleTicket(
        startWhenConnected(starter), stale -> GuardProblems.createStaleTicket(context, stale));
  }

  /**
   * Fails as {@link #startWrite} does for a stale ticket, with one that is issued now. The write
   * changes nothing. Any thread may call this.
   */
  public <T> CompletableFuture<T> renewStaleTicket(Supplier<CompletableFuture<T>> starter) {
    return mapStaleTicket(
        ClientGroup.startWithTicket("", starter),
        stale -> GuardProblems.createStaleTicket(context, stale));
  }

  /**
   * Does {@link #startWrite} if the request has a ticket. Otherwise the write changes nothing, and
   * fails with {@code GUARD_REQUIRED} if its leader asks for a ticket. Any thread may call this for
   * a request without a ticket.
   */
  public <T> CompletableFuture<T> startGuardedWrite(Supplier<CompletableFuture<T>> starter) {
    return hasTicket() ? startWrite(starter) : startWithEmptyTicket(Map.of(), starter);
  }

  /**
   * Starts a write that needs a ticket only if it changes an existing object, or creates one that
   * was deleted.
   *
   * @param creator fails with {@code CONFLICT} instead of making such a change
   */
  public <T> CompletableFuture<T> startPut(
      Supplier<CompletableFuture<T>> creator, Supplier<CompletableFuture<T>> starter) {
    if (hasTicket()) {
      return startGuardedWrite(starter);
    }
    CompletableFuture<Boolean> hasLevel =
        ClientGroup.requireFeatureLevel(getClient(), FeatureLevel.V5, "a guarded creation")
            .handle(
                (unused, failure) ->
                    failure == null || !isRefusal(failure, ErrorCode.UNSUPPORTED_VERSION));
    return Future.fromCompletionStage(hasLevel, context.vertx().getOrCreateContext())
        .toCompletionStage()
        .thenCompose(
            isGuarded ->
                startConditionalWrite(
                    isGuarded ? () -> ClientGroup.startFirstCreation(creator) : creator, starter))
        .toCompletableFuture();
  }

  /**
   * Does {@link #startGuardedWrite}, unless the request has no ticket and needs none.
   *
   * @param conditionalStarter fails with {@code CONFLICT} if the write could undo a later one
   */
  public <T> CompletableFuture<T> startConditionalWrite(
      Supplier<CompletableFuture<T>> conditionalStarter, Supplier<CompletableFuture<T>> starter) {
    if (hasTicket()) {
      return startGuardedWrite(starter);
    }
    return startWhenConnected(conditionalStarter)
        .exceptionallyCompose(
            failure ->
                isRefusal(failure, ErrorCode.CONFLICT)
                        || unwrapFailure(failure) instanceof StaleTicketException
                    ? startGuardedWrite(starter)
                    : CompletableFuture.failedFuture(failure))
        .toCompletableFuture();
  }

  /**
   * Also requires the query parameter {@code name}, which distinguishes the object from later ones
   * with the same path. If its {@code value} is null, the refusal has the result of {@code lookup}.
   */
  public <V, T> CompletableFuture<T> startGuardedWrite(
      String name,
      @Nullable V value,
      Supplier<CompletableFuture<V>> lookup,
      Function<V, CompletableFuture<T>> starter) {
    if (value != null) {
      return startGuardedWrite(() -> starter.apply(value));
    }
    return cancelOnDisconnect(lookup.get())
        .thenCompose(
            current ->
                startWithEmptyTicket(
                    Map.of(name, current.toString()), () -> starter.apply(current)));
  }

  /** Returns the refusal of a request that must be repeated with {@code ticket}. */
  public ExtendedProblemException createGuardRequired(String ticket) {
    return GuardProblems.createGuardRequired(context, Map.of(), ticket);
  }

  /** No leader accepts the empty ticket. It checks the rest of the request, and issues a ticket. */
  private <T> CompletableFuture<T> startWithEmptyTicket(
      Map<String, String> identity, Supplier<CompletableFuture<T>> starter) {
    return mapStaleTicket(
        ClientGroup.startWithTicket("", starter),
        stale -> GuardProblems.createGuardRequired(context, identity, stale.getTicket()));
  }

  private <T> CompletionStage<T> startWhenConnected(Supplier<CompletableFuture<T>> starter) {
    // After a pause, the end of the connection may wait in the socket behind the request. The loop
    // polls its sockets between two successive timers.
    Vertx vertx = context.vertx();
    return vertx
        .timer(1)
        .compose(unused -> vertx.timer(1))
        .toCompletionStage()
        .thenCompose(
            unused -> ClientGroup.startWithBudget(memory, () -> startUnlessDisconnected(starter)));
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private static boolean isRefusal(Throwable failure, ErrorCode code) {
    return unwrapFailure(failure) instanceof TillerException refusal && refusal.getCode() == code;
  }

  private <T> CompletableFuture<T> startUnlessDisconnected(Supplier<CompletableFuture<T>> starter) {
    if (context.response().closed()) {
      throw new CancellationException();
    }
    String ticket = findQueryParameter("ticket");
    return cancelOnDisconnect(
        ticket == null ? starter.get() : ClientGroup.startWithTicket(ticket, starter));
  }

  private static <T> CompletableFuture<T> mapStaleTicket(
      CompletionStage<T> write,
      Function<StaleTicketException, ExtendedProblemException> problemFactory) {
    return write
        .exceptionallyCompose(
            failure -> {
              return CompletableFuture.failedFuture(
                  unwrapFailure(failure) instanceof StaleTicketException stale
                      ? problemFactory.apply(stale)
                      : failure);
            })
        .toCompletableFuture();
  }

  /**
   * Parses the body, which must be one JSON object. An empty body or null counts as an empty
   * object.
   */
  public <T> T parseBody(JsonInput.ObjectParser<T> bodyParser) throws IOException {
    return parseStream(JsonInput.createParser(new StrictTextInputStream(body)), bodyParser);
  }

  /** Does {@link #parseBody} for a batch whose elements fail separately. */
  public <T> T parseBatchBody(JsonInput.ObjectParser<T> bodyParser) throws IOException {
    return parseStream(BatchInputStream.createParser(new StrictTextInputStream(body)), bodyParser);
  }

  private <T> T parseStream(JsonParser parser, JsonInput.ObjectParser<T> bodyParser)
      throws IOException {
    JsonInput input = new JsonInput(parser, TillerException::new);
    try {
      return parseRootObject(input, bodyParser);
    } finally {
      input.closeParser();
    }
  }

  private <T> T parseRootObject(JsonInput input, JsonInput.ObjectParser<T> bodyParser)
      throws IOException {
    JsonToken firstToken = input.readToken();
    boolean isEmpty =
        firstToken == null || (firstToken == JsonToken.VALUE_NULL && input.readToken() == null);
    if (!isEmpty && firstToken != JsonToken.START_OBJECT) {
      throw input.createError("the request body must be a JSON object");
    }
    T result = bodyParser.parseFields(input);
    if (input.readToken() != null) {
      throw input.createError("the request body has text after its JSON object");
    }
    memory.reserveBytes((long) input.getObjectCount() * RequestMemory.OBJECT_BYTES);
    return result;
  }

  /** Refuses a body field, with which a caller may intend to restrict a destructive request. */
  public void requireEmptyBody() throws IOException {
    parseBody(
        input -> {
          if (input.readFieldName() != null) {
            throw input.createError("this request takes no body fields");
          }
          return input;
        });
  }

  private @Nullable String findMatchingParameter(String name, String pattern, String description) {
    String value = findQueryParameter(name);
    if (value != null && !value.matches(pattern)) {
      throw new TillerException(
          ErrorCode.INVALID_REQUEST,
          "%s is \"%s\" but must be %s".formatted(name, value, description));
    }
    return value;
  }
}
