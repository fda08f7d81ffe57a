package dev.tiller.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * Counts the lines of a request's unfinished headers, which the decoder holds at forty times their
 * size if they are short. It precedes the decoder and passes input on in slices, to tell headers
 * from bodies. Owned by the connection's loop.
 */
final class HeaderCounter extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MIN_SLICE_BYTES = 1024;

  private final int maxLineCount;
  private final Runnable excessHandler;
  private boolean readingBody;
  private long remainingBodyBytes;
  private int lineCount;

  /** Creates a counter whose {@code excessHandler} closes the channel. */
  HeaderCounter(int maxLineCount, Runnable excessHandler) {
    this.maxLineCount = maxLineCount;
    this.excessHandler = excessHandler;
  }

  /** Receives each result of the decoder. */
  void onDecoded(Object message) {
    lineCount = 0;
    readingBody = !(message instanceof LastHttpContent);
    if (message instanceof HttpRequest request && request.decoderResult().isSuccess()) {
      remainingBodyBytes = HttpUtil.getContentLength(request, 0L);
    } else if (message instanceof HttpContent content) {
      remainingBodyBytes -= content.content().readableBytes();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (input.isReadable() && context.channel().isOpen()) {
      long maxBytes = Math.max(MIN_SLICE_BYTES, remainingBodyBytes);
      ByteBuf slice = input.readRetainedSlice((int) Math.min(input.readableBytes(), maxBytes));
      for (int index = 0; !readingBody && index < slice.capacity(); index++) {
        lineCount += slice.getByte(index) == '\n' ? 1 : 0;
      }
      context.fireChannelRead(slice);
      if (lineCount > maxLineCount) {
        excessHandler.run();
      }
    }
  }
}
