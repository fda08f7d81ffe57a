package dev.tiller.transport.netty;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * A loop on which a task that queues a successor yields to I/O. Netty's own loop reads no socket
 * until its task queue is empty or a second has passed.
 */
final class TimeSlicedLoop extends SingleThreadIoEventLoop {
  private static final long TIME_SLICE_NANOS = 2_000_000;

  private final ArrayDeque<Runnable> sliceEndActions = new ArrayDeque<>();

  TimeSlicedLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlerFactory) {
    super(group, executor, handlerFactory);
  }

  /** Runs {@code action} after the last task before the next poll. Call it on this loop. */
  void addSliceEndAction(Runnable action) {
    sliceEndActions.add(action);
  }

  /** Each pass runs all the tasks queued before it, so I/O cannot outpace the tasks. */
  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    long startNanos = System.nanoTime();
    boolean ranTask = false;
    do {
      ranTask |= runScheduledAndExecutorTasks(1);
    } while (hasTasks() && System.nanoTime() - startNanos < TIME_SLICE_NANOS);
    while (!sliceEndActions.isEmpty()) {
      sliceEndActions.remove().run();
    }
    return ranTask;
  }
}
