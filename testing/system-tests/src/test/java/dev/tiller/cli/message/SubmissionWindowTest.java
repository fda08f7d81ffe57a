package dev.tiller.cli.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Message;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubmissionWindowTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Message MESSAGE = Message.of("queue", "key", new byte[2000]);

  private record PendingSend(CompletableFuture<Void> outcome, long submittedAtMs) {}

  private long nowMs;

  /** The link resolves a constant number of messages every 100 ms. */
  @ParameterizedTest
  @ValueSource(ints = {2, 60, 1000})
  void keepsTheLinkBusyWithoutLettingASendWaitForItsTimeout(int messagesPerStep) {
    SubmissionWindow window = new SubmissionWindow(TIMEOUT, () -> nowMs * 1_000_000);
    Queue<PendingSend> pendingSends = new ArrayDeque<>();
    CompletableFuture<Void> capacity = CompletableFuture.completedFuture(null);
    for (; nowMs < 30_000; nowMs += 100) {
      while (capacity.isDone()) {
        PendingSend send = new PendingSend(new CompletableFuture<>(), nowMs);
        pendingSends.add(send);
        capacity = window.trackSend(send.outcome(), MESSAGE);
      }
      assertThat(nowMs - pendingSends.element().submittedAtMs()).isLessThan(TIMEOUT.toMillis() / 2);
      assertThat(nowMs < 1000 || pendingSends.size() >= messagesPerStep).isTrue();
      for (int count = 0; count < messagesPerStep && !pendingSends.isEmpty(); count++) {
        pendingSends.remove().outcome().complete(null);
      }
    }
  }
}
