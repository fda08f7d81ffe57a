package dev.tiller.client.internal;

import dev.tiller.client.TillerClient;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the application's callbacks off the loop, so that one that blocks cannot stop lease
 * renewal. The callbacks of one loop iteration share one wake-up. Owned by the loop.
 */
final class CallbackThread implements CallbackExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(TillerClient.class);

  private final EventLoop loop;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1, 1, 1, TimeUnit.MILLISECONDS, new LinkedBlockingQueue<>(), this::createThread);
  private volatile @Nullable Thread thread;
  private List<Runnable> batch = new ArrayList<>();
  private boolean loopStopping;

  CallbackThread(EventLoop loop) {
    this.loop = loop;
    // A start that failed later, at the process's thread limit, would strand a batch.
    executor.prestartCoreThread();
  }

  @Override
  public void execute(Runnable callback) {
    batch.add(callback);
    if (loopStopping) {
      submitBatch();
    } else if (batch.size() == 1) {
      loop.execute(this::submitBatch);
    }
  }

  @Override
  public boolean isCallbackThread() {
    return Thread.currentThread().equals(thread);
  }

  /** Ends the thread once it is idle. The callbacks of the loop's last tasks still run. */
  void shutDown() {
    loopStopping = true;
    submitBatch();
    executor.allowCoreThreadTimeOut(true);
  }

  private void submitBatch() {
    List<Runnable> callbacks = batch;
    batch = new ArrayList<>();
    executor.execute(() -> callbacks.forEach(CallbackThread::runCallback));
  }

  private static void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (Throwable error) {
      Throwables.logSafely(LOGGER, "Callback failed", error);
    }
  }

  private Thread createThread(Runnable task) {
    Thread created = new Thread(task, "tiller-callback");
    created.setDaemon(true);
    thread = created;
    return created;
  }
}
