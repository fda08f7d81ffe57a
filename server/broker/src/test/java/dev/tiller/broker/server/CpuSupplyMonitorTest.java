package dev.tiller.broker.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.CpuSupply;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuSupplyMonitorTest {
  private final ManualEventLoop controlLoop = new ManualEventLoop();
  private CpuTicks totals = new CpuTicks(0, 0, 0, 0);
  private CpuSupply supply = CpuSupply.SUFFICIENT;
  private int loopDelayMs;

  @BeforeEach
  void startMonitor() {
    new CpuSupplyMonitor(
            controlLoop, List.of(new DelayedLoop()), () -> totals, next -> supply = next)
        .scheduleSample();
    runWithUsage(new CpuTicks(60, 40, 0, 55), 4000);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a hypervisor takes three of four cores, 22, 3, 75, 30, 50, STARVED",
    "other processes take them, 100, 0, 0, 20, 50, STARVED",
    "they yield to the loops, 100, 0, 0, 20, 1, REDUCED",
    "the broker saturates its own cores, 100, 0, 0, 95, 200, SUFFICIENT",
    "one loop is saturated on a busy machine with idle cores, 70, 30, 0, 5, 200, REDUCED",
    "a hypervisor takes a third, 50, 15, 35, 50, 50, SUFFICIENT"
  })
  void classifiesTheSupplyWithinThreeSeconds(
      String name, int busy, int idle, int stolen, int own, int delayMs, CpuSupply expected) {
    loopDelayMs = delayMs;

    runWithUsage(new CpuTicks(busy, idle, stolen, own), 3200);

    assertThat(supply).isEqualTo(expected);
  }

  @Test
  void briefShortageIsNoStarvation() {
    loopDelayMs = 50;

    runWithUsage(new CpuTicks(10, 0, 90, 10), 2000);

    assertThat(supply).isNotEqualTo(CpuSupply.STARVED);
  }

  @Test
  void starvationLastsWhileTheCoresAreWithheldEvenIfTheLoopsKeepUp() {
    CpuTicks starvedUsage = new CpuTicks(25, 0, 75, 25);
    loopDelayMs = 50;
    runWithUsage(starvedUsage, 3200);
    loopDelayMs = 0;
    runWithUsage(starvedUsage, 20_000);
    assertThat(supply).isEqualTo(CpuSupply.STARVED);

    runWithUsage(new CpuTicks(60, 40, 0, 55), 7000);

    assertThat(supply).isEqualTo(CpuSupply.SUFFICIENT);
  }

  @Test
  void countsOnlyTheAllowedCores() throws IOException {
    CpuTicks ticks =
        CpuTicks.parseTicks(
            List.of(
                "cpu  900 900 900 900 900 900 900 900 0 0",
                "cpu0 1 2 3 4 5 6 7 8 0 0",
                "cpu1 500 500 500 500 500 500 500 500 0 0",
                "cpu2 10 0 0 10 0 0 0 10 0 0",
                "cpu3 100 0 0 100 0 0 0 100 0 0",
                "intr 1 2"),
            List.of("Cpus_allowed:\td", "Cpus_allowed_list:\t0,2-3"),
            "7 (a) b) S 1 7 7 0 -1 4194304 9 9 9 9 20 3 50 50 20 0");

    assertThat(ticks).isEqualTo(new CpuTicks(129, 119, 118, 23));
    assertThat(CpuTicks.readTicks().own()).isPositive();
  }

  /** Adds {@code usage} every 10 ms. */
  private void runWithUsage(CpuTicks usage, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      totals =
          new CpuTicks(
              totals.busy() + usage.busy(),
              totals.idle() + usage.idle(),
              totals.stolen() + usage.stolen(),
              totals.own() + usage.own());
      controlLoop.advanceMs(10);
    }
  }

  private final class DelayedLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      controlLoop.execute(task);
    }

    @Override
    public void executeAfterPoll(Runnable task) {
      controlLoop.schedule(loopDelayMs, task);
    }

    @Override
    public Timer scheduleNanos(long delayNanos, Runnable task) {
      return controlLoop.scheduleNanos(delayNanos, task);
    }

    @Override
    public long getMonotonicNanos() {
      return controlLoop.getMonotonicNanos();
    }

    @Override
    public long getWallClockMs() {
      return controlLoop.getWallClockMs();
    }
  }
}
