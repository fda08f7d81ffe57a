package dev.tiller.simulator.cluster;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.simulator.network.SimulatedNetwork;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.runtime.SimulatedThread;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The brokers of one simulation, and an operator's client that is never paused, killed or cut off.
 */
public final class SimulatedCluster {
  /** How long anything may take once the faults have stopped. */
  public static final int PROGRESS_TIMEOUT_MS = 120_000;

  /** Stands for {@link #getBackups} in requests. */
  public static final BackupLocation BACKUP_LOCATION = BackupLocation.ofDirectory("/backups");

  static final int MAX_CHECKPOINT_INTERVAL_MS = 1500;
  private static final int RETRY_DELAY_MS = 100;
  private static final int CLIENT_WAKEUP_NANOS = 100_000;

  private final Scheduler scheduler;
  private final SimulatedBroker.SharedEnvironment shared;
  private final String hostPrefix;
  private final List<String> seedAddresses;
  private @Nullable SimulatedBroker absentBroker;
  private final List<SimulatedBroker> brokers = new ArrayList<>();
  private String clusterId = "";
  private final int replicaCount;
  private int copyCount;
  private final ClusterCredential credential;
  private final TillerClient operatorClient;

  /** Starts a cluster without security. */
  public SimulatedCluster(
      Scheduler scheduler, MeterRegistry meters, Map<String, String> fixedSettings) {
    this(scheduler, meters, fixedSettings, ClusterCredential.NONE);
  }

  /**
   * Starts and initializes a cluster with a random size and, except for {@code fixedSettings},
   * random settings.
   */
  public SimulatedCluster(
      Scheduler scheduler,
      MeterRegistry meters,
      Map<String, String> fixedSettings,
      ClusterCredential credential) {
    this.scheduler = scheduler;
    this.credential = credential;
    shared =
        new SimulatedBroker.SharedEnvironment(
            scheduler,
            new SimulatedNetwork(scheduler),
            new RandomSettings(scheduler).drawSettings(fixedSettings),
            meters);
    int brokerCount = scheduler.drawValue(1, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 6);
    replicaCount = brokerCount >= 5 ? scheduler.drawValue(3, 5) : Math.min(brokerCount, 3);
    scheduler.writeTrace(() -> brokerCount + " brokers, " + replicaCount + " replicas");
    hostPrefix = "broker";
    seedAddresses = listAddresses(hostPrefix, brokerCount);
    operatorClient = startBrokers("operator");
    clusterId =
        awaitResult(
            getAdmin()
                .initCluster(seedAddresses, ClusterOptions.DEFAULT.withReplicaCount(replicaCount)));
  }

  private SimulatedCluster(SimulatedCluster source, int brokerCount) {
    scheduler = source.scheduler;
    credential = source.credential;
    shared = source.shared;
    replicaCount = brokerCount == 1 ? 1 : Math.max(3, source.replicaCount);
    hostPrefix = source.hostPrefix + "-copy" + ++source.copyCount + "-";
    seedAddresses = listAddresses(hostPrefix, brokerCount);
    operatorClient = startBrokers(hostPrefix + "operator");
  }

  /**
   * Starts other brokers, with the same settings and backups, which await {@link #restoreBackup}.
   */
  public SimulatedCluster startEmptyCopy(int brokerCount) {
    return new SimulatedCluster(this, brokerCount);
  }

  /**
   * Starts or continues to form this cluster from a backup, or from the newest if its ID is empty.
   */
  public CompletableFuture<BackupProgress> restoreBackup(String backupId) {
    RestoreOptions options =
        new RestoreOptions(BACKUP_LOCATION, backupId, Math.min(replicaCount, seedAddresses.size()));
    return getAdmin().restoreCluster(seedAddresses, options, progress -> {});
  }

  /** Starts a backup to {@link #getBackups}. */
  public CompletableFuture<BackupProgress> createBackup() {
    return getAdmin().createBackup(BACKUP_LOCATION, 0, progress -> {});
  }

  public MemoryBackupLocation getBackups() {
    return shared.backups();
  }

  /** Starts a broker with an empty disk, which joins if the cluster exists. */
  public void addBroker() {
    String host = hostPrefix + (brokers.size() + 1);
    Supplier<BrokerIdentity> identity =
        () ->
            new BrokerIdentity(
                host + ":1",
                host + ":1",
                "",
                listBrokerSeeds(),
                credential,
                chooseClusterId(host + ":1"));
    SimulatedBroker broker = new SimulatedBroker(shared, host, identity);
    brokers.add(broker);
    broker.startProcess();
  }

  /** Returns the brokers that have not been removed. */
  public List<SimulatedBroker> listBrokers() {
    return brokers.stream().filter(broker -> !broker.isRemoved()).toList();
  }

  /** Sets the broker that a lasting fault keeps from answering, so that it counts as no seed. */
  public void setAbsentBroker(@Nullable SimulatedBroker broker) {
    absentBroker = broker;
  }

  public int getReplicaCount() {
    return replicaCount;
  }

  public BrokerSettings getSettings() {
    return shared.settings();
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return shared.network();
  }

  public TillerClient getOperatorClient() {
    return operatorClient;
  }

  public AdminClient getAdmin() {
    return operatorClient.getAdminClient();
  }

  /** Starts a client process and returns its only thread. */
  public SimulatedThread createClientThread(String host) {
    return new SimulatedProcess(scheduler, host).createThread(CLIENT_WAKEUP_NANOS);
  }

  /** Creates connections that the brokers take for those of another broker. */
  public ConnectionPool createBrokerPool(SimulatedThread thread) {
    return new ConnectionPool(
        thread,
        shared.network(),
        () -> ProtocolVersion.createBrokerHello(credential.secret(), ProtocolVersion.MIN).build(),
        RouterSettings.DEFAULT);
  }

  /** Creates a production client with randomly small buffers and timeouts. */
  public TillerClient createRandomClient(SimulatedThread thread) {
    return createRandomClient(thread, scheduler.drawValue(1000, 8000));
  }

  /** Does the same with a fixed {@code requestTimeoutMs}. */
  public TillerClient createRandomClient(SimulatedThread thread, int requestTimeoutMs) {
    ClientSettings.Tuning defaults = ClientSettings.Tuning.DEFAULT;
    ClientSettings.Tuning tuning =
        new ClientSettings.Tuning(
            scheduler.drawValue(1, 200, 65_536),
            scheduler.drawValue(1, 5, 64),
            scheduler.drawValue(1, 300_000, defaults.maxSendWindowBytes()),
            scheduler.drawValue(1, 200, defaults.commitWindowBytes()),
            defaults.targetRunMs(),
            defaults.recallDelayMs(),
            defaults.errorRetryMs(),
            defaults.receiveLingerMs(),
            scheduler.drawValue(2, defaults.minWatchBrokers()),
            scheduler.drawValue(0, defaults.maxOutputLookups()));
    return createClient(
        thread,
        new ClientSettings(
            listClientSeeds(),
            getRootToken(),
            requestTimeoutMs,
            scheduler.drawValue(1500, 60_000, 60_000),
            scheduler.drawValue(4096, 1 << 20),
            0,
            RouterSettings.DEFAULT,
            tuning));
  }

  /** Creates a production client with default settings that presents {@code token}. */
  public TillerClient createTokenClient(SimulatedThread thread, String token) {
    return createTokenClient(thread, token, listClientSeeds());
  }

  /** Creates a client with the default settings that first contacts {@code seeds}. */
  public TillerClient createTokenClient(SimulatedThread thread, String token, List<String> seeds) {
    return createClient(thread, ClientSettings.createDefault(seeds).withToken(token));
  }

  /** Runs the simulation until {@code future} succeeds. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    scheduler.runUntil(future::isDone, PROGRESS_TIMEOUT_MS, () -> "a request never completed");
    return future.join();
  }

  /** Runs the simulation and repeats {@code request} until it succeeds. */
  public <T> T awaitSuccess(Supplier<CompletableFuture<T>> request) {
    return awaitResult(repeatUntilSuccess(request));
  }

  /** Repeats {@code request} after each failure. */
  public <T> CompletableFuture<T> repeatUntilSuccess(Supplier<CompletableFuture<T>> request) {
    return request
        .get()
        .exceptionallyComposeAsync(
            failure -> {
              scheduler.writeTrace(() -> "repeat a request after " + failure);
              return repeatUntilSuccess(request);
            },
            task -> scheduler.scheduleAfterMs(RETRY_DELAY_MS, task));
  }

  private static List<String> listAddresses(String hostPrefix, int brokerCount) {
    return IntStream.rangeClosed(1, brokerCount)
        .mapToObj(number -> hostPrefix + number + ":1")
        .toList();
  }

  /** Starts the first brokers, and returns the operator's client. */
  private TillerClient startBrokers(String operatorHost) {
    while (brokers.size() < seedAddresses.size()) {
      addBroker();
    }
    return createTokenClient(createClientThread(operatorHost), getRootToken());
  }

  private TillerClient createClient(SimulatedThread thread, ClientSettings settings) {
    return new DefaultClient(
        new ClientEnvironment(
                thread,
                shared.network(),
                scheduler.getRandom().split(),
                thread,
                () -> true,
                () -> {})
            .withPredictableSecrets(),
        settings);
  }

  private String getRootToken() {
    return credential.isEnabled() ? credential.deriveRootToken() : "";
  }

  /** Names the cluster to each broker that a majority of its seeds may no longer lead there. */
  private String chooseClusterId(String address) {
    boolean isListed =
        seedAddresses.contains(address) && brokers.stream().noneMatch(SimulatedBroker::isRemoved);
    return isListed ? "" : clusterId;
  }

  /** Extends the first seeds until two of them are running members, as an operator must. */
  private List<String> listBrokerSeeds() {
    return Stream.concat(
            seedAddresses.stream(),
            listBrokers().stream()
                .filter(broker -> broker != absentBroker)
                .limit(2)
                .map(broker -> broker + ":1"))
        .distinct()
        .toList();
  }

  /** Keeps removed brokers in the list, as an application's configuration would. */
  public List<String> listClientSeeds() {
    return brokers.stream().map(broker -> broker + ":1").toList();
  }
}
