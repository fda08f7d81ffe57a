package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;

import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** Random clock jumps end before progress is checked; these outlast the check. */
class ClockScenarioTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long DAY_MS = 24 * HOUR_MS;

  @ScenarioTest
  void leasesExpireAndQueuesDrainWhileEveryWallClockStaysBehind(Pipeline pipeline) {
    abandonLease(pipeline);
    pipeline.listBrokers().forEach(broker -> broker.getProcess().shiftClocks(-HOUR_MS, DAY_MS));
    pipeline.saveMessages(KEY, "c");

    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  @ScenarioTest
  void leasesExpireAndQueuesDrainUnderANewLeaderWithAnEarlierWallClock(Pipeline pipeline) {
    SimulatedBroker leader = pipeline.listReplicas(INPUT).get(0);
    leader.getProcess().shiftClocks(HOUR_MS, DAY_MS);
    abandonLease(pipeline);
    leader.crashProcess(false);
    pipeline.runForMs(2000);
    leader.startProcess();
    pipeline.saveMessages(KEY, "c");

    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  /** Saves {@code a} and {@code b}, and pauses a worker that holds their key's lease. */
  private static void abandonLease(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    Application application = pipeline.startApplication();
    AtomicBoolean delivered = new AtomicBoolean();
    application
        .client()
        .newWorker(INPUT)
        .startAsync(application.createHandler(DAY_MS, message -> delivered.set(true)));
    pipeline.runUntil(delivered::get);
    application.getProcess().pauseForMs(DAY_MS);
  }
}
