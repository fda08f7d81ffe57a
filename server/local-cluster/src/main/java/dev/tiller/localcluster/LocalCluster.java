package dev.tiller.localcluster;

import dev.tiller.client.ClientBuilder;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.client.admin.BrokerMetrics;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.RestoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Broker processes on this machine, each a child JVM with this JVM's class path, which must include
 * the {@code cli} module. Closing the cluster, or the end of this JVM, kills them. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  public static final int MAX_BROKER_COUNT = 1000;

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** Lists the broker addresses. Its presence shows that the cluster was initialized. */
  private static final String ADDRESS_FILE = "addresses.txt";

  private final Builder options;
  private final Path directory;
  private final List<LocalBroker> brokers = new CopyOnWriteArrayList<>();
  private final List<String> seeds = new CopyOnWriteArrayList<>();
  private boolean closed;

  private LocalCluster(Builder options, Path directory) {
    this.options = options;
    this.directory = directory;
  }

  public static Builder builder(int brokerCount) {
    return new Builder(brokerCount);
  }

  /** Returns the addresses of the first brokers, for {@link TillerClient#connect}. */
  public String getBootstrap() {
    return String.join(",", seeds);
  }

  /** Returns a builder with this cluster's addresses, and its TLS and token if it has them. */
  public ClientBuilder createClientBuilder() {
    return options.clientCustomizer.apply(TillerClient.builder(getBootstrap()));
  }

  public Path getDirectory() {
    return directory;
  }

  public List<LocalBroker> getBrokers() {
    return List.copyOf(brokers);
  }

  public LocalBroker getBroker(int index) {
    return brokers.get(index);
  }

  public LocalBroker getBrokerByAddress(String address) {
    return brokers.stream()
        .filter(broker -> broker.getAddress().equals(address))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no broker has the address " + address));
  }

  /** Starts one more broker, which joins through the seeds, without waiting for it. */
  public synchronized LocalBroker addBroker() {
    LocalBroker broker = createBroker();
    broker.start();
    return broker;
  }

  /** Waits until every running broker reports that its replicas are verified and caught up. */
  public void awaitReady() {
    awaitBrokers(brokers.stream().filter(LocalBroker::isAlive).toList(), BrokerMetrics::ready);
  }

  /** Waits until {@code broker} reports that its replicas are verified and caught up. */
  public void awaitReady(LocalBroker broker) {
    awaitBrokers(List.of(broker), BrokerMetrics::ready);
  }

  /** Throws if a broker has exited by itself with an error. */
  public void requireNoCrash() {
    List<LocalBroker> crashed = brokers.stream().filter(LocalBroker::hasCrashed).toList();
    if (!crashed.isEmpty()) {
      throw new IllegalStateException("brokers crashed: " + crashed);
    }
  }

  /** Stops the brokers, and deletes the directory if it is a temporary one. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    List<ChildProcess> processes =
        brokers.stream().filter(LocalBroker::isAlive).map(LocalBroker::getProcess).toList();
    if (options.gracefulShutdown) {
      processes.forEach(ChildProcess::resume);
      processes.stream().map(ChildProcess::terminate).toList().forEach(CompletableFuture::join);
    } else {
      processes.forEach(ChildProcess::kill);
    }
    if (options.directory == null) {
      Directories.deleteRecursively(directory);
    }
  }

  private void startBrokers() throws IOException {
    for (int index = 0; index < options.brokerCount; index++) {
      seeds.add(createBroker().getAddress());
    }
    Path addressFile = directory.resolve(ADDRESS_FILE);
    boolean isNew =
        Files.notExists(addressFile)
            || brokers.stream().allMatch(broker -> Directories.isEmpty(broker.getDataDirectory()));
    if (!isNew && !seeds.containsAll(Files.readAllLines(addressFile))) {
      throw new IllegalArgumentException(
          "the cluster in %s has the addresses %s; use the same base port and at least as many brokers"
              .formatted(directory, Files.readAllLines(addressFile)));
    }
    if (!isNew && Files.readAllLines(addressFile).size() < Math.min(3, options.brokerCount)) {
      throw new IllegalArgumentException(
          "the cluster in %s has one replica per shard, so no broker can join it; use one broker, or another directory"
              .formatted(directory));
    }
    brokers.forEach(LocalBroker::start);
    // The brokers refuse a restore unless they are empty or already have that backup.
    if (isNew || options.restoreOptions != null) {
      awaitBrokers(brokers, metrics -> true);
      options.beforeForming.accept(this);
      try (TillerClient client = createClientBuilder().requestTimeout(READY_TIMEOUT).build()) {
        formCluster(client.getAdminClient());
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
    Files.write(addressFile, seeds);
    awaitBrokers(brokers, BrokerMetrics::ready);
  }

  private void formCluster(AdminClient admin) {
    RestoreOptions restore = options.restoreOptions;
    if (restore == null) {
      admin.initCluster(List.copyOf(seeds), options.clusterOptions).join();
    } else {
      options.onRestoreProgress.accept(
          admin.restoreCluster(List.copyOf(seeds), restore, options.onRestoreProgress).join());
    }
  }

  private LocalBroker createBroker() {
    int index = brokers.size();
    int port =
        options.basePort == 0
            ? Ports.reserveFreePair()
            : options.basePort + Ports.BROKER_STRIDE * index;
    Ports.requireFreePair(port);
    LocalBroker broker = new LocalBroker(index, port, directory, seeds);
    options.customizers.forEach(customizer -> customizer.accept(broker));
    brokers.add(broker);
    return broker;
  }

  private void awaitBrokers(List<LocalBroker> awaited, Predicate<BrokerMetrics> condition) {
    try (TillerClient client = createClientBuilder().requestTimeout(PROBE_TIMEOUT).build()) {
      for (LocalBroker broker : awaited) {
        boolean satisfied =
            Waiting.waitUntil(
                () -> {
                  awaited.forEach(LocalCluster::requireAlive);
                  return client
                      .getAdminClient()
                      .getBrokerMetrics(broker.getAddress())
                      .handle((metrics, failure) -> failure == null && condition.test(metrics))
                      .join();
                },
                READY_TIMEOUT);
        if (!satisfied) {
          throw new IllegalStateException(
              "%s is not ready after %d s. Its log ends with:%n%s"
                  .formatted(broker, READY_TIMEOUT.toSeconds(), broker.readLogTail()));
        }
      }
    }
  }

  private static void requireAlive(LocalBroker broker) {
    OptionalInt exitCode = broker.getProcess().getExitCode();
    if (exitCode.isPresent()) {
      throw new IllegalStateException(
          "%s has exited with code %d. Its log ends with:%n%s"
              .formatted(broker, exitCode.getAsInt(), broker.readLogTail()));
    }
  }

  /** Configures a cluster. By default it uses free ports and a temporary directory. */
  public static final class Builder {
    private static final int MAX_PORT = 65_535;

    private final int brokerCount;
    private final List<Consumer<LocalBroker>> customizers = new ArrayList<>();
    private @Nullable Path directory;
    private Path temporaryParent = Path.of(System.getProperty("java.io.tmpdir"));
    private int basePort;
    private UnaryOperator<ClientBuilder> clientCustomizer = UnaryOperator.identity();
    private ClusterOptions clusterOptions = ClusterOptions.DEFAULT;
    private @Nullable RestoreOptions restoreOptions;
    private Consumer<BackupProgress> onRestoreProgress = progress -> {};
    private Consumer<LocalCluster> beforeForming = cluster -> {};
    private boolean gracefulShutdown;

    private Builder(int brokerCount) {
      if (brokerCount < 1 || brokerCount == 2 || brokerCount > MAX_BROKER_COUNT) {
        throw new IllegalArgumentException(
            "the broker count must be 1, or from 3 to "
                + MAX_BROKER_COUNT
                + ", but is "
                + brokerCount);
      }
      this.brokerCount = brokerCount;
    }

    /** Keeps the data in {@code directory}, which may hold a cluster already and is not deleted. */
    public Builder directory(Path directory) {
      this.directory = directory;
      return this;
    }

    /** Sets where the temporary directory is created, such as on a tmpfs. */
    public Builder temporaryParent(Path temporaryParent) {
      this.temporaryParent = temporaryParent;
      return this;
    }

    /** Gives broker {@code i} the ports {@code basePort + 10i} and {@code basePort + 10i + 1}. */
    public Builder basePort(int basePort) {
      int maxBasePort = MAX_PORT - Ports.BROKER_STRIDE * brokerCount;
      if (basePort < 1 || basePort > maxBasePort) {
        throw new IllegalArgumentException(
            "the base port must be from 1 to " + maxBasePort + ", but is " + basePort);
      }
      this.basePort = basePort;
      return this;
    }

    /** Sets the options with which a new cluster is initialized. */
    public Builder clusterOptions(ClusterOptions clusterOptions) {
      this.clusterOptions = clusterOptions;
      return this;
    }

    /** Forms the cluster from a backup. {@code onProgress} also gets the result. */
    public Builder restoreFrom(RestoreOptions options, Consumer<BackupProgress> onProgress) {
      restoreOptions = options;
      onRestoreProgress = onProgress;
      return this;
    }

    /** Sets what runs once the brokers answer, before they are initialized or restored. */
    public Builder beforeForming(Consumer<LocalCluster> action) {
      beforeForming = action;
      return this;
    }

    /** Adds a function that configures each broker, added ones too, before its first start. */
    public Builder configureBrokers(Consumer<LocalBroker> customizer) {
      customizers.add(customizer);
      return this;
    }

    /** Sets the function that gives the cluster's own clients their TLS and token. */
    public Builder configureClients(UnaryOperator<ClientBuilder> customizer) {
      clientCustomizer = customizer;
      return this;
    }

    /** Makes {@link LocalCluster#close} send SIGTERM instead of SIGKILL. */
    public Builder gracefulShutdown() {
      gracefulShutdown = true;
      return this;
    }

    /** Starts the brokers, initializes the cluster if it is new, and waits until all are ready. */
    public LocalCluster start() throws IOException {
      Path root =
          directory == null
              ? Files.createTempDirectory(Files.createDirectories(temporaryParent), "tiller-")
              : Files.createDirectories(directory);
      LocalCluster cluster = new LocalCluster(this, root.toAbsolutePath().normalize());
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "local-cluster-shutdown"));
      try {
        cluster.startBrokers();
        return cluster;
      } catch (IOException | RuntimeException e) {
        cluster.close();
        throw e;
      }
    }
  }
}
