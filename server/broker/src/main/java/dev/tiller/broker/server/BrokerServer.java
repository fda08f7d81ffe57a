package dev.tiller.broker.server;

import dev.tiller.broker.Broker;
import dev.tiller.broker.BrokerEnvironment;
import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.controller.agent.AvailabilityProbes;
import dev.tiller.controller.agent.ControlAgent;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.storage.directory.DataDirectory;
import dev.tiller.transport.Addresses;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.buffer.BufferPool;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Broker} on real threads, sockets and disks. Thread-safe. */
public final class BrokerServer implements AutoCloseable {
  /** Everything that an operator configures. */
  public record Configuration(
      Path dataDirectory, BrokerIdentity identity, BrokerSettings settings, TlsContexts tls) {}

  private static final Logger LOG = LoggerFactory.getLogger(BrokerServer.class);

  static {
    BufferPool.DEFAULT.setSlabSource(new HugePageSlabs());
  }

  private final Consumer<Throwable> haltAction;
  private final CompletableFuture<Void> removal = new CompletableFuture<>();
  private final OpenLocations backupLocations = new OpenLocations();
  private final ThreadPools pools = new ThreadPools(this::onFatalError);
  private final DataDirectory directory;
  private final NettyTransport transport;
  private final NettyTransport controlTransport;
  private final Broker broker;
  private final String advertisedAddress;
  private final InetSocketAddress localAddress;

  /**
   * Recovers the data directory and starts to serve.
   *
   * @param haltAction must stop the broker at once; called after a storage failure or a broken
   *     invariant, when no further answer can be trusted
   */
  public BrokerServer(
      Configuration configuration, MeterRegistry registry, Consumer<Throwable> haltAction) {
    this.haltAction = haltAction;
    registry.config().meterFilter(new MetricHelp());
    BrokerSettings settings = configuration.settings();
    advertisedAddress = configuration.identity().advertisedAddress();
    localAddress =
        Addresses.resolveLocalListener(configuration.identity().listenAddress(), advertisedAddress);
    directory = DataDirectory.open(configuration.dataDirectory());
    transport =
        new NettyTransport("loop", settings.loopCount(), configuration.tls(), this::onFatalError);
    controlTransport = new NettyTransport("control", 1, configuration.tls(), this::onFatalError);
    ProcessMetrics.registerMeters(registry, transport.getCounters());
    ClientLimits limits = ClientLimits.forThisProcess();
    transport.setMaxAcceptedCount(limits.maxHandshakeCount() + limits.maxConnectionCount());
    BrokerEnvironment environment =
        new BrokerEnvironment(
            transport.getLoops(),
            controlTransport.getLoops().get(0),
            new MappedNetwork(transport, advertisedAddress, this::resolveAddress),
            limits,
            pools.createPool("checkpoint", 1),
            pools.createPool("read", settings.readThreadCount()),
            pools.createPool("disk-monitor", 1),
            pools.createCachedPool("backup"),
            pools.createPool("planner", 1),
            new DiskStorage(directory, settings, pools, registry, this::onFatalError),
            backupLocations,
            new SecureRandom(),
            registry,
            this::onFatalError,
            () -> removal.complete(null));
    try {
      broker = Broker.start(configuration.identity(), settings, environment);
    } catch (RuntimeException exception) {
      stopThreads();
      directory.close();
      throw exception;
    }
    LoopWatchdog.watchLoops(
        Stream.concat(transport.getLoops().stream(), controlTransport.getLoops().stream()).toList(),
        this::onFatalError);
    new CpuSupplyMonitor(
            environment.controlLoop(),
            environment.loops(),
            CpuTicks::readTicks,
            broker.getReplicaHost()::setCpuSupply)
        .scheduleSample();
  }

  public AvailabilityProbes getProbes() {
    return broker.getControlAgent().getProbes();
  }

  /** See {@link ControlAgent#monitorLogOutput}. */
  public void monitorLogOutput(LongSupplier logDelayMs) {
    broker.getControlAgent().monitorLogOutput(logDelayMs);
  }

  /**
   * Resolves {@code address} for a client in this process. This broker's advertised address, which
   * may be unreachable from here, maps to its listener. For other addresses, this broker's last DNS
   * answers are the fallback.
   */
  public CompletableFuture<InetSocketAddress> resolveAddress(String address) {
    return address.equals(advertisedAddress)
        ? CompletableFuture.completedFuture(localAddress)
        : transport.getAddressResolver().resolveAddress(address);
  }

  public ClientHeap getClientHeap() {
    return broker.getClientHeap();
  }

  /** Returns the empty string until the broker has a cluster. */
  public String getClusterId() {
    return broker.getControlAgent().getClusterId();
  }

  /** See {@link Broker#checkToken}. */
  public CompletableFuture<Optional<Failure>> checkToken(String token) {
    return broker.checkToken(token);
  }

  /** Blocks until an operator has removed this broker from the cluster. */
  public void awaitRemoval() {
    removal.join();
  }

  /** Blocks until other brokers lead this broker's shards, or until that attempt times out. */
  public void handOverLeadership() {
    broker.getControlAgent().handOverLeadership().join();
  }

  /** Stops serving and closes the data directory. */
  @Override
  public void close() {
    stopThreads();
    broker.getReplicaHost().close();
    directory.close();
  }

  private void stopThreads() {
    controlTransport.close();
    transport.close();
    backupLocations.cancelRequests();
    pools.stopPools();
  }

  private void onFatalError(Throwable error) {
    try {
      LOG.error("Halting after a fatal error", error);

    } finally {
      haltAction.accept(error);
    }
  }
}
