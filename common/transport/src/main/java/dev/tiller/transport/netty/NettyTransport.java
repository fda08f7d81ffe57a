package dev.tiller.transport.netty;

import dev.tiller.transport.AddressResolver;
import dev.tiller.transport.Addresses;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.spi.SelectorProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Real event loops and TCP connections, optionally with TLS. Its threads are daemons. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners and waits observe every outcome.
public final class NettyTransport implements Network, AutoCloseable {
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(4 << 20, 8 << 20);
  private static final int SHUTDOWN_TIMEOUT_MS = 1000;

  private final EventLoopGroup group;
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final TlsContexts tls;
  private final TrafficCounters counters = new TrafficCounters();

  /** Name lookups block, so they stay off the loops. */
  private final ExecutorService resolver;

  private final HostResolver hosts;
  private volatile AddressResolver addressResolver;

  private int maxAcceptedCount = Integer.MAX_VALUE;

  /**
   * Starts {@code loopCount} loops.
   *
   * @param errorHandler receives whatever a task or a connection handler throws
   */
  public NettyTransport(
      String threadName, int loopCount, TlsContexts tls, Consumer<Throwable> errorHandler) {
    this.tls = tls;
    group =
        new TimeSlicedLoopGroup(
            loopCount,
            new DefaultThreadFactory(threadName, true),
            NioIoHandler.newFactory(SelectorProvider.provider(), IterationPacer.createFactory()));
    group.forEach(loop -> loops.add(new NettyEventLoop((TimeSlicedLoop) loop, errorHandler)));
    resolver = Executors.newCachedThreadPool(new DefaultThreadFactory(threadName + "-dns", true));
    hosts = new HostResolver(resolver, Addresses::resolve);
    addressResolver = hosts;
  }

  public List<EventLoop> getLoops() {
    return List.copyOf(loops);
  }

  /** Sets the connection limit of each later listener's {@link AcceptLimiter}. */
  public void setMaxAcceptedCount(int maxAcceptedCount) {
    this.maxAcceptedCount = maxAcceptedCount;
  }

  public AddressResolver getAddressResolver() {
    return addressResolver;
  }

  /** Makes later connections use {@code addressResolver} instead of this transport's lookups. */
  public void setAddressResolver(AddressResolver addressResolver) {
    this.addressResolver = addressResolver;
  }

  public TrafficCounters getCounters() {
    return counters;
  }

  /** Returns whether the calling thread is one of the loops, on which nothing may block. */
  public boolean isLoopThread() {
    for (NettyEventLoop loop : loops) {
      if (loop.getDelegate().inEventLoop()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
    return connect(loop, address, handler, addressResolver);
  }

  /** Starts to connect to the result of {@code addressResolver} for {@code address}. */
  public Connection connect(
      EventLoop loop, String address, ConnectionHandler handler, AddressResolver addressResolver) {
    NettyEventLoop nettyLoop = (NettyEventLoop) loop;
    NettyConnection connection = new NettyConnection(nettyLoop, counters, unused -> handler);
    addressResolver
        .resolveAddress(address)
        .whenComplete(
            (target, failure) ->
                loop.execute(
                    failure == null
                        ? () -> openChannel(nettyLoop, target, connection)
                        : () ->
                            connection.reportFailure(
                                Objects.requireNonNullElse(failure.getCause(), failure))));
    return connection;
  }

  @Override
  public void prefetchAddress(String address) {
    hosts.prefetchAddress(address);
  }

  /** Accepts connections on all loops of this transport, which {@code acceptingLoops} must be. */
  @Override
  public Listener listen(
      String address,
      List<EventLoop> acceptingLoops,
      Function<Connection, ConnectionHandler> acceptor) {
    if (!acceptingLoops.equals(loops)) {
      throw new IllegalArgumentException("acceptingLoops must be the loops of this transport");
    }
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .handler(new AcceptLimiter(maxAcceptedCount))
            .childHandler(createInitializer(channel -> acceptChannel(channel, acceptor)))
            .bind(Addresses.resolve(address))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + binding.cause(), new IOException(binding.cause()));
    }
    return () -> binding.channel().close();
  }

  /** Closes all connections and stops the loops. It waits for them unless called on one. */
  @Override
  public void close() {
    group
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .addListener(unused -> resolver.shutdown());
    if (!isLoopThread()) {
      group.terminationFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_MS);
    }
  }

  private void acceptChannel(Channel channel, Function<Connection, ConnectionHandler> acceptor) {
    SslContext context = tls.server();
    if (context != null) {
      channel.pipeline().addLast(new CompactingSslHandler(context.newEngine(channel.alloc())));
    }
    NettyEventLoop loop =
        loops.stream()
            .filter(candidate -> candidate.getDelegate().inEventLoop())
            .findAny()
            .orElseThrow();
    channel.pipeline().addLast(new NettyConnection(loop, counters, acceptor));
  }

  private void openChannel(
      NettyEventLoop loop, InetSocketAddress target, NettyConnection connection) {
    if (target.isUnresolved()) {
      connection.reportFailure(new UnknownHostException("unknown host " + target.getHostString()));
      return;
    }
    Consumer<Channel> addHandlers =
        channel -> {
          SslContext context = tls.client();
          if (context != null) {
            channel
                .pipeline()
                .addLast(
                    context.newHandler(channel.alloc(), target.getHostString(), target.getPort()));
          }
          channel.pipeline().addLast(connection);
        };
    new Bootstrap()
        .group(loop.getDelegate())
        .channel(NioSocketChannel.class)
        .handler(createInitializer(addHandlers))
        .connect(target)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.reportFailure(result.cause());
              }
            });
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> addHandlers) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel.config().setRecvByteBufAllocator(new ReadBufferAllocator());
        addHandlers.accept(channel);
      }
    };
  }
}
