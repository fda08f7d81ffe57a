package dev.tiller.controller.agent;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.controller.metadata.PageAssembler;
import dev.tiller.controller.wire.FetchMetadata;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.MetadataPage;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.Network;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Makes an agent's requests to the controller and to other agents. Owned by the agent's loop. */
final class ControlClient {
  /** The controller, or one agent. */
  interface Endpoint {
    /** Makes a request. Exactly one of the callbacks runs, and never inline. */
    void sendRequest(
        InternalRequest.Builder request,
        Consumer<InternalResponse> onSuccess,
        Consumer<Failure> onFailure);
  }

  private final AgentConfiguration configuration;
  private final AgentEnvironment environment;
  private final ClusterMetadata metadata;
  private final ConnectionPool pool;
  private final ConnectionPool unmappedPool;
  private final ControllerLocator locator;
  private boolean closed;

  ControlClient(
      AgentConfiguration configuration, AgentEnvironment environment, ClusterMetadata metadata) {
    this.configuration = configuration;
    this.environment = environment;
    this.metadata = metadata;
    RouterSettings base = configuration.routerSettings();
    // Every broker retries while the controller is down, so they retry more slowly than clients.
    int maxRetryDelayMs = configuration.settings().heartbeatIntervalMs() / 2;
    // The reply to a held heartbeat must arrive before a ping is due, or pings double the traffic.
    int heldMs = configuration.settings().heartbeatIntervalMs() * 6 / 5;
    int pingIntervalMs =
        Math.max(base.pingIntervalMs(), Math.min(heldMs, base.silenceTimeoutMs() / 2));
    RouterSettings settings =
        new RouterSettings(
            pingIntervalMs,
            base.silenceTimeoutMs(),
            base.connectTimeoutMs(),
            maxRetryDelayMs,
            base.frameSpacing());
    pool =
        new ConnectionPool(environment.loop(), environment.network(), this::createHello, settings);
    // After a partition, a shard's new leader may serve only once the catalog has been fetched.
    pool.limitHedgeInterval(settings.silenceTimeoutMs());
    locator = new ControllerLocator(metadata, pool, configuration.address());
    Network unmappedNetwork = environment.network().getUnmappedNetwork();
    if (unmappedNetwork.equals(environment.network())) {
      unmappedPool = pool;
    } else {
      unmappedPool =
          new ConnectionPool(environment.loop(), unmappedNetwork, this::createHello, settings);
      unmappedPool.setAdvertisedAddressTest(address -> metadata.findBrokerId(address) != 0);
    }
  }

  /** Creates a client that names no cluster, so that brokers of any cluster answer it. */
  ControlClient createUnboundClient() {
    return new ControlClient(configuration, environment, new ClusterMetadata());
  }

  /** Returns the controller's leader. Requests to it are retried until the broker timeout. */
  Endpoint getController() {
    return createRetryingEndpoint(this::sendToController);
  }

  /** Returns the agent at {@code address}. Requests to it are retried until the broker timeout. */
  Endpoint getAgentWithRetries(String address) {
    return createRetryingEndpoint((request, handler) -> sendToAgent(address, request, handler));
  }

  /** Returns the agent at {@code address}. Requests to it are attempted once. */
  Endpoint getAgent(String address) {
    return (request, onSuccess, onFailure) ->
        sendToAgent(address, request, response -> deliverResponse(response, onSuccess, onFailure));
  }

  /** Fetches the changes after {@code baseVersion}, in as many pages as they need. */
  void fetchMetadata(
      Endpoint source,
      long baseVersion,
      Consumer<MetadataUpdate> onSuccess,
      Consumer<Failure> onFailure) {
    fetchPages(source, new PageAssembler(baseVersion), onSuccess, onFailure);
  }

  void applyLeaderChange(LeaderChange change) {
    locator.applyLeaderChange(change);
  }

  boolean isDirectlyConnected(String address) {
    return selectAgentPool(address).isDirectlyConnected(address);
  }

  void closeConnection(String address) {
    selectAgentPool(address).closeConnection(address);
  }

  /** Closes the connections. No callback runs afterwards. */
  void close() {
    closed = true;
    pool.close();
    if (!unmappedPool.equals(pool)) {
      unmappedPool.close();
    }
  }

  /**
   * {@link AddressCheck} and {@link ClusterInitialization} must reach the process that really
   * answers at this broker's address.
   */
  private ConnectionPool selectAgentPool(String address) {
    return address.equals(configuration.address()) ? unmappedPool : pool;
  }

  private Endpoint createRetryingEndpoint(
      BiConsumer<InternalRequest.Builder, RetryingRequest> attempt) {
    return (request, onSuccess, onFailure) ->
        RetryingRequest.start(
            pool,
            configuration.settings().brokerTimeoutMs(),
            handler -> attempt.accept(request, handler),
            (response, earlierOutcomeUnknown) -> deliverResponse(response, onSuccess, onFailure));
  }

  private void sendToController(InternalRequest.Builder request, RetryingRequest retry) {
    ControllerRequest.Builder body =
        ControllerRequest.newBuilder().setInternal(request.build().toByteString());
    locator.sendRequest(retry.attachTicket(Request.newBuilder().setController(body)), retry);
  }

  private void sendToAgent(
      String address, InternalRequest.Builder request, ResponseHandler handler) {
    AgentRequest.Builder body =
        AgentRequest.newBuilder().setInternal(request.build().toByteString());
    selectAgentPool(address).send(address, Request.newBuilder().setAgent(body), handler);
  }

  private void fetchPages(
      Endpoint source,
      PageAssembler assembler,
      Consumer<MetadataUpdate> onSuccess,
      Consumer<Failure> onFailure) {
    FetchMetadata.Builder fetch =
        FetchMetadata.newBuilder()
            .setAfterVersion(assembler.getCursor())
            .setRequesterAddress(configuration.address());
    source.sendRequest(
        InternalRequest.newBuilder().setFetchMetadata(fetch),
        response -> {
          MetadataPage page = response.getMetadataPage();
          String clusterId = metadata.getCluster().getClusterId();
          if (!clusterId.isEmpty() && !clusterId.equals(page.getClusterId())) {
            onFailure.accept(
                Failures.create(
                    FailureCode.CONFLICT,
                    "the metadata is of cluster %s, not %s"
                        .formatted(page.getClusterId(), clusterId)));
            return;
          }
          MetadataUpdate update = assembler.addPage(page);
          if (update == null) {
            fetchPages(source, assembler, onSuccess, onFailure);
          } else {
            onSuccess.accept(update);
          }
        },
        onFailure);
  }

  private Hello createHello() {
    return ProtocolVersion.createBrokerHello(
            configuration.credential(), metadata.getCluster().getRequiredVersion())
        .setClusterId(metadata.getCluster().getClusterId())
        .build();
  }

  private void deliverResponse(
      Response response, Consumer<InternalResponse> onSuccess, Consumer<Failure> onFailure) {
    if (closed) {
      return;
    }
    if (response.hasFailure()) {
      onFailure.accept(response.getFailure());
      return;
    }
    ByteString encoded =
        response.hasAgent()
            ? response.getAgent().getInternal()
            : response.getController().getInternal();
    InternalResponse parsed;
    try {
      parsed = InternalResponse.parseFrom(encoded);
    } catch (InvalidProtocolBufferException exception) {
      onFailure.accept(
          Failures.create(
              FailureCode.OUTCOME_UNKNOWN,
              "malformed internal response: " + exception.getMessage()));
      return;
    }
    onSuccess.accept(parsed);
  }
}
