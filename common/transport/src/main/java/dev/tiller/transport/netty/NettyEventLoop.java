package dev.tiller.transport.netty;

import dev.tiller.transport.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Netty loop that reports failed tasks to a handler and drops tasks once it has terminated. */
final class NettyEventLoop implements EventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);

  private final TimeSlicedLoop delegate;
  private final Consumer<Throwable> errorHandler;
  private final RunnableTime runnableTime = new RunnableTime();

  NettyEventLoop(TimeSlicedLoop delegate, Consumer<Throwable> errorHandler) {
    this.delegate = delegate;
    this.errorHandler = errorHandler;
  }

  io.netty.channel.EventLoop getDelegate() {
    return delegate;
  }

  @Override
  public void execute(Runnable task) {
    try {
      delegate.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException exception) {
      LOG.debug("Dropped a task because its loop has terminated", exception);
    }
  }

  @Override
  public void executeAfterPoll(Runnable task) {
    delegate.addSliceEndAction(() -> execute(task));
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    try {
      Future<?> future =
          delegate.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException exception) {
      LOG.debug("Dropped a timer because its loop has terminated", exception);
      return () -> {};
    }
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getBusyNanos() {
    return runnableTime.readNanos();
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis();
  }

  /** Netty would log the exception and continue, which is wrong after a broken invariant. */
  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error error) {
      errorHandler.accept(error);
    }
  }
}
