package dev.tiller.simulator.workload;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.simulator.cluster.LogMonitor;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.runtime.SimulatedThread;
import dev.tiller.verifier.recording.RecordedEvent;
import dev.tiller.verifier.verification.Item;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client processes of one simulation, from creating the queues to reading the final state. */
public final class Workload {
  private static final int CLIENT_COUNT = 2;
  private static final int POLL_INTERVAL_MS = 400;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final History history;
  private final Traffic traffic;
  private final RemovalHistory removals;
  private final RevocationActor revocation;
  private final boolean usesStateTtl;
  private @Nullable BackupActor backupActor;
  private final List<RecordedEvent.FinalState> finalStates = new ArrayList<>();
  private final List<DrainedActor> drainedActors = new ArrayList<>();
  private final Map<String, SimulatedProcess> processes = new TreeMap<>();

  /** The seeds of each started client, and the brokers in all routing responses to it. */
  private final Map<SimulatedProcess, Set<String>> knownAddresses = new HashMap<>();

  /** Creates the queues and starts the clients. */
  public Workload(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.history = history;
    LogMonitor monitor = new LogMonitor(cluster);
    traffic = new Traffic(scheduler, history);
    QueueOperator operator = new QueueOperator(cluster, traffic);
    operator.createQueues();
    revocation = new RevocationActor(cluster, traffic);
    removals = new RemovalHistory(scheduler, history);
    TillerClient client = createOperatorClient();
    new RemovalActor(traffic, removals, cluster.getAdmin(), client).startSteps();
    new RedriveActor(traffic, cluster.getOperatorClient()).startSteps();
    usesStateTtl = scheduler.drawChance(0.3);
    if (usesStateTtl) {
      cluster.awaitResult(
          cluster.getAdmin().createQueue(StateTtlActor.QUEUE, StateTtlActor.OPTIONS));
      new StateTtlActor(traffic, client).startSteps();
    }
    if (scheduler.drawChance(0.5)) {
      cluster.awaitResult(
          cluster.getAdmin().createQueue(LateRequestActor.QUEUE, RemovalActor.OPTIONS));
      new LateRequestActor(traffic, createOperatorClient()).startSteps();
      TillerClient purgeClient =
          cluster.createRandomClient(
              cluster.createClientThread("operator"), PurgeActor.REQUEST_TIMEOUT_MS);
      new PurgeActor(traffic, purgeClient).startSteps();
    }
    if (scheduler.drawChance(0.3)) {
      for (String queue : DeletionActor.SOURCE_QUEUES) {
        cluster.awaitResult(cluster.getAdmin().createQueue(queue, RemovalActor.OPTIONS));
      }
      new DeletionActor(cluster, traffic, monitor, createOperatorClient()).startSteps();
    }
    startSometimes(() -> new IdempotentActor(traffic, List.of(client, createOperatorClient())));
    startSometimes(
        () -> new TopicActor(traffic, monitor, createOperatorClient(), client.getAdminClient()));
    startSometimes(() -> new TimerActor(cluster, traffic));
    startSometimes(() -> new MergeActor(traffic, createOperatorClient()));

    startSometimes(() -> new QuotaActor(cluster, traffic, createOperatorClient()));
    startSometimes(() -> new MessageTtlActor(cluster, traffic, createOperatorClient()));
    startSometimes(() -> new QueueTtlActor(cluster, traffic, createOperatorClient()));
    startSometimes(() -> new DeliveryRateActor(traffic, createOperatorClient()));
    if (scheduler.drawChance(0.25)) {
      backupActor = new BackupActor(cluster, traffic, createOperatorClient());
      backupActor.startSteps();
    }
    revocation.startSteps();
    operator.startSteps();
    for (int number = 1; number <= CLIENT_COUNT; number++) {
      startClient("client" + number);
    }
  }

  public List<SimulatedProcess> listProcesses() {
    return List.copyOf(processes.values());
  }

  /** Kills a client process and starts another on its host. */
  public void restartClient(SimulatedProcess process) {
    process.kill();
    cluster.getNetwork().disconnectProcess(process, scheduler.drawChance(0.3));
    startClient(process.getHost());
  }

  /** Counts the outcome of an operator's request, which is allowed to fail. */
  public void countOutcome(String name, CompletableFuture<?> operation) {
    traffic.countOutcome(name, operation);
  }

  /** Fails unless the leader of every shard answers a client within {@code timeoutMs}. */
  public void awaitServingShards(int timeoutMs, String situation) {
    AdminClient admin = cluster.getAdmin();
    CompletableFuture<?> tokens = cluster.repeatUntilSuccess(admin::listTokens);
    CompletableFuture<?> shards = new ShardProbe(cluster).readAllShards();
    scheduler.runUntil(
        () -> tokens.isDone() && shards.isDone(),
        timeoutMs,
        () ->
            "%s did not answer within %d ms %s"
                .formatted(tokens.isDone() ? "a shard" : "the controller", timeoutMs, situation));
  }

  /** Stops sending, runs until every queue is empty, and records each key's final state. */
  public void drainQueues() {
    traffic.stopTraffic();
    readFinalStates();
    long eventCount = history.getEventCount();
    traffic.stopSteps();
    if (backupActor != null) {
      backupActor.verifyOriginal();
    }
    removals.checkDrainedQueue();
    drainedActors.forEach(DrainedActor::checkUnexpectedEffects);
    if (usesStateTtl) {
      // Each sweep writes a log entry, and the comparison of replicas needs idle shards.
      cluster.awaitResult(
          cluster
              .getAdmin()
              .putQueue(StateTtlActor.QUEUE, StateTtlActor.OPTIONS.withStateTtl(Duration.ZERO)));
    }
    if (history.getEventCount() != eventCount) {
      // A client that was still connecting has resumed its sends.
      readFinalStates();
    }
    finalStates.forEach(history::recordEvent);
  }

  private void readFinalStates() {
    long deadlineMs = scheduler.getNowMs() + SimulatedCluster.PROGRESS_TIMEOUT_MS;
    String problem;
    do {
      restartClientsWithoutBroker();
      long eventCount = history.getEventCount();
      scheduler.runForMs(POLL_INTERVAL_MS);
      try {
        problem = tryReadFinalStates(eventCount);
      } catch (CompletionException exception) {
        problem = exception.toString();
      }
    } while (problem != null && scheduler.getNowMs() < deadlineMs);
    if (problem != null) {
      throw new AssertionError("no progress: " + problem);
    }
  }

  /** Checks that every broker of the healthy cluster refuses the revoked token. */
  public void checkRevocation() {
    revocation.checkHealthyCluster();
  }

  /** Sometimes checks a TTL in the healthy and drained cluster. */
  public void checkIdleExpiry() {
    if (scheduler.drawChance(0.1)) {
      IdleExpiryCheck.checkExpiry(cluster);
    }
  }

  private void startSometimes(Supplier<DrainedActor> factory) {
    if (scheduler.drawChance(0.3)) {
      DrainedActor actor = factory.get();
      for (String queue : actor.listQueues()) {
        cluster.awaitResult(cluster.getAdmin().createQueue(queue, RemovalActor.OPTIONS));
      }
      drainedActors.add(actor);
      actor.startSteps();
    }
  }

  /** Restores backups of the run, if it took any. This ends the checks of the original cluster. */
  public void verifyBackups() {
    if (backupActor != null) {
      // The monitor would take a restored shard's log for a second history.
      cluster.getNetwork().setReplicationListener(frame -> {});
      backupActor.verifyBackups();
    }
  }

  private TillerClient createOperatorClient() {
    return cluster.createRandomClient(cluster.createClientThread("operator"));
  }

  private void startClient(String host) {
    SimulatedThread thread = cluster.createClientThread(host);
    processes.put(host, thread.getProcess());
    thread.execute(
        () -> {
          trackKnownAddresses(thread.getProcess());
          TillerClient client = cluster.createRandomClient(thread);
          new WorkerActor(traffic, thread).startWorkers(client);
          new ProducerActor(traffic, client, thread).openProducer();
          new LowLevelActor(traffic, client.getLowLevelClient(), thread).runStep();
        });
  }

  private void trackKnownAddresses(SimulatedProcess process) {
    Set<String> addresses = new HashSet<>(cluster.listClientSeeds());
    knownAddresses.put(process, addresses);
    cluster
        .getNetwork()
        .setRoutingListener(
            process,
            routing ->
                routing.getBrokersList().forEach(broker -> addresses.add(broker.getAddress())));
  }

  /**
   * Gives current seeds to each client that has only ever had addresses of removed brokers, as an
   * operator must. Every other client must recover without a restart.
   */
  private void restartClientsWithoutBroker() {
    for (SimulatedProcess process : listProcesses()) {
      Set<String> addresses = knownAddresses.get(process);
      if (addresses != null
          && cluster.listBrokers().stream()
              .noneMatch(broker -> addresses.contains(broker + ":1"))) {
        scheduler.addCount("client.seeds-replaced", 1);
        restartClient(process);
      }
    }
  }

  private @Nullable String findUndrainedQueue() {
    List<String> queues = new ArrayList<>(Traffic.QUEUE_NAMES);
    queues.add(QueueOperator.DEAD_LETTER_QUEUE);
    queues.addAll(List.of(RemovalActor.QUEUE, RedriveActor.DEAD_LETTER_QUEUE, RedriveActor.QUEUE));
    // A redrive in progress can make either queue look empty, but not twice in a row.
    queues.addAll(
        List.of(History.formatQueueName(Traffic.REDRIVEN_QUEUE), QueueOperator.DEAD_LETTER_QUEUE));
    drainedActors.forEach(actor -> queues.addAll(actor.listQueues()));
    for (String queue : queues) {
      QueueStats stats =
          cluster.awaitResult(cluster.getAdmin().getMessageAdmin().getQueueStats(queue));
      if (stats.ready() != 0
          || stats.leased() != 0
          || stats.delayed() != 0
          || stats.parkedKeys() != 0
          || stats.deliverableKeys() != 0
          || !stats.outboxLag().isZero()) {
        return queue + " has " + stats;
      }
    }
    for (DrainedActor actor : drainedActors) {
      String problem = actor.findMissingEffect();
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  /** Returns why the run is not over, or else null after setting {@link #finalStates}. */
  private @Nullable String tryReadFinalStates(long eventCount) {
    String problem = findUndrainedQueue();
    if (problem != null) {
      return problem;
    }
    Map<Long, CompletableFuture<Long>> reads = new TreeMap<>();
    for (int queue = 0; queue < Traffic.ORDERED_QUEUE_COUNT; queue++) {
      for (int key = 0; key < traffic.getKeyCount(); key++) {
        long address = Item.encodeAddress(0, queue, key);
        reads.put(
            address,
            LowLevelActor.readState(
                traffic, cluster.getOperatorClient().getLowLevelClient(), address));
      }
    }
    reads.values().forEach(cluster::awaitResult);
    scheduler.runForMs(POLL_INTERVAL_MS);
    // Statistics are read shard by shard, so one pass can miss a message that changes shards.
    problem = findUndrainedQueue();
    if (problem != null) {
      return problem;
    }
    if (history.getEventCount() != eventCount) {
      return "clients are still active";
    }
    finalStates.clear();
    reads.forEach(
        (address, read) -> finalStates.add(new RecordedEvent.FinalState(address, read.join())));
    return null;
  }
}
