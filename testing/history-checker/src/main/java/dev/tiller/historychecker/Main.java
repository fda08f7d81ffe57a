package dev.tiller.historychecker;

import dev.tiller.client.TillerClient;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs the workloads and faults, drains the queues, records the final states, and restores a
 * backup.
 */
public final class Main {
  private final Context context;
  private final Config config;
  private final Producers producers;
  private final Consumers consumers;
  private final Producers.AnonymousSender adminSender;
  private final AdminWorkloads admin;
  private final Probes probes;
  private final BulkLoad bulkLoad;
  private final Backups backups;
  private final FeatureWorkloads features;
  private final List<ClientLoad> clientLoads;
  private final List<SqsLoad> sqsLoads;

  private Main(Context context) {
    this.context = context;
    config = context.config;
    producers = new Producers(context);
    adminSender = producers.createSender(Duration.ofSeconds(20));
    consumers = new Consumers(context, producers.createSender(Duration.ofSeconds(60)));
    admin = new AdminWorkloads(context, consumers, adminSender);
    probes = new Probes(context, producers);
    bulkLoad = new BulkLoad(context);
    backups = new Backups(context, bulkLoad);
    features = new FeatureWorkloads(context, producers, consumers);
    clientLoads =
        List.of(
            new ClientLoad(context, "python", "python3", "python_load.py"),
            new ClientLoad(context, "typescript", "node", "typescript-load.mjs"));
    sqsLoads = Queues.SQS.stream().map(queue -> new SqsLoad(context, queue)).toList();
  }

  public static void main(String[] arguments) throws IOException {
    Config config = Config.parseArguments(arguments);
    History history = new History(config.outputDirectory().resolve("history.jsonl"));
    int exitStatus = 0;
    try {
      new Main(new Context(config, history)).runTest();
    } catch (IOException | GeneralSecurityException | RuntimeException failure) {
      failure.printStackTrace(System.err);
      exitStatus = 2;
    }
    synchronized (history) { // Prevents a partial last line.
      history.flush();
      System.exit(exitStatus);
    }
  }

  private void runTest() throws IOException {
    History.Event load =
        context
            .history
            .startEvent("load")
            .put("seed", config.seed())
            .put("broker_count", config.brokerCount())
            .put("replica_count", config.replicaCount())
            .put("broker_settings", config.brokerSettings());
    CompletableFuture<Void> consumerLoops =
        startLoops(createConsumerSteps(), () -> context.consuming);
    CompletableFuture<Void> generatorLoops =
        startLoops(createGeneratorSteps(), () -> context.generating);
    CompletableFuture<Void> featureLoops =
        context
            .startTask(features::enableFeatures)
            .thenCompose(enabled -> startLoops(createFeatureSteps(), () -> context.generating));
    Context.sleepMs(config.durationSeconds() * 1000L);
    context.generating = false;
    load.recordOutcome(null);
    CompletableFuture.allOf(generatorLoops, featureLoops).join();
    context.waitForTrackedTasks();
    producers.closeSenders();

    CompletableFuture<Void> finalLoops =
        startLoops(
            Map.of(
                "purged", random -> consumers.consumeQueue(Queues.PURGED),
                "minority", random -> consumers.consumeQueue(Queues.MINORITY)),
            () -> context.consuming);
    List<String> queues =
        Queues.concatenateLists(
            Queues.PERMANENT, Queues.concatenateLists(BulkLoad.QUEUES, Queues.OTHER_CLIENTS));
    if (!context.waitUntilQueuesEmpty(context.admin.getMessageAdmin(), queues, 90_000)) {
      // The recovery check has already failed. Without this wait, the remaining backlog would also
      // count as lost.
      if (!context.waitUntilQueuesEmpty(context.admin.getMessageAdmin(), queues, 240_000)) {
        return;
      }
    }
    context.consuming = false;
    CompletableFuture.allOf(consumerLoops, finalLoops).join();
    bulkLoad.recordFinalStates();
    for (ClientLoad clientLoad : clientLoads) {
      clientLoad.recordFinalStates();
    }
    sqsLoads.forEach(SqsLoad::recordFinalStates);
    probes.recordFinalContents();
    recordFinalStates();
    backups.restoreBackup();
  }

  private Map<String, Consumer<Random>> createGeneratorSteps() {
    Map<String, Consumer<Random>> steps = new LinkedHashMap<>();
    for (int timeoutMs : new int[] {1500, 60_000}) {
      var sender = producers.createSender(Duration.ofMillis(timeoutMs));
      steps.put(
          "anonymous-" + timeoutMs,
          random -> sender.sendBurst(random, config.sendsPerSecond() / 2));
    }
    for (int timeoutSeconds : new int[] {2, 20}) {
      TillerClient client = context.connectClient(Duration.ofSeconds(timeoutSeconds));
      for (String name : List.of("named-a", "named-b", "named-c")) {
        steps.put(name + timeoutSeconds, random -> producers.runNamedEpoch(random, client, name));
      }
    }
    for (String name : List.of("batch-a", "batch-b", "batch-c")) {
      steps.put(name, random -> producers.runLowLevelEpoch(random, name));
    }
    addCopies(steps, "reader", 6, consumers::readActiveKey);
    steps.put("reconfigure", admin::reconfigureShard);
    steps.put("status", random -> admin.recordWaitingShards());
    steps.put("metrics", random -> MetricSampler.recordMetrics(context));
    steps.put("broker-drain", admin::drainBroker);
    steps.put("purge", admin::runPurgeCycle);
    steps.put("recreate", admin::runRecreateCycle);
    if (config.secured()) {
      steps.put("revoke", admin::runRevocationCycle);
      steps.put("revoked-token", admin::probeRevokedToken);
    }
    steps.put(
        "faults",
        new FaultSchedule(context, new MinorityProbes(context, producers, consumers, adminSender))
            ::injectNextFault);
    steps.put("listing", probes::listStates);
    steps.put("peek", probes::peekMessages);
    steps.put("backlog-peek", probes::peekBacklog);
    steps.put("session-close", probes::runAnonymousSession);
    steps.put("name-lifecycle", probes::runNameLifecycle);
    steps.put("state-ttl", random -> probes.runStateTtlCycle());
    steps.put("settings", probes::runSettingsCycle);
    steps.put("transient-queue", probes::runTransientQueueCycle);
    steps.put("transient-outputs", probes::commitTransientOutputs);
    for (int index = 0;
        index < BulkLoad.PRODUCER_COUNT && config.bulkSendsPerSecond() > 0;
        index++) {
      int producerIndex = index;
      steps.put("bulk-producer-" + index, random -> bulkLoad.runProducer(random, producerIndex));
    }
    return steps;
  }

  private Map<String, Consumer<Random>> createFeatureSteps() {
    Map<String, Consumer<Random>> steps =
        new LinkedHashMap<>(
            Map.of(
                "idempotent", new IdempotentSends(context, producers)::sendRepeatedly,
                "subscription", features::toggleSubscription,
                "feature-sends", features::sendMessages,
                "paced-sends", features::sendPacedBurst,
                "queue-quota", features::runQueueQuotaCycle,
                "backup", backups::createBackup));
    clientLoads.forEach(load -> steps.put("client-" + steps.size(), random -> load.runProgram()));
    for (SqsLoad load : sqsLoads) {
      IntStream.range(0, SqsLoad.SENDER_COUNT)
          .forEach(
              index -> steps.put("sqs-" + steps.size(), random -> load.sendBatch(random, index)));
    }
    return steps;
  }

  private Map<String, Consumer<Random>> createConsumerSteps() {
    Map<String, Consumer<Random>> steps = new LinkedHashMap<>();
    addCopies(steps, "worker", 3, consumers::runWorker);
    addCopies(steps, "low-level", 6, consumers::consumeRuns);
    addCopies(steps, "lagging", 2, consumers::consumeBacklog);
    addCopies(
        steps,
        "bulk-source",
        2,
        random -> bulkLoad.runWorker(random, BulkLoad.QUEUES.subList(0, 1)));
    steps.put("bulk-sinks", random -> bulkLoad.runWorker(random, BulkLoad.QUEUES.subList(1, 4)));
    for (String queue : List.of(Queues.PACED, Queues.QUOTA_SOURCE, Queues.TIMERS)) {
      addCopies(
          steps,
          queue,
          2,
          random -> consumers.consumeConcurrently(context.chooseEndpoint(random), queue));
    }
    for (String queue : List.of(Queues.MESSAGE_TTL, Queues.QUOTA)) {
      steps.put(queue, random -> features.consumeIntermittently(random, queue));
    }
    sqsLoads.forEach(
        load -> addCopies(steps, "sqs-consumer-" + steps.size(), 3, load::consumeMessages));
    steps.put("deadline", consumers::consumeAfterDeadline);
    steps.put("redrive", admin::redriveMessages);
    steps.put("retry-parked", admin::retryParkedKeys);
    return steps;
  }

  private static void addCopies(
      Map<String, Consumer<Random>> steps, String name, int count, Consumer<Random> step) {
    IntStream.range(0, count).forEach(index -> steps.put(name + "-" + index, step));
  }

  private CompletableFuture<Void> startLoops(
      Map<String, Consumer<Random>> steps, BooleanSupplier condition) {
    return CompletableFuture.allOf(
        steps.entrySet().stream()
            .map(step -> context.startLoop(step.getKey(), condition, step.getValue()))
            .toArray(CompletableFuture[]::new));
  }

  private void recordFinalStates() {
    List<BooleanSupplier> reads = new ArrayList<>();
    for (Consumers.QueueKey key : consumers.deliveredKeys) {
      reads.add(
          () ->
              History.isSuccess(
                  consumers.recordRead(
                      "final_read",
                      context.javaEndpoint,
                      key.queue(),
                      key.key(),
                      new AtomicReference<>())));
    }
    producers.openedNames.forEach(
        name -> reads.add(() -> producers.openSession(context.javaEndpoint, name) != null));
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicBoolean complete = new AtomicBoolean(true);
    IntStream.range(0, 32)
        .mapToObj(
            thread ->
                context.startTask(
                    () -> {
                      for (int index = nextIndex.getAndIncrement();
                          index < reads.size() && complete.get();
                          index = nextIndex.getAndIncrement()) {
                        complete.compareAndSet(true, Context.waitUntil(30_000, reads.get(index)));
                      }
                    }))
        .toList()
        .forEach(CompletableFuture::join);
    context.history.startEvent("finish").put("complete", complete.get()).recordOutcome(null);
  }
}
