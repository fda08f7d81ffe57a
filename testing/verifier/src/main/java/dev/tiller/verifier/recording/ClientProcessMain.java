package dev.tiller.verifier.recording;

import dev.tiller.client.TillerClient;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.localcluster.Futures;
import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.protocol.wire.WaitReport;
import dev.tiller.verifier.attribution.WaitPoller;
import dev.tiller.verifier.load.Part;
import dev.tiller.verifier.load.RunContext;
import dev.tiller.verifier.recording.RecordedEvent.ClientWaited;
import dev.tiller.verifier.time.RunClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The entry point of a {@link ClientProcess}. */
public final class ClientProcessMain {
  /** Shorter than the longest outages, so that clients also report failures. */
  static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  private static final int ID_COUNTER_BITS = 40;

  enum Role {
    BACKLOG,
    PRODUCER,
    WORKER
  }

  private ClientProcessMain() {}

  /** Arguments: the history directory, the role, its index, and a number unique to the process. */
  public static void main(String[] args) throws IOException, InterruptedException {
    Path directory = Path.of(args[0]);
    Role role = Role.valueOf(args[1]);
    long processNumber = Long.parseLong(args[3]);
    RecordingPlan plan = RecordingPlan.readFrom(directory);
    Part part =
        role == Role.BACKLOG
            ? Part.WHOLE_RUN
            : new Part(Integer.parseInt(args[2]), plan.options().processCount());
    AtomicLong lastId = new AtomicLong(processNumber << ID_COUNTER_BITS);
    SplittableRandom random = new SplittableRandom(plan.getLoad().workload().seed() + lastId.get());
    try (HistoryWriter history =
            new HistoryWriter(directory, "process-" + processNumber, System::nanoTime);
        TillerClient client =
            TillerClient.builder(plan.bootstrap())
                .requestTimeout(OPERATION_TIMEOUT)
                .sendTimeout(OPERATION_TIMEOUT)
                .sendBufferBytes(2L * RecordingProducers.MAX_UNRESOLVED_BYTES)
                .build()) {
      ProcessContext context =
          new ProcessContext(
              plan,
              RunContext.create(plan.getLoad(), part),
              client,
              history,
              part.index() + (role == Role.WORKER ? part.count() : 0),
              lastId);
      RunClock clock = context.run().clock();
      clock.setStartAfter(Duration.ofNanos(plan.startNanos() - System.nanoTime()));
      clock.alignWallClock(System.currentTimeMillis());
      recordWaits(context, ((DefaultClient) client).startWaitSampling(), 0);
      switch (role) {
        case BACKLOG -> new RecordingProducers(context, random).sendBacklog();
        case PRODUCER -> new RecordingProducers(context, random).runSchedule();
        case WORKER -> {
          RecordingHandler.startWorkers(context, random);
          Thread.currentThread().join();
        }
      }
    }
  }

  /** Copies the client's waits to the history until the process ends. */
  private static void recordWaits(ProcessContext context, WaitLog log, long afterSequence) {
    WaitReport report = log.createReport(afterSequence).build();
    for (Wait wait : report.getWaitsList()) {
      long timeMs = context.run().clock().toElapsedMs(wait.getTimeMs());
      context.history().appendEvent(new ClientWaited(context.partIndex(), timeMs, wait));
    }
    Futures.runAfterDelay(
        WaitPoller.INTERVAL_US, () -> recordWaits(context, log, report.getLastSequence()));
  }
}
