package dev.tiller.gateway.http;

import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.netty.AcceptLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Makes the servers of Vert.x count each socket as they accept it. Their connection handler is too
 * late for that, since it runs on another loop and after the TLS handshake.
 */
public final class LimitedTransport implements Transport {
  private final ConnectionSlots slots;
  private final ConnectionSlots probeSlots;

  public LimitedTransport(ConnectionSlots slots) {
    this(slots, new ConnectionSlots(0));
  }

  /**
   * A socket that {@code slots} refuses takes one of {@code probeSlots}, which permit no API
   * request.
   */
  public LimitedTransport(ConnectionSlots slots, ConnectionSlots probeSlots) {
    this.slots = slots;
    this.probeSlots = probeSlots;
  }

  @Override
  public String name() {
    return NIO.name();
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public NioTransport implementation() {
    return new NioTransport() {
      @Override
      public ChannelFactory<ServerChannel> serverChannelFactory(boolean domainSocket) {
        return () -> {
          ServerChannel channel = super.serverChannelFactory(domainSocket).newChannel();
          channel
              .pipeline()
              .addLast(
                  new SlotAdmission(),
                  new AcceptLimiter(slots.getMaxCount() + probeSlots.getMaxCount()));
          return channel;
        };
      }
    };
  }

  private final class SlotAdmission extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      if (LimitedConnection.tryAdmitSocket(channel, slots, probeSlots)) {
        context.fireChannelRead(channel);
      } else {
        // The channel has no loop yet.
        channel.unsafe().closeForcibly();
      }
    }
  }
}
