package dev.tiller.transport.netty;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * Loops on which a task that queues a successor yields to I/O. Netty's own loop reads no socket
 * until its task queue is empty or a second has passed.
 */
final class TimeSlicedLoopGroup extends MultiThreadIoEventLoopGroup {
  private static final long TIME_SLICE_NANOS = 2_000_000;

  TimeSlicedLoopGroup(int loopCount, ThreadFactory threadFactory, IoHandlerFactory handlerFactory) {
    super(loopCount, threadFactory, handlerFactory);
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
    return new SingleThreadIoEventLoop(this, executor, handlerFactory) {
      /** Each pass runs all the tasks queued before it, so I/O cannot outpace the tasks. */
      @Override
      protected boolean runAllTasks(long timeoutNanos) {
        long startNanos = System.nanoTime();
        boolean ranTask = false;
        do {
          ranTask |= runScheduledAndExecutorTasks(1);
        } while (hasTasks() && System.nanoTime() - startNanos < TIME_SLICE_NANOS);
        return ranTask;
      }
    };
  }
}
