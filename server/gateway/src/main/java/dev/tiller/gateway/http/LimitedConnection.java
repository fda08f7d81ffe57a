package dev.tiller.gateway.http;

import dev.tiller.protocol.DecodedSize;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.OutputLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Subjects an HTTP connection to the limits on connections, pipelined requests and unsent output.
 * Only authenticated requests count as its activity. Owned by the connection's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Vert.x observes failed writes and the close.
public final class LimitedConnection extends ChannelDuplexHandler {
  private static final AttributeKey<LimitedConnection> KEY =
      AttributeKey.valueOf(LimitedConnection.class, "instance");
  private static final AttributeKey<ConnectionSlots.Slot> SLOT_KEY =
      AttributeKey.valueOf(LimitedConnection.class, "slot");

  /** The slots that an API request needs. Set only while the connection has a probe slot. */
  private static final AttributeKey<ConnectionSlots> API_SLOTS_KEY =
      AttributeKey.valueOf(LimitedConnection.class, "apiSlots");

  private static final int MAX_UNANSWERED_REQUESTS = 32;
  private static final int MAX_HEADER_COUNT = 100;

  /** The heap of a decoded request without its URI and headers. */
  private static final int REQUEST_OBJECT_BYTES = 1024;

  private static final int CHUNK_OBJECT_BYTES = 256;

  /** Vert.x would hold back the output of an unwritable channel, where nothing counts it. */
  private static final WriteBufferWaterMark ALWAYS_WRITABLE =
      new WriteBufferWaterMark(Integer.MAX_VALUE, Integer.MAX_VALUE);

  private final long openTimeMs = getMonotonicMs();
  private final Channel channel;
  private final OutputLimiter output;
  private final HeaderCounter headerCounter;
  private final MemoryPool.Account pipelineAccount;

  /** What each unanswered request has reserved in {@link #pipelineAccount}, oldest first. */
  private final ArrayDeque<Integer> unansweredRequestBytes = new ArrayDeque<>();

  private ConnectionSlots.Slot slot;

  /** The requests of one read were all sent before any of them had an answer. */
  private int readRequestCount;

  private boolean busy;
  private boolean hasUnflushedOutput;

  private LimitedConnection(Channel channel, MemoryPool outputPool, MemoryPool requestPool) {
    this.channel = channel;
    slot = channel.attr(SLOT_KEY).get();
    output = OutputLimiter.install(channel, outputPool);
    pipelineAccount = requestPool.openAccount();
    channel.closeFuture().addListener(unused -> releaseIfUnused());
    // Up to twice the limit, the request is decoded and gets a refusal.
    headerCounter =
        new HeaderCounter(
            2 * MAX_HEADER_COUNT, () -> output.closeChannel("it has too many headers"));
  }

  /** Limits a new connection that a {@link LimitedTransport} has accepted. */
  public static void install(
      HttpConnection accepted, MemoryPool outputPool, MemoryPool requestPool) {
    // The public API has no measure of unsent bytes, and cannot close without sending them.
    ChannelHandlerContext vertxContext = ((ConnectionBase) accepted).channelHandlerContext();
    Channel channel = vertxContext.channel();
    LimitedConnection connection = new LimitedConnection(channel, outputPool, requestPool);
    channel.attr(KEY).set(connection);
    channel.config().setWriteBufferWaterMark(ALWAYS_WRITABLE);
    channel.pipeline().addBefore(vertxContext.name(), null, connection);
    String decoderName = channel.pipeline().context(HttpRequestDecoder.class).name();
    // The TLS handler passes on each record of a socket read as a read of its own.
    channel.pipeline().addFirst(connection.new ReadObserver());
    channel.pipeline().addBefore(decoderName, null, connection.headerCounter);
  }

  public static LimitedConnection of(HttpConnection connection) {
    return ((ConnectionBase) connection).channel().attr(KEY).get();
  }

  public long getAgeMs() {
    return getMonotonicMs() - openTimeMs;
  }

  ScheduledExecutorService getLoop() {
    return channel.eventLoop();
  }

  /** Exchanges a probe slot for a regular one. Returns whether the connection has a regular one. */
  boolean tryAdmitApiRequest() {
    ConnectionSlots apiSlots = channel.attr(API_SLOTS_KEY).get();
    if (apiSlots == null) {
      return true;
    }
    if (!tryAcquireSlot(channel, apiSlots)) {
      return false;
    }
    slot.release();
    slot = channel.attr(SLOT_KEY).get();
    channel.attr(API_SLOTS_KEY).set(null);
    return true;
  }

  void recordActivity() {
    slot.recordActivity(getMonotonicMs());
    busy = false;
    releaseIfUnused();
  }

  /** Keeps the connection until the next {@link #recordActivity}. */
  void markBusy() {
    slot.markBusy();
    busy = true;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    headerCounter.onDecoded(message);
    if (hasUnflushedOutput) {
      // Only flushed output is charged, and Vert.x flushes after all the requests of a poll.
      flush(context);
    }
    if (message instanceof HttpRequest request && channel.isOpen()) {
      checkRequest(request);
    }
    // The first request is part of the connection's fixed cost, so a full pool can refuse it.
    if (unansweredRequestBytes.size() > 1) {
      reserveMemory(measureMessage(message));
    }
    if (channel.isOpen()) {
      context.fireChannelRead(message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse response
        && response.status().codeClass() != HttpStatusClass.INFORMATIONAL
        && !unansweredRequestBytes.isEmpty()) {
      pipelineAccount.releaseBytes(unansweredRequestBytes.remove());
    }
    hasUnflushedOutput = true;
    context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    hasUnflushedOutput = false;
    context.flush();
  }

  private void checkRequest(HttpRequest request) {
    if (unansweredRequestBytes.size() == MAX_UNANSWERED_REQUESTS
        || ++readRequestCount > MAX_UNANSWERED_REQUESTS) {
      output.closeChannel("it has more than " + MAX_UNANSWERED_REQUESTS + " unanswered requests");
      return;
    }
    unansweredRequestBytes.add(0);
    int headerCount = request.headers().entries().size();
    if (headerCount > MAX_HEADER_COUNT) {
      request.headers().clear();
      request.setDecoderResult(
          DecoderResult.failure(
              new DecoderException(
                  "it has %d headers but the limit is %d headers"
                      .formatted(headerCount, MAX_HEADER_COUNT))));
    }
  }

  /** Charges a part of the newest request, which waits behind another. */
  private void reserveMemory(int byteCount) {
    if (pipelineAccount.tryReserve(byteCount)) {
      unansweredRequestBytes.add(unansweredRequestBytes.removeLast() + byteCount);
    } else {
      output.closeChannel("the memory for its pipelined requests is full");
    }
  }

  private static int measureMessage(Object message) {
    int byteCount = 0;
    if (message instanceof HttpRequest request) {
      byteCount +=
          REQUEST_OBJECT_BYTES + request.uri().length() + measureHeaders(request.headers());
    }
    if (message instanceof HttpContent content) {
      byteCount += CHUNK_OBJECT_BYTES + content.content().readableBytes();
    }
    if (message instanceof LastHttpContent last) {
      byteCount += measureHeaders(last.trailingHeaders());
    }
    return byteCount;
  }

  private static int measureHeaders(HttpHeaders headers) {
    int byteCount = 0;
    for (Map.Entry<String, String> header : headers) {
      byteCount += DecodedSize.HEADER_BYTES + header.getKey().length() + header.getValue().length();
    }
    return byteCount;
  }

  /** A running operation keeps a closed connection reachable, and with it the waiting requests. */
  private void releaseIfUnused() {
    if (!busy && !channel.isOpen()) {
      unansweredRequestBytes.clear();
      pipelineAccount.releaseAll();
    }
  }

  /** A probe slot never has activity, so the next socket can always evict its connection. */
  static boolean tryAdmitSocket(
      Channel channel, ConnectionSlots slots, ConnectionSlots probeSlots) {
    if (tryAcquireSlot(channel, slots)) {
      return true;
    }
    channel.attr(API_SLOTS_KEY).set(slots);
    return tryAcquireSlot(channel, probeSlots);
  }

  /** Gives an accepted socket a slot. Its eviction bypasses TLS, which would wait for the peer. */
  private static boolean tryAcquireSlot(Channel channel, ConnectionSlots slots) {
    Runnable close = () -> channel.unsafe().close(channel.voidPromise());
    ConnectionSlots.Slot acquired =
        slots.tryAcquire(getMonotonicMs(), evicted -> channel.eventLoop().execute(close));
    if (acquired == null) {
      return false;
    }
    channel.attr(SLOT_KEY).set(acquired);
    channel.closeFuture().addListener(unused -> acquired.release());
    return true;
  }

  private static long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      readRequestCount = 0;
      context.fireChannelRead(message);
    }
  }
}
