package dev.tiller.verifier.load;

import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.verifier.RequestPipeline;
import dev.tiller.verifier.attribution.SampleLimits;
import dev.tiller.verifier.attribution.Samples;
import dev.tiller.verifier.attribution.TraceSampler;
import dev.tiller.verifier.attribution.WaitCollector;
import dev.tiller.verifier.attribution.WaitPoller;
import dev.tiller.verifier.measurement.BrokerUsage;
import dev.tiller.verifier.measurement.CommitBursts;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.measurement.StallTracker;
import dev.tiller.verifier.verification.EffectSummary;
import dev.tiller.verifier.verification.Hashing;
import dev.tiller.verifier.workload.Workload.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The producers and workers of one part, with the record of their effects. It starts no thread and
 * never blocks, so it also runs in simulated time.
 */
public final class LoadTraffic {
  /** The workers of a lagging stage end their handlers at this many offsets. */
  private static final int WORKER_PHASE_COUNT = 16;

  private final RunContext context;
  private final List<LoadClient> clients;
  private final SplittableRandom random;
  private final List<Worker> workers = new ArrayList<>();
  private final List<TillerClient> workerClients = new ArrayList<>();
  private final List<StallTracker> stallTrackers;
  private final SendTracker sendTracker;
  private final SendGenerator generator;
  private final AdminClient admin;
  private final WaitCollector waits;
  private boolean sampling;
  private boolean clientPerWorker;

  /** Opens the producers. The caller closes {@code clients}. */
  public LoadTraffic(RunContext context, List<LoadClient> clients) {
    this(context, clients, clients.get(0).client().getAdminClient());
  }

  /** Opens the producers. In part 0, {@code admin} requests the brokers' waits. */
  LoadTraffic(RunContext context, List<LoadClient> clients, AdminClient admin) {
    this.admin = admin;
    this.context = context;
    this.clients = clients;
    random =
        new SplittableRandom(
            Hashing.hashPair(context.getWorkload().seed(), context.part().index()));
    stallTrackers =
        context.getWorkload().stages().stream()
            .map(
                stage ->
                    new StallTracker(
                        context.getWorkload().queues().count(),
                        context.listSharedQueues(stage.workers())))
            .toList();
    sendTracker = new SendTracker(context.part());
    waits = new WaitCollector(context.plan().schedule(), context.clock(), context.part().index());
    generator = new SendGenerator(context, clients, sendTracker, waits, random.split());
  }

  /**
   * Makes the sends that are due. Returns the microseconds until the next call, or 0 at the end.
   */
  public long sendDueMessages() {
    return generator.sendDueMessages();
  }

  /** Gives each further worker connections and caches of its own, like a separate process. */
  void useClientPerWorker() {
    clientPerWorker = true;
  }

  void closeWorkerClients() {
    workerClients.forEach(client -> client.close(Duration.ZERO));
  }

  /** Starts the workers of every stage. The start of the clock must be set. */
  public void startWorkers() {
    if (!sampling) {
      sampling = true;
      startSampling();
    }
    List<Stage> stages = context.getWorkload().stages();
    for (int index = 0; index < stages.size(); index++) {
      startWorkers(index, stages.get(index));
    }
  }

  /**
   * Starts workers for a stage in addition to those of the workload. {@code stage} must equal the
   * workload's in its state size and outputs.
   */
  public void startWorkers(int stageIndex, Stage stage) {
    int[] workerIndexes =
        context.part().listWorkerRanges(stage.workers()).stream()
            .flatMapToInt(range -> IntStream.range(range.start(), range.end()))
            .toArray();
    int count = workerIndexes.length;
    StageLag sharedLag =
        new StageLag(context.plan(), stageIndex, context.part(), (double) count / stage.workers());
    for (int workerIndex : workerIndexes) {
      LoadClient client = clients.get(workers.size() % clients.size());
      List<String> queueNames =
          context
              .traffic()
              .listAssignedQueues(workerIndex, stage.workers())
              .mapToObj(queue -> context.plan().formatQueueName(stageIndex, queue))
              .toList();
      StallTracker stalls = stallTrackers.get(stageIndex);
      StageLag lag =
          clientPerWorker || clients.size() >= count
              ? createWorkerLag(stageIndex, stage)
              : sharedLag;
      workers.add(
          provideWorkerClient(client)
              .newWorker(queueNames)
              .concurrency(stage.concurrency())
              .leaseDuration(Duration.ofMillis(stage.leaseMs()))
              .autoRenew(false)
              .onError(error -> context.errors().recordError("worker", error))
              .startAsync(
                  new StageHandler(
                      context, client, stageIndex, stage, lag, stalls, random.split())));
    }
  }

  /** Stops deliveries to the current workers. They finish their handlers until {@code timeout}. */
  public CompletableFuture<Void> closeWorkers(Duration timeout) {
    return CompletableFuture.allOf(
        workers.stream()
            .map(worker -> worker.closeAsync(timeout))
            .toArray(CompletableFuture[]::new));
  }

  /** Returns how often {@code event} has occurred so far. Thread-safe. */
  public long countEvents(Event event) {
    return clients.stream().mapToLong(client -> client.recorder().countEvents(event)).sum();
  }

  /** Returns the number of committed outputs and of sends that are saved or unresolved. */
  public long countCreatedMessages() {
    return sendTracker.getUnfailedCount() + countEvents(Event.COMMITTED_OUTPUT);
  }

  public boolean areSendsResolved() {
    return sendTracker.getUnresolvedBytes() == 0;
  }

  /** Returns the addresses of the keys whose first state these workers committed. */
  public LongStream listCreatedKeys() {
    return clients.stream().flatMapToLong(client -> client.createdKeys().longStream());
  }

  /** Sorts {@code addresses}, reads the final state of each and returns the reads as effects. */
  public EffectSummary readStates(long[] addresses, RequestPipeline.Runner runner) {
    EffectSummary readBack = context.part().createEffectSummary();
    try {
      new StateReadBack(context, clients, readBack).readStates(addresses, runner);
    } catch (TillerException e) {
      // The states that were not read fail the verification.
      context.errors().recordError("read-back", e);
    }
    return readBack;
  }

  /** Summarizes the sends and commits. The clients' threads must not be running. */
  public PartSummary createSummary(List<BrokerUsage> brokerUsage) {
    Map<String, List<CommitBursts.Burst>> commitBursts = new TreeMap<>();
    for (int index = 0; index < stallTrackers.size(); index++) {
      int stage = index;
      stallTrackers
          .get(stage)
          .forEachSharedQueue(
              (queue, bursts) ->
                  commitBursts.put(context.plan().formatQueueName(stage, queue), bursts));
    }
    EffectSummary effects = context.part().createEffectSummary();
    sendTracker.addEffectsTo(effects);
    clients.forEach(client -> effects.addAll(client.commits()));
    SampleLimits limits = SampleLimits.forPart(context.part().index(), context.part().count());
    Samples traces =
        TraceSampler.mergeSamplers(
            clients.stream().map(client -> client.recorder().getTraces()).toList(), limits);
    return new PartSummary(
        context.plan(),
        context.part(),
        effects,
        clients.stream()
            .map(client -> client.recorder().createSnapshot())
            .reduce(Measurements::mergeWith)
            .orElseThrow(),
        brokerUsage,
        commitBursts,
        context.errors().createSnapshot(),
        Samples.concatenate(List.of(traces, waits.createSamples(limits))).encodeCompressed());
  }

  SendGenerator getGenerator() {
    return generator;
  }

  /**
   * Paces a worker that stands for a process. With a shared schedule, the workers with short round
   * trips would take the turns of the others, whose queues would fall ever further behind.
   */
  private StageLag createWorkerLag(int stageIndex, Stage stage) {
    Part phase = new Part(workers.size() % WORKER_PHASE_COUNT, WORKER_PHASE_COUNT);
    return new StageLag(context.plan(), stageIndex, phase, 1.0 / stage.workers());
  }

  private TillerClient provideWorkerClient(LoadClient client) {
    if (!clientPerWorker) {
      return client.client();
    }
    TillerClient sibling = ((DefaultClient) client.client()).createSibling();
    workerClients.add(sibling);
    return sibling;
  }

  private void startSampling() {
    context.clock().alignWallClock(((DefaultClient) clients.get(0).client()).getWallClockMs());
    pollWaits(
        new WaitPoller(
            waits,
            clients.stream().map(LoadClient::client).toList(),
            context.part().index() == 0 ? admin : null));
  }

  private void pollWaits(WaitPoller poller) {
    poller.pollReports();
    clients.get(0).handlerTimer().scheduleTask(WaitPoller.INTERVAL_US, () -> pollWaits(poller));
  }
}
