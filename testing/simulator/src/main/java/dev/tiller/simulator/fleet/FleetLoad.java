package dev.tiller.simulator.fleet;

import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedThread;
import dev.tiller.verifier.load.LoadClient;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadTraffic;
import dev.tiller.verifier.load.Part;
import dev.tiller.verifier.load.PartSummary;
import dev.tiller.verifier.load.RunContext;
import dev.tiller.verifier.load.RunQueues;
import dev.tiller.verifier.measurement.BrokerUsage;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.time.RunClock;
import dev.tiller.verifier.verification.EffectSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The producers, workers and verification of {@code tiller bench}, in simulated time. */
final class FleetLoad {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Fleet fleet;
  private final LoadPlan plan;
  private final RunClock clock;
  private final List<LoadTraffic> parts = new ArrayList<>();
  private int sendingPartCount;

  /** Starts the clients and creates the queues. */
  FleetLoad(Scheduler scheduler, Fleet fleet, LoadPlan plan, FleetSpec spec) {
    this.scheduler = scheduler;
    this.fleet = fleet;
    this.plan = plan;
    clock = new RunClock(scheduler::getNowNanos);
    int partCount = spec.partCount();
    for (int index = 0; index < partCount; index++) {
      RunContext context = RunContext.create(plan, new Part(index, partCount), clock);
      List<LoadClient> clients =
          IntStream.range(
                  spec.clientCount() * index / partCount,
                  spec.clientCount() * (index + 1) / partCount)
              .mapToObj(clientIndex -> startClient(context, clientIndex))
              .toList();
      new RunQueues(clients.get(0).client().getAdminClient(), context)
          .createQueues(fleet::runRequests);
      parts.add(new LoadTraffic(context, clients));
    }
  }

  void startTraffic() {
    clock.setStartAfter(Duration.ZERO);
    sendingPartCount = parts.size();
    parts.forEach(LoadTraffic::startWorkers);
    parts.forEach(this::sendDueMessages);
  }

  /** Runs until every message is committed or commits stop, and verifies every effect. */
  LoadResult finishAndVerify() {
    long deadlineMs = scheduler.getNowMs() + SimulatedCluster.PROGRESS_TIMEOUT_MS;
    while (sendingPartCount > 0 || (!isDrained() && scheduler.getNowMs() < deadlineMs)) {
      long commitCount = countCommits();
      boolean wasSending = sendingPartCount > 0;
      scheduler.runForMs(100);
      if (wasSending || countCommits() > commitCount) {
        deadlineMs = scheduler.getNowMs() + SimulatedCluster.PROGRESS_TIMEOUT_MS;
      }
    }
    // An output can be committed before its own commit is answered, which also equals the counts.
    parts.stream()
        .map(part -> part.closeWorkers(CLOSE_TIMEOUT))
        .toList()
        .forEach(fleet::awaitResult);
    return LoadResult.mergeParts(parts.stream().map(this::summarizePart).toList());
  }

  private PartSummary summarizePart(LoadTraffic part) {
    EffectSummary readBack = part.readStates(part.listCreatedKeys().toArray(), fleet::runRequests);
    PartSummary summary =
        part.createSummary(
            Collections.nCopies(
                plan.schedule().steps().size(), new BrokerUsage(Map.of(), Map.of(), 0)));
    summary.effects().addAll(readBack);
    return summary;
  }

  private long countCommits() {
    return parts.stream().mapToLong(part -> part.countEvents(Event.COMMIT)).sum();
  }

  private boolean isDrained() {
    return parts.stream().allMatch(LoadTraffic::areSendsResolved)
        && countCommits() >= parts.stream().mapToLong(LoadTraffic::countCreatedMessages).sum();
  }

  private void sendDueMessages(LoadTraffic part) {
    long waitUs = part.sendDueMessages();
    if (waitUs == 0) {
      sendingPartCount--;
    } else {
      scheduler.scheduleAt(scheduler.getNowNanos() + 1000 * waitUs, () -> sendDueMessages(part));
    }
  }

  private LoadClient startClient(RunContext context, int index) {
    SimulatedThread thread = fleet.createClientThread(plan.runId() + index);
    return LoadClient.create(
        fleet.createClient(thread),
        context,
        (delayUs, task) -> thread.scheduleNanos(1000 * delayUs, task));
  }
}
