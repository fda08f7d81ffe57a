package dev.tiller.client.internal;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs handlers that may block. As in a cached thread pool, no task waits for another to finish,
 * and the workers' concurrency bounds the tasks and threads. Thread-safe.
 *
 * <p>A cached pool wakes one thread per task, which costs the I/O thread more than all its other
 * work on a message. Here only a few threads are waking at any time: each wakes a successor before
 * it runs a task, and a thread that finishes takes the next task without sleeping.
 */
final class HandlerPool implements Executor {
  private static final int MAX_WAKING_THREADS = 4;
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Semaphore wakePermits = new Semaphore(MAX_WAKING_THREADS);
  private final AtomicInteger threadCount = new AtomicInteger();
  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          IDLE_TIMEOUT_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          this::createThread,
          new ThreadPoolExecutor.DiscardPolicy());

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wakeThread();
  }

  /** Interrupts the running handlers and starts no more threads. */
  void shutDown() {
    threads.shutdownNow();
  }

  private void wakeThread() {
    if (wakePermits.tryAcquire()) {
      threads.execute(this::runTasks);
    }
  }

  private void runTasks() {
    wakePermits.release();
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      if (!tasks.isEmpty()) {
        wakeThread();
      }
      task.run();
    }
  }

  private Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "tiller-handler-" + threadCount.incrementAndGet());
    thread.setDaemon(true);
    return thread;
  }
}
