package dev.tiller.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.TillerClient;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedThread;
import dev.tiller.verifier.attribution.Attribution;
import dev.tiller.verifier.attribution.Cause;
import dev.tiller.verifier.load.LoadClient;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadTraffic;
import dev.tiller.verifier.load.Part;
import dev.tiller.verifier.load.RunContext;
import dev.tiller.verifier.load.RunQueues;
import dev.tiller.verifier.measurement.BrokerUsage;
import dev.tiller.verifier.time.RunClock;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Injects one fault into a run of two parts, and checks that the merged result locates it. */
class AttributionScenarioTest {
  private static final int PART_COUNT = 2;

  private final FleetSpec spec = new FleetSpec(1, 3, 2, 1, 1, 1000, 1, 2, 1, 1, Map.of());
  private final Scheduler scheduler = new Scheduler(spec.seed(), null);
  private final Fleet fleet = new Fleet(scheduler, spec, new JitteryLinks(scheduler, spec));
  private final WorkloadBuilder workload =
      new WorkloadBuilder("main")
          .setLoad(100, 0.5, 2.5)
          .setField("queues.count", 12)
          .setField("producers.count", PART_COUNT)
          .setStageField("workers", PART_COUNT);
  private final List<SimulatedThread> partThreads = new ArrayList<>();

  @Test
  void blamesTheLoopOfAPausedBroker() {
    SimulatedBroker broker = fleet.findBusiestBroker();

    Attribution attribution = runWithFault(() -> broker.getProcess().pauseForMs(600));

    String expectedLocation = "loop, broker " + getBrokerId(broker);
    assertThat(getMainCause(attribution).formatLocation()).isEqualTo(expectedLocation);
    assertThat(attribution.stalls().get(0).cause().formatLocation()).isEqualTo(expectedLocation);
    assertThat(attribution.incidents()).containsEntry("broker_pause", 1L);
  }

  @Test
  void blamesASlowDisk() {
    scheduler.runForMs(5000);
    // Two fast disks would be a quorum, and no message would wait for the slow one.
    fleet.getBroker(0).getProcess().pauseForMs(600_000);
    scheduler.runForMs(10_000);
    SimulatedBroker broker = fleet.getBroker(1);

    Attribution attribution =
        runWithFault(
            () -> {
              broker.setDiskDelayMs(200);
              scheduler.scheduleAfterMs(600, () -> broker.setDiskDelayMs(0));
            });

    assertThat(getMainCause(attribution).formatLocation())
        .isEqualTo("flush, broker " + getBrokerId(broker));
    assertThat(attribution.incidents()).containsKey("slow_flush");
  }

  @Test
  void blamesTheElectionAfterALeaderFallsSilent() {
    SimulatedBroker broker = fleet.findBusiestBroker();

    Attribution attribution = runWithFault(() -> broker.getProcess().pauseForMs(60_000));

    Cause cause = attribution.stalls().get(0).cause();
    assertThat(cause.stage()).as(cause.path()).isEqualTo("election");
    assertThat(cause.broker()).isEqualTo(getBrokerId(broker));
    assertThat(attribution.incidents()).containsKey("election");
  }

  @Test
  void blamesAPausedLoadPart() {
    Attribution attribution = runWithFault(() -> partThreads.get(1).stallForMs(600));

    assertThat(getMainCause(attribution).formatLocation()).isEqualTo("client_loop, part 1");
    assertThat(attribution.parts().get(0).maxSchedulingDelayMs()).isLessThan(10);
    assertThat(attribution.parts().get(1).maxSchedulingDelayMs()).isBetween(550L, 610L);
  }

  @Test
  void blamesCreditIfWorkersAreTooFew() {
    workload.setField("queues.count", 1).setStageField("concurrency", 1).setHandlerTime(25, 25);

    assertThat(getMainCause(runWithFault(() -> {})).stage()).isEqualTo("credit");
  }

  private Attribution runWithFault(Runnable fault) {
    LoadPlan plan = new LoadPlan("main", workload.build(), Schedule.create(workload.build()), true);
    RunClock clock = new RunClock(scheduler::getNowNanos);
    List<LoadTraffic> parts =
        IntStream.range(0, PART_COUNT)
            .mapToObj(
                index -> createPart(RunContext.create(plan, new Part(index, PART_COUNT), clock)))
            .toList();
    scheduler.runForMs(2000);
    clock.setStartAfter(Duration.ZERO);
    for (int index = 0; index < PART_COUNT; index++) {
      parts.get(index).startWorkers();
      sendDueMessages(parts.get(index), partThreads.get(index));
    }
    scheduler.scheduleAfterMs(1000, fault);
    scheduler.runForMs(5000);
    List<BrokerUsage> usage = List.of(new BrokerUsage(Map.of(), Map.of(), 0));
    return LoadResult.mergeParts(parts.stream().map(part -> part.createSummary(usage)).toList())
        .lastStep()
        .attribution();
  }

  private LoadTraffic createPart(RunContext context) {
    SimulatedThread thread = fleet.createClientThread("part" + context.part().index());
    partThreads.add(thread);
    TillerClient client = fleet.createClient(thread);
    new RunQueues(client.getAdminClient(), context).createQueues(fleet::runRequests);
    return new LoadTraffic(
        context,
        List.of(
            LoadClient.create(
                client, context, (delayUs, task) -> thread.scheduleNanos(1000 * delayUs, task))));
  }

  private static void sendDueMessages(LoadTraffic part, SimulatedThread thread) {
    long waitUs = part.sendDueMessages();
    if (waitUs > 0) {
      thread.scheduleNanos(1000 * waitUs, () -> sendDueMessages(part, thread));
    }
  }

  private static Cause getMainCause(Attribution attribution) {
    assertThat(attribution.slowest().get(0).percent())
        .as("%s", attribution.slowest())
        .isGreaterThan(75);
    return attribution.slowest().get(0).cause();
  }

  private static int getBrokerId(SimulatedBroker broker) {
    return Objects.requireNonNull(broker.findBroker()).getControlAgent().getBrokerId();
  }
}
