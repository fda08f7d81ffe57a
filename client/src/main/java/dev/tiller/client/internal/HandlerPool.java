package dev.tiller.client.internal;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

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
  private final ExecutorService threads;

  HandlerPool() {
    this(Thread::new);
  }

  HandlerPool(ThreadFactory threadFactory) {
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            task -> configureThread(threadFactory.newThread(task)),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Throws {@link RejectedExecutionException} if the task needs a thread that cannot start. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    OutOfMemoryError failure = wakeThread();
    if (failure != null && tasks.remove(task)) {
      throw new RejectedExecutionException("no handler thread can start: " + failure, failure);
    }
  }

  /** Interrupts the running handlers and starts no more threads. */
  void shutDown() {
    threads.shutdownNow();
  }

  /** Returns the error of a thread that cannot start, as at the process's thread limit, or null. */
  private @Nullable OutOfMemoryError wakeThread() {
    if (wakePermits.tryAcquire()) {
      try {
        threads.execute(this::runTasks);
      } catch (OutOfMemoryError failure) {
        wakePermits.release();
        return failure;
      }
    }
    return null;
  }

  private void runTasks() {
    wakePermits.release();
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      if (!tasks.isEmpty()) {
        // If no successor can start, this thread runs the other tasks later.
        wakeThread();
      }
      task.run();
    }
  }

  private Thread configureThread(Thread thread) {
    thread.setName("tiller-handler-" + threadCount.incrementAndGet());
    thread.setDaemon(true);
    return thread;
  }
}
