package dev.tiller.broker.server;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ThreadPoolsTest {
  private static final int BLOCKED_TASK_COUNT = 30;

  @Test
  void blockedTasksOfACachedPoolDelayNoOther() throws InterruptedException {
    ThreadPools pools = new ThreadPools(error -> {});
    Executor pool = pools.createCachedPool("backup");
    CountDownLatch started = new CountDownLatch(BLOCKED_TASK_COUNT);
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    try {
      for (int index = 0; index < BLOCKED_TASK_COUNT; index++) {
        pool.execute(
            () -> {
              started.countDown();
              released.join();
            });
      }

      assertThat(started.await(1, MINUTES)).isTrue();
    } finally {
      released.complete(true);
      pools.stopPools();
    }
  }
}
