package dev.tiller.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;

/** Keeps an incomplete TLS record without the rest of the read buffer in which it arrived. */
final class CompactingSslHandler extends SslHandler {
  CompactingSslHandler(SSLEngine engine) {
    super(engine);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    ByteBuf input = internalBuffer();
    if (input.isReadable() && input.refCnt() == 1 && input.capacity() > 2 * input.readableBytes()) {
      input.discardReadBytes().capacity(input.readableBytes());
    }
    super.channelReadComplete(context);
  }
}
