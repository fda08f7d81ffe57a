package dev.tiller.transport.netty;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** A group of {@link TimeSlicedLoop}s. */
final class TimeSlicedLoopGroup extends MultiThreadIoEventLoopGroup {
  TimeSlicedLoopGroup(int loopCount, ThreadFactory threadFactory, IoHandlerFactory handlerFactory) {
    super(loopCount, threadFactory, handlerFactory);
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
    return new TimeSlicedLoop(this, executor, handlerFactory);
  }
}
