package dev.tiller.broker.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A broker's executors for blocking work. Their callers bound the number of queued tasks. */
final class ThreadPools {
  private static final int SHUTDOWN_TIMEOUT_S = 60;
  private static final int IDLE_TIMEOUT_S = 60;

  private final Consumer<Throwable> errorHandler;
  private final List<ThreadPoolExecutor> pools = new ArrayList<>();

  ThreadPools(Consumer<Throwable> errorHandler) {
    this.errorHandler = errorHandler;
  }

  Executor createPool(String name, int threadCount) {
    return addPool(name, threadCount, threadCount, new LinkedBlockingQueue<>());
  }

  /**
   * Creates a pool in which no task waits for another. Its callers bound the number of their tasks,
   * but may abandon one that never returns, such as a write to a hung network file system.
   */
  Executor createCachedPool(String name) {
    return addPool(name, 0, Integer.MAX_VALUE, new SynchronousQueue<>());
  }

  private Executor addPool(
      String name, int minThreadCount, int maxThreadCount, BlockingQueue<Runnable> tasks) {
    ThreadFactory namedThreads = new DefaultThreadFactory(name, true);
    ThreadFactory threads =
        task -> {
          Thread thread = namedThreads.newThread(task);
          thread.setUncaughtExceptionHandler((unused, error) -> errorHandler.accept(error));
          return thread;
        };
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            minThreadCount,
            maxThreadCount,
            IDLE_TIMEOUT_S,
            TimeUnit.SECONDS,
            tasks,
            threads,
            new ThreadPoolExecutor.DiscardPolicy());
    pools.add(pool);
    return pool;
  }

  /** Finishes the queued tasks without interrupting any, and drops later ones. */
  void stopPools() {
    pools.forEach(ThreadPoolExecutor::shutdown);
    try {
      for (ThreadPoolExecutor pool : pools) {
        if (!pool.awaitTermination(SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS)) {
          throw new IllegalStateException(
              "a disk operation took over " + SHUTDOWN_TIMEOUT_S + " s");
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for disk operations", exception);
    }
  }
}
