package dev.tiller.gateway;

import dev.tiller.gateway.api.AdminApi;
import dev.tiller.gateway.api.ClusterApi;
import dev.tiller.gateway.api.IdempotentSendApi;
import dev.tiller.gateway.api.MessageApi;
import dev.tiller.gateway.api.ProducerApi;
import dev.tiller.gateway.api.QuotaApi;
import dev.tiller.gateway.api.RankingApi;
import dev.tiller.gateway.api.RepairApi;
import dev.tiller.gateway.api.TokenApi;
import dev.tiller.gateway.api.TopicApi;
import dev.tiller.gateway.http.ApiRouter;
import dev.tiller.gateway.http.ClientCache;
import dev.tiller.gateway.http.ClusterGuard;
import dev.tiller.gateway.http.LimitedConnection;
import dev.tiller.gateway.http.LimitedTransport;
import dev.tiller.gateway.http.OriginGuard;
import dev.tiller.gateway.http.Problems;
import dev.tiller.gateway.http.TokenVerifier;
import dev.tiller.gateway.http.UriGuard;
import dev.tiller.transport.AddressResolver;
import dev.tiller.transport.Addresses;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.TlsContexts;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.SocketAddress;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP server of one broker: API, probes, metrics and console. It reaches the cluster as an
 * ordinary client with the caller's token, so it adds no guarantee or right of its own.
 */
public final class Gateway implements AutoCloseable {
  private static final int THREAD_COUNT = 2;
  private static final int MAX_REQUEST_LINE_BYTES = 8192;
  private static final int IDLE_TIMEOUT_S = 120;
  private static final int SHUTDOWN_TIMEOUT_S = 1;

  private static final ClientLimits LIMITS = ClientLimits.forThisProcess();
  private static final int PROBE_SLOT_COUNT = Math.min(32, LIMITS.maxHttpConnectionCount() / 8);

  private final MemoryPool outputPool;
  private final MemoryPool requestPool;
  private final Vertx vertx;
  private final ClientCache clients;
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();

  /** Starts a gateway that does its own lookups of the brokers' addresses. */
  public Gateway(
      GatewayConfiguration configuration,
      BrokerProbes probes,
      TokenVerifier verifier,
      ClientHeap heap) {
    this(configuration, probes, verifier, heap, null, api -> {});
  }

  /**
   * Starts to listen.
   *
   * @param resolver resolves the brokers' advertised addresses, unless it is null
   * @param extension adds the routes of other modules
   * @throws IllegalStateException if the address cannot be bound
   */
  public Gateway(
      GatewayConfiguration configuration,
      BrokerProbes probes,
      TokenVerifier verifier,
      ClientHeap heap,
      @Nullable AddressResolver resolver,
      Consumer<ApiRouter> extension) {
    outputPool = heap.createDirectPool("http_output", LIMITS.outputBytes() / 2);
    requestPool = heap.createPool("http_requests", LIMITS.httpRequestBytes());
    GatewayConfiguration.Tls tls = configuration.tls();
    InetSocketAddress address = Addresses.resolve(configuration.listenAddress());
    clients =
        new ClientCache(
            configuration.brokerAddress(),
            tls == null ? TlsContexts.DISABLED : TlsContexts.forClient(tls.caFile()),
            heap,
            resolver);
    vertx =
        Vertx.builder()
            .withTransport(
                new LimitedTransport(
                    heap.createSlots(
                        LIMITS.maxHttpConnectionCount(), ClientLimits.HTTP_CONNECTION_BYTES),
                    heap.createSlots(PROBE_SLOT_COUNT, ClientLimits.HTTP_CONNECTION_BYTES)))
            .with(
                new VertxOptions()
                    .setEventLoopPoolSize(THREAD_COUNT)
                    .setFileSystemOptions(
                        new FileSystemOptions().setClassPathResolvingEnabled(false)))
            .build();
    Router router =
        createRouter(
            vertx,
            clients,
            requestPool,
            probes,
            tls == null ? null : verifier,
            address.getAddress().isLoopbackAddress(),
            extension);
    router.route().order(Integer.MIN_VALUE).handler(new ConnectionRecycler(probes.canServe()));
    try {
      awaitResult(
          vertx.deployVerticle(
              () -> context -> startServer(configuration, router),
              new DeploymentOptions().setInstances(THREAD_COUNT)));
    } catch (CompletionException exception) {
      close();
      throw new IllegalStateException(
          "cannot listen on " + configuration.listenAddress() + ": " + exception.getCause(),
          exception);
    }
  }

  /** Lets running requests finish briefly, then stops. */
  @Override
  public void close() {
    awaitResult(
        Future.join(
            servers.stream()
                .map(server -> server.shutdown(SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS))
                .toList()));
    clients.close();
    awaitResult(vertx.close());
  }

  private Future<?> startServer(GatewayConfiguration configuration, Router router) {
    HttpServer server = vertx.createHttpServer(createOptions(configuration));
    servers.add(server);
    return server
        .connectionHandler(
            connection -> LimitedConnection.install(connection, outputPool, requestPool))
        .requestHandler(router)
        .invalidRequestHandler(Problems::refuseMalformedRequest)
        .listen(SocketAddress.inetSocketAddress(Addresses.resolve(configuration.listenAddress())));
  }

  static Router createRouter(
      Vertx vertx,
      ClientCache clients,
      MemoryPool requestPool,
      BrokerProbes probes,
      @Nullable TokenVerifier verifier,
      boolean loopback,
      Consumer<ApiRouter> extension) {
    Router router = Router.router(vertx);
    router.route().handler(new OriginGuard(loopback && verifier == null));
    router.route().handler(new ClusterGuard(probes.clusterId()));
    router.route().handler(new UriGuard());
    ApiRouter api = new ApiRouter(router, clients, verifier, requestPool);
    MessageApi.addRoutes(api);
    IdempotentSendApi.addRoutes(api);
    TopicApi.addRoutes(api);
    ProducerApi.addRoutes(api);
    AdminApi.addRoutes(api);
    RankingApi.addRoutes(api);
    RepairApi.addRoutes(api);
    ClusterApi.addRoutes(api);
    QuotaApi.addRoutes(api);
    TokenApi.addRoutes(api);
    extension.accept(api);
    router.get("/healthz").handler(context -> sendText(context, 200, "ok\n"));
    router.get("/readyz").handler(createProbeHandler(probes.canServe(), "ready"));
    router.get("/safe-to-stop").handler(createProbeHandler(probes.safeToStop(), "safe to stop"));
    router
        .get("/metrics")
        .handler(
            new SharedResultHandler<String>(
                owner -> owner.executeBlocking(probes.metrics()::get),
                (context, text) -> sendText(context, 200, text)));
    StaticResources.addRoutes(router);
    Problems.addErrorHandlers(router);
    return router;
  }

  private static Handler<RoutingContext> createProbeHandler(
      BrokerProbes.Probe probe, String condition) {
    return new SharedResultHandler<Optional<String>>(
        vertx -> Future.fromCompletionStage(probe.checkCondition(), vertx.getOrCreateContext()),
        (context, fault) ->
            sendText(
                context,
                fault.isEmpty() ? 200 : 503,
                fault.map(reason -> "not " + condition + ": " + reason).orElse(condition) + "\n"));
  }

  private static void sendText(RoutingContext context, int status, String text) {
    context
        .response()
        .setStatusCode(status)
        .putHeader("Content-Type", "text/plain; charset=utf-8")
        .end(text);
  }

  private static HttpServerOptions createOptions(GatewayConfiguration configuration) {
    HttpServerOptions options =
        new HttpServerOptions()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setHandle100ContinueAutomatically(true)
            .setUseSemicolonAsQueryParamDelimiter(false)
            .setHttp2ClearTextEnabled(false)
            .setIdleTimeout(IDLE_TIMEOUT_S);
    GatewayConfiguration.Tls tls = configuration.tls();
    if (tls != null) {
      options.setSsl(true).setKeyCertOptions(KeyCertOptions.wrap(tls.certificate()));
    }
    return options;
  }

  private static void awaitResult(Future<?> future) {
    future.toCompletionStage().toCompletableFuture().join();
  }
}
