package dev.tiller.verifier.load;

import dev.tiller.client.ClientBuilder;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.RequestPipeline;
import dev.tiller.verifier.measurement.BrokerMonitor;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.verification.EffectSummary;
import dev.tiller.verifier.workload.Workload.Stage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one part of a workload against a cluster. One thread calls {@link #createQueues}, {@link
 * #sendBacklog}, {@link #start} and {@link #finish} in this order. The load runs in the background
 * between the last two, so the caller can inject faults. {@link #resume} replaces the first three.
 */
public final class LoadRun implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadRun.class);
  private static final int MAX_DEFAULT_CLIENT_COUNT = 6;
  private static final long PROGRESS_INTERVAL_SECONDS = 5;
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  /** Longer than any outage that a run survives, so that outcomes are almost never unknown. */
  private static final Duration SEND_TIMEOUT = Duration.ofHours(1);

  /** The run ends when nothing was saved or committed for this long, plus the longest lease. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(45);

  private static final long SEND_BUFFER_BYTES = 2L * SendTracker.MAX_UNRESOLVED_BYTES;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final RunContext context;
  private final TillerClient controlClient;
  private final List<LoadClient> clients = new ArrayList<>();
  private final List<ScheduledExecutorService> handlerTimers = new ArrayList<>();
  private final LoadTraffic traffic;
  private final SendGenerator generator;
  private final RunQueues queues;
  private final DrainBarrier drainBarrier;
  private final BrokerMonitor monitor;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(2, task -> new Thread(task, "load-generator"));
  private CompletableFuture<?> sending = new CompletableFuture<>();
  private @Nullable PartCheckpoint checkpoint;
  private long loggedSendCount;
  private long loggedCommitCount;

  /**
   * Connects to the cluster.
   *
   * @param clientCount the number of clients, each with one I/O thread
   */
  public LoadRun(LoadPlan plan, Part part, ClientBuilder clientBuilder, int clientCount) {
    this(
        plan,
        part,
        clientBuilder
                .requestTimeout(REQUEST_TIMEOUT)
                .sendTimeout(SEND_TIMEOUT)
                .sendBufferBytes(SEND_BUFFER_BYTES)
            ::build,
        clientCount);
  }

  private LoadRun(LoadPlan plan, Part part, Supplier<TillerClient> clientFactory, int clientCount) {
    context = RunContext.create(plan, part);
    controlClient = clientFactory.get();
    for (int index = 0; index < clientCount; index++) {
      clients.add(LoadClient.create(clientFactory.get(), context, startHandlerTimer()));
    }
    traffic = new LoadTraffic(context, clients, controlClient.getAdminClient());
    generator = traffic.getGenerator();
    queues = new RunQueues(controlClient.getAdminClient(), context);
    drainBarrier = new DrainBarrier(controlClient, context);
    monitor = new BrokerMonitor(controlClient.getAdminClient(), plan.schedule(), context.clock());
  }

  /** Connects to a cluster without security, for a run in this process alone. */
  public static LoadRun connect(LoadPlan plan, String bootstrap) {
    return new LoadRun(
        plan, Part.WHOLE_RUN, TillerClient.builder(bootstrap), computeDefaultClientCount());
  }

  /** Like {@link #connect}, but operations time out as they do in an application. */
  public static LoadRun connectWithDefaultTimeouts(LoadPlan plan, String bootstrap) {
    return new LoadRun(
        plan,
        Part.WHOLE_RUN,
        TillerClient.builder(bootstrap).sendBufferBytes(SEND_BUFFER_BYTES)::build,
        computeDefaultClientCount());
  }

  /** Leaves half of the processors to the generator, the timers and the garbage collector. */
  public static int computeDefaultClientCount() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return Math.max(1, Math.min(MAX_DEFAULT_CLIENT_COUNT, processorCount / 2));
  }

  /** See {@link LoadTraffic#useClientPerWorker}. */
  public void useClientPerWorker() {
    traffic.useClientPerWorker();
  }

  /** Creates the queues, sends the backlog and starts the load at once. */
  public void prepareAndStart() {
    createQueues();
    sendBacklog();
    start(Instant.now());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The periodic task ends with the executor.
  public void createQueues() {
    if (context.part().index() == 0) {
      drainBarrier.createQueue();
    }
    queues.createQueues();

    executor.scheduleAtFixedRate(this::logProgress, 0, PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Sends the workload's backlog and waits until it is saved. */
  public void sendBacklog() {
    generator.sendBacklog();
  }

  /**
   * Adds {@code count} messages to the backlog and waits until they are saved. They and their
   * outputs consist of the header alone and keep their key.
   *
   * @param keySelector maps the index of a message to the index of its key in the stage
   */
  public void sendMinimalMessages(int count, IntUnaryOperator keySelector) {
    generator.sendMinimalMessages(count, keySelector);
  }

  /** Waits for {@code startTime}, starts the workers and the scheduled sends, and returns. */
  public void start(Instant startTime) {
    context.clock().setStart(startTime);
    context.clock().sleepUntil(0);
    if (context.part().index() == 0) {
      monitor.start();
    }
    startWorkers();
    sending = CompletableFuture.runAsync(generator::runSchedule, executor);
  }

  /** Starts only the workers, to drain a run that had started at {@code startTime}. */
  public void resume(PartCheckpoint previous, Instant startTime) {
    if (!previous.summary().plan().equals(context.plan())
        || !previous.summary().part().equals(context.part())) {
      throw new IllegalArgumentException(
          "the checkpoint differs in its start time, workload, rates or part");
    }
    checkpoint = previous;
    context.clock().setStart(startTime);
    startWorkers();
    sending = CompletableFuture.completedFuture(true);
  }

  /** Starts the workers of every stage. */
  public void startWorkers() {
    traffic.startWorkers();
  }

  /** See {@link LoadTraffic#startWorkers(int, Stage)}. */
  public void startWorkers(int stageIndex, Stage stage) {
    traffic.startWorkers(stageIndex, stage);
  }

  /** See {@link LoadTraffic#closeWorkers}. */
  public CompletableFuture<Void> closeWorkers(Duration timeout) {
    return traffic.closeWorkers(timeout);
  }

  /** Sleeps until {@code seconds} after the end of the warm-up. */
  public void sleepUntilMeasuredTime(double seconds) {
    long warmupUs = context.plan().schedule().steps().get(0).startUs();
    context.clock().sleepUntil(warmupUs + Math.round(seconds * 1e6));
  }

  /** Returns how often {@code event} has occurred in this part so far. Thread-safe. */
  public long countEvents(Event event) {
    return traffic.countEvents(event);
  }

  /** Returns the number of saved messages, of any stage, that wait for their commit. */
  public long countUncommittedMessages() {
    return countEvents(Event.SAVED_SEND)
        + countEvents(Event.COMMITTED_OUTPUT)
        - countEvents(Event.COMMIT);
  }

  /** Waits until this part has made {@code count} commits, and throws if they stop. */
  public void awaitCommits(long count) {
    while (true) {
      long current = countEvents(Event.COMMIT);
      if (current >= count) {
        return;
      }
      Waiting.requireWithin(
          "commit " + (current + 1) + " of " + count,
          computeDrainTimeout(),
          () -> countEvents(Event.COMMIT) > current);
    }
  }

  /** Returns the address of the broker that carries the most load. Only part 0 knows it. */
  public String findBusiestBroker() {
    Waiting.waitUntil(monitor::hasSamples, REQUEST_TIMEOUT);
    return monitor.findBusiestBroker();
  }

  /** Cancels the remaining sends. Rates in the result still refer to the scheduled durations. */
  public void stopSending() {
    generator.stop();
  }

  /** Waits for the end of the schedule and for all commits, and reads the final state back. */
  public PartSummary finish() {
    sending.join();
    long sendingEndUs = context.clock().getElapsedUs();
    generator.closeSessions();
    int round = checkpoint == null ? 0 : checkpoint.drainCount();
    if (!drainBarrier.awaitDrained(round, this::createReport, computeDrainTimeout())) {
      LOGGER.warn("The run has stopped making progress before all its messages were committed");
    }
    // Resends may still be unresolved.
    Waiting.waitUntil(traffic::areSendsResolved, CLOSE_TIMEOUT);
    monitor.awaitSamplesAfter(sendingEndUs);
    monitor.close();
    closeWorkers(CLOSE_TIMEOUT).join();

    long[] createdKeys = listCreatedKeys();
    EffectSummary readBack = traffic.readStates(createdKeys, RequestPipeline::runAll);
    closeClients();
    List<PartSummary> summaries =
        checkpoint == null
            ? List.of(createSummary())
            : List.of(checkpoint.summary(), createSummary());
    checkpoint = new PartCheckpoint(PartSummary.sumSummaries(summaries), createdKeys, round + 1);
    PartSummary summary = PartSummary.sumSummaries(summaries);
    summary.effects().addAll(readBack);
    return summary;
  }

  /** Returns the argument for {@link #resume} in another process. Call it after {@link #finish}. */
  public PartCheckpoint getCheckpoint() {
    return Objects.requireNonNull(checkpoint, "the run has not finished");
  }

  /** Calls {@link #finish} and verifies the run, which must consist of this part alone. */
  public LoadResult finishAndVerify() {
    return LoadResult.mergeParts(List.of(finish()));
  }

  /** Deletes the queues of all parts. Every part must have finished. */
  public void deleteQueues() {
    queues.deleteQueues();
    controlClient.getAdminClient().deleteQueue(drainBarrier.getQueue()).join();
  }

  @Override
  public void close() {
    generator.stop();
    executor.shutdownNow();
    monitor.close();
    closeClients();
    controlClient.close(Duration.ZERO);
  }

  private long[] listCreatedKeys() {
    return LongStream.concat(
            checkpoint == null ? LongStream.empty() : LongStream.of(checkpoint.createdKeys()),
            traffic.listCreatedKeys())
        .toArray();
  }

  /** Summarizes the sends and commits of this process, whose clients must be closed. */
  private PartSummary createSummary() {
    return traffic.createSummary(
        context.part().index() == 0 ? monitor.createSnapshot() : List.of());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A timer task cannot fail.
  private HandlerTimer startHandlerTimer() {
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "handler-timer"));
    handlerTimers.add(timer);
    return (delayUs, task) -> timer.schedule(task, delayUs, TimeUnit.MICROSECONDS);
  }

  private void closeClients() {
    traffic.closeWorkerClients();
    clients.forEach(client -> client.client().close(Duration.ZERO));
    handlerTimers.forEach(ScheduledExecutorService::shutdownNow);
  }

  private DrainDetector.Report createReport(long seenChangeCount) {
    return new DrainDetector.Report(
        traffic.countCreatedMessages()
            + countEarlierEvents(Event.SAVED_SEND)
            + countEarlierEvents(Event.COMMITTED_OUTPUT),
        countEvents(Event.COMMIT) + countEarlierEvents(Event.COMMIT),
        seenChangeCount);
  }

  private long countEarlierEvents(Event event) {
    return checkpoint == null ? 0 : checkpoint.summary().measurements().countEvents(event);
  }

  private Duration computeDrainTimeout() {
    return PROGRESS_TIMEOUT.plusMillis(
        context.getWorkload().stages().stream().mapToLong(Stage::leaseMs).max().orElseThrow());
  }

  private void logProgress() {
    long sendCount = countEvents(Event.SAVED_SEND);
    long commitCount = countEvents(Event.COMMIT);
    if (sendCount > loggedSendCount || commitCount > loggedCommitCount) {
      LOGGER.info(
          "{}: {} sends/s, {} commits/s, {} messages uncommitted",
          context.getWorkload().name(),
          (sendCount - loggedSendCount) / PROGRESS_INTERVAL_SECONDS,
          (commitCount - loggedCommitCount) / PROGRESS_INTERVAL_SECONDS,
          countUncommittedMessages());
    }
    loggedSendCount = sendCount;
    loggedCommitCount = commitCount;
  }
}
