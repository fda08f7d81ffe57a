package dev.tiller.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HardwareTest {
  private final Scheduler scheduler = new Scheduler(1, null);
  private final SimulatedThread observer =
      new SimulatedProcess(scheduler, "observer").createThread(1);
  private final List<Long> completionTimesMs = new ArrayList<>();

  @Test
  void threadsShareACoreInTimeSlices() {
    SimulatedProcess process = createOneCoreProcess();
    SimulatedThread longThread = startTask(process, 20);
    startTask(process, 4);

    scheduler.runForMs(100);

    assertThat(completionTimesMs).containsExactly(8L, 24L);
    assertThat(longThread.getBusyNanos()).isEqualTo(24 * Scheduler.NANOS_PER_MS);
  }

  @Test
  void aPauseInterruptsARunningTask() {
    SimulatedProcess process = createOneCoreProcess();
    startTask(process, 20);
    scheduler.scheduleAfterMs(10, () -> process.pauseForMs(50));

    scheduler.runForMs(100);

    assertThat(completionTimesMs).containsExactly(70L);
  }

  private SimulatedProcess createOneCoreProcess() {
    Map<Work, Hardware.Cost> costs =
        Map.of(Work.TASK, new Hardware.Cost(0, 0, 0), Work.MESSAGE, new Hardware.Cost(1e6, 0, 0));
    return new SimulatedProcess(
        scheduler, "host", new Hardware(new Resource(1), new Resource(1), costs));
  }

  private SimulatedThread startTask(SimulatedProcess process, int costMs) {
    SimulatedThread thread = process.createThread(1);
    thread.execute(
        () -> {
          scheduler.chargeWork(Work.MESSAGE, costMs);
          observer.execute(() -> completionTimesMs.add(scheduler.getNowMs()));
        });
    return thread;
  }
}
