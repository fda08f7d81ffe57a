package dev.tiller.verifier.recording;

import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.Futures;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.attribution.SampleLimits;
import dev.tiller.verifier.attribution.WaitCollector;
import dev.tiller.verifier.attribution.WaitPoller;
import dev.tiller.verifier.load.Part;
import dev.tiller.verifier.load.RunContext;
import dev.tiller.verifier.load.RunQueues;
import dev.tiller.verifier.measurement.BrokerMonitor;
import dev.tiller.verifier.recording.ClientProcessMain.Role;
import dev.tiller.verifier.time.RunClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs a workload in producer and worker processes that record what they send and get back. Faults
 * may be injected between {@link #start} and the end of the schedule. Not thread-safe.
 */
public final class Recording implements AutoCloseable {
  /** Written last, so its presence shows that the history is complete. */
  static final String USAGE_FILE = "broker-usage.json";

  static final String WAITS_FILE = "broker-waits.json";

  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PROCESS_START_TIME = Duration.ofSeconds(2);
  private static final Duration BACKLOG_TIMEOUT = Duration.ofHours(12);
  private static final Duration LAST_SEND_TIMEOUT = Duration.ofMinutes(3);

  private final RecordingOptions options;
  private final String bootstrap;
  private final Path directory;
  private final RunContext context;
  private final TillerClient client;
  private final BrokerMonitor monitor;
  private final WaitCollector waits;
  private final List<ClientProcess> processes = new ArrayList<>();
  private final AtomicLong lastProcessNumber = new AtomicLong();
  private volatile boolean closed;

  /** {@code directory} receives the history, and must be empty or absent. */
  public Recording(RecordingOptions options, String bootstrap, Path directory) throws IOException {
    if (!Directories.isEmpty(directory)) {
      throw new IllegalArgumentException("the history directory " + directory + " is not empty");
    }
    this.options = options;
    this.bootstrap = bootstrap;
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    context = RunContext.create(options.load(), Part.WHOLE_RUN);
    client = TillerClient.builder(bootstrap).requestTimeout(REQUEST_TIMEOUT).build();
    monitor = new BrokerMonitor(client.getAdminClient(), options.load().schedule(), getClock());
    waits = new WaitCollector(options.load().schedule(), getClock(), 0);
  }

  /** Creates the queues, sends the backlog and starts the processes. */
  public void start() throws IOException {
    new RunQueues(client.getAdminClient(), context).createQueues();
    if (context.getWorkload().backlogMessages() > 0) {
      scheduleStart(BACKLOG_TIMEOUT);
      startProcess(Role.BACKLOG, 0);
      awaitSends(BACKLOG_TIMEOUT);
      processes.clear();
    }
    scheduleStart(PROCESS_START_TIME);
    for (int index = 0; index < options.processCount(); index++) {
      startProcess(Role.WORKER, index);
      startProcess(Role.PRODUCER, index);
    }
    monitor.start();
    getClock().alignWallClock(System.currentTimeMillis());
    pollWaits(new WaitPoller(waits, List.of(), client.getAdminClient()));
  }

  public RunClock getClock() {
    return context.clock();
  }

  /** Returns whether the schedule has ended. Thread-safe. */
  public boolean hasScheduleEnded() {
    return getClock().getElapsedUs() >= options.load().schedule().computeEndUs();
  }

  public List<ClientProcess> getProcesses() {
    return List.copyOf(processes);
  }

  /** Waits for the end of the schedule, drains the queues and records the final states. */
  public void finish() throws IOException {
    getClock().sleepUntil(options.load().schedule().computeEndUs());
    awaitSends(LAST_SEND_TIMEOUT);
    RunEnding ending = new RunEnding(client, context, directory);
    ending.awaitEmptyQueues();
    processes.forEach(ClientProcess::kill);
    ending.recordFinalStates();
    Json.writeFile(directory.resolve(WAITS_FILE), waits.createSamples(SampleLimits.WHOLE_RUN));
    Json.writeFile(directory.resolve(USAGE_FILE), monitor.createSnapshot().get(0));
  }

  @Override
  public void close() {
    closed = true;
    processes.forEach(process -> process.getProcess().kill());
    monitor.close();
    client.close(Duration.ZERO);
  }

  private void pollWaits(WaitPoller poller) {
    if (!closed) {
      poller.pollReports();
      Futures.runAfterDelay(WaitPoller.INTERVAL_US, () -> pollWaits(poller));
    }
  }

  private void scheduleStart(Duration delay) throws IOException {
    getClock().setStart(Instant.now().plus(delay));
    new RecordingPlan(options, bootstrap, System.nanoTime() + delay.toNanos()).writeTo(directory);
  }

  private void startProcess(Role role, int index) {
    processes.add(new ClientProcess(directory, role, index, lastProcessNumber::incrementAndGet));
  }

  private void awaitSends(Duration timeout) {
    if (!Waiting.waitUntil(() -> processes.stream().noneMatch(ClientProcess::isSending), timeout)) {
      throw new IllegalStateException(
          "sends are still unresolved after " + timeout.toSeconds() + " s");
    }
    processes.forEach(ClientProcess::requireNoCrash);
  }
}
