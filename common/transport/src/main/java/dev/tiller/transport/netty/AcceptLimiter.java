package dev.tiller.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.concurrent.TimeUnit;

/**
 * Stops a server channel from accepting while too many of its sockets are open. Other loops admit,
 * evict and close connections, and without this their backlog would hold descriptors without bound.
 * Owned by the server channel's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The tasks cannot fail.
public final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  /** The sockets beyond the connection limit: those not yet admitted, and those not yet closed. */
  static final int MAX_EXCESS_COUNT = 32;

  private static final AttributeKey<Runnable> RELEASE_ACTION =
      AttributeKey.valueOf(AcceptLimiter.class, "releaseAction");

  private final long maxOpenCount;
  private int openCount;

  public AcceptLimiter(int maxConnectionCount) {
    maxOpenCount = (long) maxConnectionCount + MAX_EXCESS_COUNT;
  }

  /** Stops counting {@code channel}, if it is counted. Thread-safe. */
  static void releaseChannel(Channel channel) {
    Runnable action = channel.attr(RELEASE_ACTION).getAndSet(null);
    if (action != null) {
      scheduleTask(channel.parent(), action);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    addOpenCount(context, 1);
    channel.attr(RELEASE_ACTION).set(() -> addOpenCount(context, -1));
    // The JDK closes the descriptor only at the next select of the channel's loop.
    channel
        .closeFuture()
        .addListener(
            unused ->
                scheduleTask(channel, () -> scheduleTask(channel, () -> releaseChannel(channel))));
    context.fireChannelRead(channel);
  }

  private void addOpenCount(ChannelHandlerContext context, int delta) {
    openCount += delta;
    context.channel().config().setAutoRead(openCount < maxOpenCount);
  }

  private static void scheduleTask(Channel channel, Runnable task) {
    if (!channel.eventLoop().isShuttingDown()) {
      channel.eventLoop().schedule(task, 1, TimeUnit.MILLISECONDS);
    }
  }
}
