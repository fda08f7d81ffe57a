package dev.tiller.broker;

import dev.tiller.broker.connection.AcceptedConnection;
import dev.tiller.broker.connection.ClientResources;
import dev.tiller.broker.connection.PeerFailureDetector;
import dev.tiller.broker.connection.Relays;
import dev.tiller.broker.connection.ReplicationLinks;
import dev.tiller.broker.request.HostedService;
import dev.tiller.broker.request.LeaderChangeLog;
import dev.tiller.broker.request.RequestDispatcher;
import dev.tiller.broker.request.RequestForwarder;
import dev.tiller.controller.agent.AgentConfiguration;
import dev.tiller.controller.agent.AgentEnvironment;
import dev.tiller.controller.agent.AgentListener;
import dev.tiller.controller.agent.ControlAgent;
import dev.tiller.controller.agent.SavedMemberships;
import dev.tiller.controller.backup.BackupEnvironment;
import dev.tiller.controller.backup.BackupSelection;
import dev.tiller.controller.backup.StorageTaskLimit;
import dev.tiller.controller.service.ControllerService;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.PoolGroup;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.BrokerMetrics;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.protocol.wire.WaitReport;
import dev.tiller.queue.QueueService;
import dev.tiller.queue.flow.FlowScheduler;
import dev.tiller.queue.restore.QueueRowRewriter;
import dev.tiller.queue.runtime.QueueDependencies;
import dev.tiller.queue.runtime.QueueMemory;
import dev.tiller.queue.runtime.QueueMetrics;
import dev.tiller.replication.HostEnvironment;
import dev.tiller.replication.ReplicaHost;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.ShardContext;
import dev.tiller.shard.ShardService;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One broker: connects the replica host, the services, the control agent and the listener. It
 * creates no thread, so it runs the same on real and simulated environments. Thread-safe.
 */
public final class Broker {
  /** The counts of one queue on one shard's leader, and its lists of keys and workers. */
  private static final int LOADED_QUEUE_BYTES = 1024;

  private final BrokerIdentity identity;
  private final BrokerSettings settings;
  private final BrokerEnvironment environment;
  private final ReplicaHost host;
  private final ControlAgent agent;
  private final ClientHeap clientHeap;
  private final LeaderChangeLog leaderChanges;
  private final BrokerWatches watches;
  private final Map<EventLoop, QueueDependencies> queueDependencies = new LinkedHashMap<>();

  private Broker(BrokerIdentity identity, BrokerSettings settings, BrokerEnvironment environment) {
    this.identity = identity;
    this.settings = settings;
    this.environment = environment;
    EventLoop controlLoop = environment.controlLoop();
    leaderChanges = new LeaderChangeLog(controlLoop::getMonotonicMs);
    watches =
        new BrokerWatches(
            controlLoop,
            new ConnectionPool(
                controlLoop, environment.network(), this::createHello, settings.router()),
            leaderChanges::addChange);
    host =
        ReplicaHost.open(
            new HostEnvironment(
                environment.loops(),
                environment.checkpointExecutor(),
                environment.readExecutor(),
                environment.diskMonitorExecutor(),
                environment.storage(),
                settings.replication(),
                environment.random(),
                environment.meterRegistry(),
                environment.fatalErrorHandler(),
                context -> new HostedService(context.shardId(), createService(context)),
                new ReplicationLinks(
                    environment.loops(),
                    environment.network(),
                    new PeerDirectory(),
                    peerId -> getReplicaHost().onSlowTransfer(peerId),
                    peerId -> getReplicaHost().onConnectRefused(peerId)),
                leaderChanges::addChange,
                records -> SavedMemberships.checkStartAllowed(records, identity.clusterId())));
    agent =
        new ControlAgent(
            new AgentConfiguration(
                identity.advertisedAddress(),
                identity.zone(),
                identity.seedAddresses(),
                identity.clusterId(),
                identity.credential().secret(),
                settings.control(),
                settings.router()),
            new AgentEnvironment(
                environment.controlLoop(),
                environment.network(),
                environment.random(),
                host.getReplicaManager(),
                host.getLocalRecords(),
                new AgentEvents(),
                new BackupEnvironment(
                    environment.backupExecutor(),
                    new StorageTaskLimit(),
                    new BackupSelection(),
                    environment.backupLocations(),
                    host.getCutSource(),
                    host.getReplicaStaging(),
                    QueueRowRewriter::new)));
    clientHeap = createClientHeap();
  }

  /** Recovers the stored data, which blocks, then listens and joins the cluster. */
  public static Broker start(
      BrokerIdentity identity, BrokerSettings settings, BrokerEnvironment environment) {
    Broker broker = new Broker(identity, settings, environment);
    broker.startServing();
    return broker;
  }

  /** Returns the replica host, which the owner closes after it has stopped the loops. */
  public ReplicaHost getReplicaHost() {
    return host;
  }

  public ControlAgent getControlAgent() {
    return agent;
  }

  public ClientHeap getClientHeap() {
    return clientHeap;
  }

  /** Returns why the broker refuses a client's token, if it does. A cached token needs no wait. */
  public CompletableFuture<Optional<Failure>> checkToken(String token) {
    CompletableFuture<Optional<Failure>> refusal = new CompletableFuture<>();
    if (identity.credential().matchesRootToken(token)) {
      refusal.complete(Optional.empty());
    } else {
      agent.authenticateToken(
          token,
          principal -> refusal.complete(Optional.empty()),
          failure -> refusal.complete(Optional.of(failure)));
    }
    return refusal;
  }

  private ClientHeap createClientHeap() {
    ClientLimits limits = environment.clientLimits();
    long maxMetadataBytes = settings.control().maxMetadataBytes();
    ClientHeap heap =
        new ClientHeap(
            HeapBudgets.getClientHeapBytes(
                settings.queueMemoryBytes(),
                settings.replication().checkpoints().maxBufferBytes(),
                limits),
            maxMetadataBytes + limits.getGatewayCacheBytes(),
            (name, pool) ->
                ClientResources.registerPoolMeters(name, pool, environment.meterRegistry()));
    Catalog catalog = agent.getCatalog();
    // A cluster that an earlier release filled beyond the limit must still serve requests.
    heap.addCache(() -> Math.min(maxMetadataBytes, catalog.getHeapBytes()));
    return heap;
  }

  private void startServing() {
    List<EventLoop> loops = environment.loops();
    QueueMetrics metrics = new QueueMetrics(environment.meterRegistry());
    clientHeap.addCache(() -> metrics.loadedQueueCount.get() * LOADED_QUEUE_BYTES);
    List<QueueMemory> memory =
        QueueMemory.createForLoops(
            settings.queueMemoryBytes(),
            loops.size(),
            clientHeap.createPool(
                "subscriptions", QueueMemory.getSubscriptionBytes(settings.queueMemoryBytes())));
    clientHeap.addCache(memory.get(0).work().memory()::getExcessBytes);
    PoolGroup pools =
        new PoolGroup(loops, environment.network(), this::createHello, settings.router());
    for (int index = 0; index < loops.size(); index++) {
      queueDependencies.put(
          loops.get(index),
          createQueueDependencies(
              loops.get(index), pools.getPool(index), metrics, memory.get(index)));
    }
    ClientResources resources =
        ClientResources.create(environment.clientLimits(), clientHeap, environment.meterRegistry());
    RequestDispatcher dispatcher =
        new RequestDispatcher(
            environment.loops(),
            environment.controlLoop(),
            host,
            this::onBrokerCall,
            new RequestForwarder(
                loop -> getDependencies(loop).router().getGrid(), environment.meterRegistry()),
            leaderChanges,
            agent.getCatalog(),
            settings.getDispatcherSettings(),
            resources,
            environment.meterRegistry());
    Relays relays =
        new Relays(
            environment.network().getUnmappedNetwork(),
            agent::findBrokerAddress,
            settings.router().connectTimeoutMs(),
            environment.meterRegistry());
    PeerFailureDetector failureDetector =
        new PeerFailureDetector(
            loops,
            settings.replication().tickMs(),
            settings.replication().raft().electionTicks(),
            host::onPeerSuspected);
    failureDetector.startChecks();
    HelloHandler helloHandler =
        new HelloHandler(
            identity.advertisedAddress(),
            identity.credential(),
            agent,
            host,
            failureDetector,
            dispatcher,
            relays);
    environment
        .network()
        .listen(
            identity.listenAddress(),
            environment.loops(),
            connection -> new AcceptedConnection(connection, resources, helloHandler::onHello));
    environment
        .meterRegistry()
        .gauge("tiller.backup.age.seconds", agent, ControlAgent::getBackupAgeSeconds);
    leaderChanges.addListener(environment.controlLoop(), agent::applyLeaderChange);
    agent.start();
    environment
        .controlLoop()
        .execute(
            new ProcessPauseMonitor(environment.controlLoop(), host::transferLeaderships)
                ::scheduleTimer);
    environment.controlLoop().execute(watches::maintainWatches);
    WaitSampler controlWaits = new WaitSampler(environment.controlLoop(), host.getWaitLog());
    environment.controlLoop().execute(() -> controlWaits.startSampling(Wait.Stage.CONTROL_LOOP));
  }

  private QueueDependencies createQueueDependencies(
      EventLoop loop, ConnectionPool pool, QueueMetrics metrics, QueueMemory memory) {
    ShardRouter router = new ShardRouter(pool, List.of(identity.advertisedAddress()));
    leaderChanges.addListener(loop, router::applyLeaderChange);
    return new QueueDependencies(
        agent.getCatalog(),
        router,
        settings.queue(),
        environment.random(),
        metrics,
        memory,
        new FlowScheduler(loop, settings.queue().flow()));
  }

  private QueueDependencies getDependencies(EventLoop loop) {
    return Objects.requireNonNull(queueDependencies.get(loop));
  }

  private ShardService createService(ShardContext context) {
    QueueDependencies dependencies = getDependencies(context.loop());
    return context.shardId() == RouteKeys.CONTROLLER_SHARD_ID
        ? new ControllerService(
            context,
            dependencies.router()::sendToKey,
            environment.planningExecutor(),
            environment.random(),
            settings.control(),
            environment.meterRegistry())
        : new QueueService(context, dependencies);
  }

  private Hello createHello() {
    return ProtocolVersion.createBrokerHello(
            identity.credential().secret(), agent.getRequiredVersion())
        .setClusterId(agent.getClusterId())
        .build();
  }

  private void onBrokerCall(Call call) {
    if (call.getRequest().getGetMetrics().hasWaitsAfter()) {
      agent.runIfTokenValid(call, () -> respondWithWaits(call));
    } else if (call.getRequest().hasGetMetrics()) {
      agent.runIfTokenValid(
          call,
          () -> agent.checkReadiness(ready -> respondWithMetrics(call, ready && host.isReady())));
    } else {
      agent.onCall(call);
    }
  }

  private void respondWithWaits(Call call) {
    int brokerId = agent.getBrokerId();
    WaitReport.Builder report =
        host.getWaitLog().createReport(call.getRequest().getGetMetrics().getWaitsAfter());
    host.listRoutes().stream()
        .filter(route -> route.getLeaderId() == brokerId)
        .forEach(route -> report.addLedShardIds(route.getShardId()));
    call.respond(
        Response.newBuilder()
            .setMetrics(BrokerMetrics.newBuilder().setBrokerId(brokerId).setWaits(report)));
  }

  private void respondWithMetrics(Call call, boolean ready) {
    BrokerMetrics.Builder metrics = MetricsSnapshot.collectValues(environment.meterRegistry());
    call.respond(
        Response.newBuilder().setMetrics(metrics.setBrokerId(agent.getBrokerId()).setReady(ready)));
  }

  private final class PeerDirectory implements ReplicationLinks.Directory {
    @Override
    public int getBrokerId() {
      return agent.getBrokerId();
    }

    @Override
    public @Nullable String findAddress(int brokerId) {
      return agent.findBrokerAddress(brokerId);
    }

    @Override
    public int getRequiredVersion() {
      return agent.getRequiredVersion();
    }

    @Override
    public Hello createHello() {
      return Broker.this.createHello();
    }
  }

  private final class AgentEvents implements AgentListener {
    @Override
    public void onJoined(String clusterId, int brokerId) {}

    @Override
    public void onRoutingChanged(Routing routing) {
      // Two followers of a shard may first connect when its leader fails, possibly along with DNS.
      routing
          .getBrokersList()
          .forEach(peer -> environment.network().prefetchAddress(peer.getAddress()));
      queueDependencies.forEach(
          (loop, dependencies) -> loop.execute(() -> applyRouting(dependencies.router(), routing)));
      watches.applyRouting(routing, agent.getBrokerId());
    }

    private void applyRouting(ShardRouter router, Routing routing) {
      router.applyRouting(routing);
      router.getGrid().joinGrid(agent.getBrokerId(), settings.minGridBrokers());
    }

    @Override
    public void onStorageHung(long hangMs) {
      environment.fatalErrorHandler().accept(new StorageHangException(hangMs));
    }

    @Override
    public void onRemoved() {
      environment.removalHandler().run();
    }
  }
}
