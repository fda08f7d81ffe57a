package dev.tiller.cli.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.conformance.FaultyProxy.Action;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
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

  @Test
  void deferralCountsNoAttemptAlthoughItsReplyIsLost() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, output) -> {
          TestQueue input = createQueue(QueueOptions.DEFAULT.withMaxAttempts(1));
          proxy.setActions("/nack", Action.REFUSE, Action.DROP_RESPONSE, Action.FORWARD);
          driver.sendMessages(input.createInput("k", "booking", "timers", ""));
          driver.startWorker(input.name, output.name);

          TestQueue.waitUntil(() -> !output.peekBodies("timer").isEmpty());
          assertThat(output.peekHeaders("timer", "summary")).containsExactly("kept 1 true");
          assertThat(input.readStats().failedAttemptTotal()).isZero();
        });
  }

  /** See "Attempts" in docs/guarantees.md. A killed broker loses replies in the same way. */
  @Test
  void lostReplyOfAReceiveUsesAnAttemptAndKeepsTheMessage() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, output) -> {
          TestQueue input =
              createQueue(
                  QueueOptions.DEFAULT.withMaxAttempts(1).withLeaseDuration(Duration.ofSeconds(1)));
          proxy.setActions("/receive", Action.DROP_RESPONSE, Action.FORWARD);
          driver.sendMessages(input.createInput("k", "booking"));
          driver.startWorker(input.name, output.name);

          input.waitForError("k", "lease expired");
          assertThat(input.readStats().parkedKeys()).isEqualTo(1);
          assertThat(input.peekBodies("k")).containsExactly("booking");
          assertThat(output.readStats().storedTotal()).isZero();
        });
  }
}
