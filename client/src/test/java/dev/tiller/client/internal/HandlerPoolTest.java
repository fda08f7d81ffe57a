package dev.tiller.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HandlerPoolTest {
  private final HandlerPool pool = new HandlerPool();

  @AfterEach
  void shutDownPool() {
    pool.shutDown();
  }

  @Test
  void noTaskWaitsForBlockedTasks() {
    int taskCount = 32;
    for (int round = 0; round < 200; round++) {
      Phaser allStarted = new Phaser(taskCount);
      CompletableFuture<?>[] tasks =
          Stream.generate(() -> CompletableFuture.runAsync(allStarted::arriveAndAwaitAdvance, pool))
              .limit(taskCount)
              .toArray(CompletableFuture<?>[]::new);

      assertThat(CompletableFuture.allOf(tasks)).succeedsWithin(Duration.ofMinutes(1));
    }
  }
}
