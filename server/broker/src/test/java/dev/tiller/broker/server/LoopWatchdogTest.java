package dev.tiller.broker.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopWatchdogTest {
  private final ManualEventLoop runningLoop = new ManualEventLoop();
  private final ManualEventLoop otherLoop = new ManualEventLoop();
  private final List<Throwable> stalls = new ArrayList<>();

  @Test
  void reportsALoopOnlyOnceItHasStoppedForTheTimeout() {
    LoopWatchdog.watchLoops(List.of(runningLoop, otherLoop), stalls::add);
    for (int count = 0; count < 10; count++) {
      runningLoop.advanceMs(LoopWatchdog.STALL_TIMEOUT_MS / 4);
      otherLoop.advanceMs(LoopWatchdog.CHECK_INTERVAL_MS);
    }
    assertThat(stalls).isEmpty();

    runningLoop.advanceMs(2L * LoopWatchdog.STALL_TIMEOUT_MS);

    assertThat(stalls).singleElement().asString().contains("event loop 1");
  }
}
