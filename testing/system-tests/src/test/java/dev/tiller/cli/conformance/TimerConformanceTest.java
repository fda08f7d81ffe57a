package dev.tiller.cli.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Timers, deferrals and TTLs in every client library. */
class TimerConformanceTest extends ConformanceFixture {
  @Test
  void timerIsSetCancelledAndDeferredAndAnOutputExpires() {
    runInAllLanguages(
        driver -> {
          TestQueue input = createQueue();
          TestQueue output = createQueue();
          driver.sendMessages(input.createInput("k", "booking", "timers", ""));
          driver.startWorker(input.name, output.name);

          TestQueue.waitUntil(() -> output.readStats().expiredTotal() == 1);
          assertThat(output.peekBodies("timer")).containsExactly("booking");
          assertThat(output.peekHeaders("timer", "summary")).containsExactly("kept 1 true");
        });
  }
}
