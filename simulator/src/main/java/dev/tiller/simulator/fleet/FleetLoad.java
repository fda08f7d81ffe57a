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
import dev.tiller.verifier.measurement.RunClock;
import dev.tiller.verifier.verification.EffectSummary;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The producers, workers and verification of {@code tiller bench}, in simulated time. */
final class FleetLoad {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Fleet fleet;
  private final RunContext context;
  private final LoadTraffic traffic;
  private boolean scheduleEnded;

  /** Starts the clients and creates the queues. */
  FleetLoad(Scheduler scheduler, Fleet fleet, LoadPlan plan, int clientCount) {
    this.scheduler = scheduler;
    this.fleet = fleet;
    context = RunContext.create(plan, Part.WHOLE_RUN, new RunClock(scheduler::getNowNanos));
    List<LoadClient> clients = IntStream.range(0, clientCount).mapToObj(this::startClient).toList();
    new RunQueues(clients.get(0).client().getAdminClient(), context)
        .createQueues(fleet::runRequests);
    traffic = new LoadTraffic(context, clients);
  }

  void startTraffic() {
    context.clock().setStartAfter(Duration.ZERO);
    traffic.startWorkers();
    sendDueMessages();
  }

  /** Runs until every message is committed or commits stop, and verifies every effect. */
  LoadResult finishAndVerify() {
    long deadlineMs = scheduler.getNowMs() + SimulatedCluster.PROGRESS_TIMEOUT_MS;
    while (!scheduleEnded || (!isDrained() && scheduler.getNowMs() < deadlineMs)) {
      long commitCount = traffic.countEvents(Event.COMMIT);
      boolean wasSending = !scheduleEnded;
      scheduler.runForMs(100);
      if (wasSending || traffic.countEvents(Event.COMMIT) > commitCount) {
        deadlineMs = scheduler.getNowMs() + SimulatedCluster.PROGRESS_TIMEOUT_MS;
      }
    }
    // An output can be committed before its own commit is answered, which also equals the counts.
    fleet.awaitResult(traffic.closeWorkers(CLOSE_TIMEOUT));
    EffectSummary readBack =
        traffic.readStates(traffic.listCreatedKeys().toArray(), fleet::runRequests);
    PartSummary summary =
        traffic.createSummary(
            Collections.nCopies(
                context.plan().schedule().steps().size(), new BrokerUsage(Map.of(), Map.of(), 0)));
    summary.effects().addAll(readBack);
    return LoadResult.mergeParts(List.of(summary));
  }

  private boolean isDrained() {
    return traffic.areSendsResolved()
        && traffic.countEvents(Event.COMMIT) >= traffic.countCreatedMessages();
  }

  private void sendDueMessages() {
    long waitUs = traffic.sendDueMessages();
    scheduleEnded = waitUs == 0;
    if (!scheduleEnded) {
      scheduler.scheduleAt(scheduler.getNowNanos() + 1000 * waitUs, this::sendDueMessages);
    }
  }

  private LoadClient startClient(int index) {
    SimulatedThread thread = fleet.createClientThread(context.plan().runId() + index);
    return LoadClient.create(
        fleet.createClient(thread),
        context,
        (delayUs, task) -> thread.scheduleNanos(1000 * delayUs, task));
  }
}
