package dev.tiller.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
  void refusesTasksOnlyWhileThreadsCannotStart() {
    AtomicBoolean limited = new AtomicBoolean(true);
    HandlerPool limitedPool =
        new HandlerPool(
            task ->
                new Thread(task) {
                  @Override
                  public synchronized void start() {
                    if (limited.get()) {
                      throw new OutOfMemoryError("unable to create native thread");
                    }
                    super.start();
                  }
                });
    AtomicInteger refusedRunCount = new AtomicInteger();
    for (int count = 0; count < 10; count++) {
      assertThatThrownBy(() -> limitedPool.execute(refusedRunCount::incrementAndGet))
          .isInstanceOf(RejectedExecutionException.class);
    }

    limited.set(false);

    assertThat(CompletableFuture.runAsync(() -> {}, limitedPool))
        .succeedsWithin(Duration.ofMinutes(1));
    assertThat(refusedRunCount).hasValue(0);
    limitedPool.shutDown();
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
