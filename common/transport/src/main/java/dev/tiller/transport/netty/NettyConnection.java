package dev.tiller.transport.netty;

import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.buffer.SharedBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link Connection} over a Netty channel. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close surfaces as onClosed.
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  /** How long a closing connection may take to write its last frames. */
  private static final int CLOSE_TIMEOUT_MS = 1000;

  private static final int MAX_WRITABLE_EARLY_FRAMES = 16;

  private final TrafficCounters counters;
  private final FrameDecoder decoder;
  private final List<SharedBuffer> earlyFrames = new ArrayList<>();
  private final ConnectionHandler handler;
  private volatile NettyEventLoop loop;
  private @Nullable Channel channel;
  private @Nullable Consumer<Channel> limiterInstaller;
  private @Nullable InputLimiter inputLimiter;
  private @Nullable OutputLimiter outputLimiter;
  private boolean receivedData;
  private boolean closed;

  NettyConnection(
      NettyEventLoop loop,
      TrafficCounters counters,
      Function<Connection, ConnectionHandler> handlerFactory) {
    this.loop = loop;
    this.counters = counters;
    decoder = new FrameDecoder(counters);
    handler = handlerFactory.apply(this);
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public String getRemoteHost() {
    return channel != null && channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "";
  }

  @Override
  public void send(List<SharedBuffer> parts) {
    if (closed) {
      return;
    }
    if (channel == null) {
      earlyFrames.add(SharedBuffer.concatenate(parts));
      return;
    }
    // A slow client must not pin more memory than its limiter counts.
    boolean copiesAllParts = outputLimiter != null && outputLimiter.hasBacklog();
    counters.sentFrames().increment();
    counters.sentBytes().add(FrameEncoder.writeFrame(channel, parts, copiesAllParts));
  }

  @Override
  public boolean isWritable() {
    return !closed
        && (channel == null ? earlyFrames.size() < MAX_WRITABLE_EARLY_FRAMES : channel.isWritable())
        && (outputLimiter == null || !outputLimiter.isCongested());
  }

  @Override
  public void setMaxWritableBytes(int maxBytes) {
    if (channel != null) {
      channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(maxBytes, maxBytes));
    }
  }

  @Override
  public void setMaxIncomingFrameBytes(int maxBytes) {
    decoder.setMaxFrameBytes(maxBytes);
  }

  @Override
  public void limitBuffers(MemoryPool inputPool, MemoryPool outputPool) {
    limiterInstaller =
        activeChannel -> {
          inputLimiter = new InputLimiter(activeChannel, decoder, inputPool, this::onOverload);
          decoder.setLimiter(inputLimiter);
          outputLimiter = OutputLimiter.install(activeChannel, outputPool);
        };
    if (channel != null && !closed) {
      limiterInstaller.accept(channel);
    }
  }

  @Override
  public void moveToLoop(EventLoop targetLoop) {
    Channel movingChannel = channel;
    if (closed || movingChannel == null || targetLoop.equals(loop)) {
      return;
    }
    movingChannel
        .deregister()
        .addListener(
            unused -> {
              if (movingChannel.isOpen()) {
                loop = (NettyEventLoop) targetLoop;
                loop.getDelegate().register(movingChannel);
              }
            });
  }

  @Override
  public void exemptFromAcceptLimit() {
    if (channel != null) {
      AcceptLimiter.releaseChannel(channel);
    }
  }

  @Override
  public void close() {
    if (!closed && channel != null) {
      closeChannel(channel);
    }
    reportClosed("closed by this side");
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (closed) {
      context.close();
      return;
    }
    channel = context.channel();
    if (channel.pipeline().get(SslHandler.class) == null) {
      channel.config().<ReadBufferAllocator>getRecvByteBufAllocator().setDecoder(decoder);
    }
    if (limiterInstaller != null) {
      limiterInstaller.accept(channel);
    }
    List<SharedBuffer> frames = List.copyOf(earlyFrames);
    earlyFrames.clear();
    frames.forEach(this::send);
    frames.forEach(SharedBuffer::release);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    receivedData = true;
    loop.runGuarded(
        () -> {
          while (!closed && input.isReadable()) {
            if (!decoder.decodeNext(input, handler)) {
              close();
            }
          }
          if (decoder.getPartialFrameLength() > 0) {
            handler.onPartialFrame();
          }
          if (inputLimiter != null) {
            inputLimiter.onReadFinished();
          }
        });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reportClosed(receivedData ? "closed by the peer" : "closed by the peer, which may require TLS");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    reportFailure(cause);
    context.close();
  }

  void reportFailure(Throwable cause) {
    reportClosed(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  private void closeChannel(Channel openChannel) {
    SslHandler tls = openChannel.pipeline().get(SslHandler.class);
    if (tls != null && openChannel.parent() != null && !tls.handshakeFuture().isDone()) {
      // A silent peer would keep its descriptor until the timeout, and delay new connections.
      openChannel.pipeline().context(tls).close();
    } else {
      openChannel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      loop.schedule(CLOSE_TIMEOUT_MS, openChannel::close);
    }
  }

  private void onOverload(String reason) {
    loop.runGuarded(() -> handler.onOverload(reason));
    close();
  }

  private void reportClosed(String reason) {
    if (!closed) {
      closed = true;
      decoder.discardFrame();
      earlyFrames.forEach(SharedBuffer::release);
      earlyFrames.clear();
      loop.execute(() -> handler.onClosed(reason));
    }
  }
}
