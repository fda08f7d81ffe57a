package dev.tiller.controller.agent;

import com.google.protobuf.ByteString;
import dev.tiller.controller.StoppableLoop;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.TokenPrincipal;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.controller.wire.TokenRecord;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.Principal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's part of the control plane. It obtains the broker's identity, starts its replicas,
 * caches the cluster's metadata and executes the controller's commands. Everything that it supplies
 * comes from the cache, so the broker keeps serving while the controller is unavailable.
 *
 * <p>Thread-safe. Callbacks run on the agent's loop unless a method says otherwise.
 */
public final class ControlAgent implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlAgent.class);

  private final ClusterMetadata metadata = new ClusterMetadata();
  private final StoppableLoop loop;
  private final AgentContext context;
  private final LocalView localView;
  private final MetadataSynchronizer synchronizer;
  private final AddressCheck addressCheck;
  private final HeartbeatSender heartbeats;
  private final AgentRequestHandler requestHandler;
  private final AvailabilityProbes probes;
  private boolean areReplicasStarted;
  private boolean removed;

  /**
   * Restores the identity and the metadata cache, if the broker has them.
   *
   * @throws IllegalArgumentException if the data belongs to a broker with another address
   */
  public ControlAgent(AgentConfiguration configuration, AgentEnvironment brokerEnvironment) {
    loop = new StoppableLoop(brokerEnvironment.loop());
    AgentEnvironment environment =
        new AgentEnvironment(
            loop,
            brokerEnvironment.network(),
            brokerEnvironment.random(),
            brokerEnvironment.replicas(),
            brokerEnvironment.localRecords(),
            brokerEnvironment.listener(),
            brokerEnvironment.backups());
    Membership membership =
        new Membership(configuration, environment, metadata, this::onTopologyChanged);
    // A network accepts only the loops of its own implementation.
    ControlClient client = new ControlClient(configuration, brokerEnvironment, metadata);
    context = new AgentContext(configuration, environment, metadata, membership, client);
    localView = new LocalView(context);
    synchronizer = new MetadataSynchronizer(context);
    addressCheck = new AddressCheck(context);
    heartbeats = new HeartbeatSender(context, localView, synchronizer, addressCheck);
    requestHandler =
        new AgentRequestHandler(
            context,
            localView,
            synchronizer,
            heartbeats::isStopping,
            addressCheck.getIncarnation());
    probes = new AvailabilityProbes(context, localView, heartbeats, synchronizer);
  }

  /** Joins the cluster if necessary, and then calls {@code ReplicaManager.start}. Call it once. */
  public void start() {
    loop.execute(this::joinCluster);
  }

  public OutdatedClients getOutdatedClients() {
    return heartbeats.getOutdatedClients();
  }

  /** Reports {@code logDelayMs}, the time for which the log's output has blocked, in heartbeats. */
  public void monitorLogOutput(LongSupplier logDelayMs) {
    loop.execute(() -> heartbeats.setLogDelaySource(logDelayMs));
  }

  /**
   * Answers a {@code GetRouting}, {@code LookupQueue} or {@code AgentRequest} on the agent's loop.
   */
  public void onCall(Call call) {
    Runnable handler = () -> loop.execute(() -> requestHandler.onCall(call));
    if (call.getRequest().hasAgent()) {
      runIfTokenValid(call, handler);
    } else {
      // Sends and commits need these answers, also while the controller is unavailable.
      handler.run();
    }
  }

  /**
   * Runs {@code action}, or fails {@code call} if its token may have been revoked before this
   * broker started, since it lost the controller or, for vouching, at any time. Requests to shards
   * need no such check, because each shard logs revocations.
   */
  public void runIfTokenValid(Call call, Runnable action) {
    boolean cacheSuffices =
        synchronizer.isVerified()
            && heartbeats.isCacheFresh()
            && !call.getRequest().getAgent().hasVouchForDisk();
    if (cacheSuffices || !(call.getPrincipal() instanceof TokenPrincipal)) {
      finishTokenCheck(call, null, action);
    } else {
      loop.execute(
          () ->
              synchronizer.refreshFromController(
                  failure -> finishTokenCheck(call, failure, action)));
    }
  }

  /**
   * Finds the principal of an access token. A cached token is accepted, after a restart only once
   * the controller has been tried. Any other is refused with {@code UNAUTHENTICATED} if the
   * controller does not know it either, and with a retriable failure if the controller cannot be
   * asked.
   */
  public void authenticateToken(
      String secret, Consumer<Principal> onAccepted, Consumer<Failure> onRefused) {
    ByteString secretHash = TokenSecrets.hashSecret(secret);
    MetadataSynchronizer.Callback answer =
        failure -> {
          TokenRecord token = metadata.findToken(secretHash);
          if (token != null) {
            onAccepted.accept(new TokenPrincipal(metadata, token));
          } else if (failure != null) {
            onRefused.accept(failure);
          } else {
            onRefused.accept(
                Failures.create(
                    FailureCode.UNAUTHENTICATED,
                    secret.isEmpty()
                        ? "the cluster requires a token, but the client sent none"
                        : "the token is unknown or revoked"));
          }
        };
    if (secret.isEmpty()) {
      answer.onRefreshed(null);
    } else if (metadata.findToken(secretHash) != null) {
      synchronizer.runAfterFirstRefresh(() -> answer.onRefreshed(null));
    } else {
      loop.execute(() -> synchronizer.refreshFromController(answer));
    }
  }

  /** Reports an election that deposed a leader. Call it on the agent's loop. */
  public void applyLeaderChange(LeaderChange change) {
    context.client().applyLeaderChange(change);
  }

  /** Returns the broker's ID, or 0 until it has joined. */
  public int getBrokerId() {
    return context.membership().getBrokerId();
  }

  /**
   * Returns the ID of the cluster that the broker belongs to or is joining, or the empty string.
   */
  public String getClusterId() {
    return context.getClusterId();
  }

  /** Returns the protocol version below which other brokers must be refused, or 0. */
  public int getRequiredVersion() {
    return metadata.getCluster().getRequiredVersion();
  }

  /** Returns the age of the newest complete backup according to the cache, or -1 without one. */
  public double getBackupAgeSeconds() {
    long createdAtMs = metadata.getCluster().getLastBackupCreatedAtMs();
    // A time in the future comes from a wrong clock, and must not silence the alert until then.
    return createdAtMs == 0 ? -1 : Math.abs(loop.getWallClockMs() - createdAtMs) / 1000.0;
  }

  /** Returns a live view of the queue catalog. */
  public Catalog getCatalog() {
    return new RefreshingCatalog(metadata, synchronizer);
  }

  /** Returns this broker's current view of brokers and shards. */
  public Routing getRouting() {
    return localView.getRouting();
  }

  /** Returns a broker's advertised address, or null if the broker is unknown or removed. */
  public @Nullable String findBrokerAddress(int brokerId) {
    BrokerRecord broker = metadata.findBroker(brokerId);
    return broker == null ? null : broker.getAddress();
  }

  public AvailabilityProbes getProbes() {
    return probes;
  }

  /** Reports whether every replica that this broker should have is verified and knows a leader. */
  public void checkReadiness(Consumer<Boolean> callback) {
    loop.execute(() -> localView.pollReplicas(reports -> callback.accept(isReady(reports))));
  }

  /**
   * Begins a graceful shutdown. The future completes once other brokers lead this broker's shards,
   * or after {@code ControlSettings.brokerTimeoutMs}. The broker must keep serving until then.
   */
  public CompletableFuture<Void> handOverLeadership() {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    loop.execute(
        () -> {
          context.membership().runWhenJoined(heartbeats::announceShutdown);
          new LeadershipHandover(
                  context,
                  localView,
                  probes.getUnelectableIdsByShard(),
                  () -> finished.complete(null))
              .transferLeaderships();
        });
    return finished;
  }

  /** Stops all activity and closes the agent's connections. */
  @Override
  public void close() {
    loop.stop(context.client()::close);
  }

  private boolean isReady(List<ReplicaReport> reports) {
    int brokerId = getBrokerId();
    Set<Integer> readyShardIds =
        reports.stream()
            .filter(report -> report.getVerified() && report.getRoute().getLeaderId() != 0)
            .map(report -> report.getRoute().getShardId())
            .collect(Collectors.toSet());
    return metadata.findBroker(brokerId) != null
        && metadata.getShards().stream()
            .map(ShardRecord::getRoute)
            .filter(route -> route.getReplicaIdsList().contains(brokerId))
            .allMatch(route -> readyShardIds.contains(route.getShardId()));
  }

  private static void finishTokenCheck(
      Call call, @Nullable Failure refreshFailure, Runnable action) {
    if (call.getPrincipal().isRevoked()) {
      call.fail(Failures.TOKEN_REVOKED);
    } else if (refreshFailure != null) {
      call.fail(
          refreshFailure.getCode(),
          "the broker needs the controller or the root token for this request; "
              + refreshFailure.getDetail());
    } else {
      action.run();
    }
  }

  private void joinCluster() {
    if (context.membership().hasAssignedId()) {
      addressCheck.checkAddress(this::onJoined);
    } else {
      // A bootstrap order can arrive during the check, and needs started replicas.
      context.membership().runWhenJoined(this::onJoined);
      addressCheck.checkAddress(new ClusterJoiner(context, synchronizer)::joinCluster);
    }
  }

  private void onJoined() {
    LOGGER.info("Running as broker {} of cluster {}", getBrokerId(), getClusterId());
    new StorageWatchdog(context, localView).scheduleCheck();
    context.environment().listener().onJoined(getClusterId(), getBrokerId());
    localView.getDiskOrigin().loadOrigin(synchronizer);
    localView.publishExclusions();
    context.environment().replicas().start(getBrokerId());
    areReplicasStarted = true;
    requestHandler.onReplicasStarted();
    onTopologyChanged();
    heartbeats.start();
    synchronizer.requestRefresh();
  }

  private void onTopologyChanged() {
    localView.publishExclusions();
    localView.publishRouting();
    int brokerId = getBrokerId();
    if (areReplicasStarted && metadata.findBroker(brokerId) == null && !removed) {
      removed = true;
      localView.pollReplicas(this::onRemoved);
    }
  }

  private void onRemoved(List<ReplicaReport> reports) {
    AgentListener listener = context.environment().listener();
    boolean hasShardData =
        reports.stream()
            .map(ReplicaReport::getRoute)
            .anyMatch(route -> route.getStartKey() != route.getEndKey());
    if (context.membership().isProvisional() && !hasShardData) {
      LOGGER.warn(
          "Broker {}, whose ID came from a peer's cache, was removed from the cluster; the next start joins as a new broker",
          getBrokerId());
      context.membership().discardSavedId(listener::onRemoved);
    } else {
      LOGGER.warn(
          "Broker {} was removed from the cluster; empty its data directory to join again",
          getBrokerId());
      listener.onRemoved();
    }
  }
}
