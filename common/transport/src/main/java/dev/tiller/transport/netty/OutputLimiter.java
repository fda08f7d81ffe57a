package dev.tiller.transport.netty;

import dev.tiller.transport.MemoryPool;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges a pool for the output that a channel's socket has not accepted. It closes the channel if
 * the pool refuses, or if the peer stalls. Owned by the channel's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class OutputLimiter extends ChannelOutboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(OutputLimiter.class);

  private final Channel channel;
  private final MemoryPool pool;
  private final MemoryPool.Account account;
  private final StallDetector stallDetector;
  private long queuedBytes;
  private boolean markerPending;

  private OutputLimiter(Channel channel, MemoryPool pool) {
    this.channel = channel;
    this.pool = pool;
    account = pool.openAccount();
    stallDetector =
        new StallDetector(
            pool,
            channel.eventLoop(),
            this::getSentBytes,
            () -> closeChannel(StallDetector.REASON));
  }

  /** Adds a limiter next to the socket of {@code channel}. Call it on the channel's loop. */
  public static OutputLimiter install(Channel channel, MemoryPool pool) {
    OutputLimiter limiter = new OutputLimiter(channel, pool);
    channel.pipeline().addFirst(limiter);
    return limiter;
  }

  /** Returns whether earlier output is waiting for the socket. */
  boolean hasBacklog() {
    return markerPending;
  }

  /** Returns whether the channel holds memory while that is scarce. */
  boolean isCongested() {
    return markerPending && pool.isHalfFull();
  }

  /** Closes the channel at once. Handlers such as TLS would first wait for the pending output. */
  public void closeChannel(String reason) {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context != null) {
      LOG.debug("Closing the connection of {}: {}", channel.remoteAddress(), reason);
      context.close();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    long previousBytes = getPendingBytes();
    context.write(message, promise);
    queuedBytes += getPendingBytes() - previousBytes;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    updateAccount(context);
  }

  private void updateAccount(ChannelHandlerContext context) {
    long pendingBytes = channel.isOpen() ? getPendingBytes() : 0;
    if (!account.tryResize(pendingBytes)) {
      closeChannel("there is no memory for its " + pendingBytes + " unread bytes");
    } else if (pendingBytes < MemoryPool.STEP_BYTES) {
      stallDetector.finishTransfer();
    } else if (!markerPending) {
      markerPending = true;
      stallDetector.watchTransfer();
      // An empty write ends after all earlier ones, or when the channel closes.
      context
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(
              unused -> {
                markerPending = false;
                updateAccount(context);
              });
    }
  }

  private long getPendingBytes() {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    return buffer == null ? 0 : buffer.totalPendingWriteBytes();
  }

  /** A message counts as pending until all of it is sent. */
  private long getSentBytes() {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    return queuedBytes - getPendingBytes() + (buffer == null ? 0 : buffer.currentProgress());
  }
}
