package dev.tiller.simulator.network;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RequestFrame;
import dev.tiller.protocol.wire.ResponseFrame;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedThread;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection. */
final class Endpoint implements Connection {
  private static final int MAX_FRAME_DELAY_MS = 2000;

  private record ArrivedFrame(Endpoint sender, ByteString encoded, FrameWork work) {}

  private final SimulatedNetwork network;
  private final Scheduler scheduler;
  private final SimulatedThread thread;
  private final SimulatedNetwork.Path path;
  private final ConnectionHandler handler;
  private final int maxUnreadBytes;
  private final Queue<ArrivedFrame> socketBuffer = new ArrayDeque<>();
  private @Nullable Endpoint peer;
  private long lastArrivalNanos;
  private long unreadBytes;
  private int maxIncomingFrameBytes = MAX_FRAME_BYTES;
  private boolean closed;

  /** The size of the incoming frames in the task queue of the thread. */
  private long queuedBytes;

  Endpoint(
      SimulatedNetwork network,
      SimulatedThread thread,
      SimulatedNetwork.Path path,
      Function<Connection, ConnectionHandler> handlerFactory) {
    this.network = network;
    this.scheduler = network.getScheduler();
    this.thread = thread;
    this.path = path;
    maxUnreadBytes = network.getLinks().drawBufferBytes();
    handler = handlerFactory.apply(this);
  }

  @Override
  public SimulatedThread getLoop() {
    return thread;
  }

  @Override
  public void send(MessageLite frame) {
    if (closed) {
      return;
    }
    if (frame instanceof RequestFrame requests) {
      reportTransfers(requests);
    }
    if (frame instanceof Hello || frame instanceof ResponseFrame || !network.drawFrameFault()) {
      transmit(createDelivery(frame));
    } else if (frame instanceof RequestFrame requests) {
      transmit(createDelivery(frame));
      repeatTransfers(requests);
    } else {
      disturbReplicationFrame(frame);
    }
  }

  @Override
  public boolean isWritable() {
    return !closed && unreadBytes <= maxUnreadBytes;
  }

  @Override
  public void setMaxIncomingFrameBytes(int maxBytes) {
    maxIncomingFrameBytes = maxBytes;
  }

  @Override
  public void close() {
    if (!closed) {
      markClosed();
      transmit(this::closePeer);
    }
  }

  void attachPeer(Endpoint other) {
    peer = other;
    other.peer = this;
  }

  void delayTransmissions(int delayMs) {
    lastArrivalNanos =
        Math.max(lastArrivalNanos, scheduler.getNowNanos() + delayMs * Scheduler.NANOS_PER_MS);
  }

  void resetConnection() {
    markClosed();
    closePeer();
  }

  void markClosed() {
    if (!closed) {
      closed = true;
      network.removeEndpoint(this);
      thread.execute(() -> handler.onClosed("connection closed"));
    }
  }

  /** Runs {@code arrival} at the other end, after everything transmitted before. */
  void transmit(Runnable arrival) {
    scheduler.runAfterTask(
        () -> {
          lastArrivalNanos = Math.max(lastArrivalNanos, network.drawArrivalNanos(path));
          scheduler.scheduleAt(lastArrivalNanos, arrival);
        });
  }

  private void closePeer() {
    if (peer != null) {
      peer.thread.execute(peer::markClosed);
    }
  }

  private void disturbReplicationFrame(MessageLite frame) {
    if (scheduler.drawChance(1.0 / 3)) {
      scheduler.addCount("fault.dropped-frame", 1);
      return;
    }
    deliverLate(frame);
    boolean repeated = scheduler.drawChance(0.5);
    scheduler.addCount(repeated ? "fault.repeated-frame" : "fault.delayed-frame", 1);
    if (repeated) {
      transmit(createDelivery(frame));
    }
  }

  private void reportTransfers(RequestFrame frame) {
    for (Request request : frame.getRequestsList()) {
      if (request.hasTransfer()) {
        delayTransmissions(network.reportTransfer(request.getTransfer()));
      }
    }
  }

  /** Other requests are not repeated: a client may rely on a refused attempt staying refused. */
  private void repeatTransfers(RequestFrame frame) {
    for (Request request : frame.getRequestsList()) {
      if (request.hasTransfer()) {
        scheduler.addCount("fault.repeated-transfer", 1);
        deliverLate(
            RequestFrame.newBuilder().addRequests(request.toBuilder().setRequestId(0)).build());
      }
    }
  }

  private void deliverLate(MessageLite frame) {
    long delayNanos = scheduler.getRandom().nextLong(MAX_FRAME_DELAY_MS * Scheduler.NANOS_PER_MS);
    scheduler.scheduleAt(
        Math.max(lastArrivalNanos, scheduler.getNowNanos()) + delayNanos, createDelivery(frame));
  }

  private Runnable createDelivery(MessageLite frame) {
    ByteString encoded = frame.toByteString();
    FrameWork work = FrameWork.measureFrame(frame);
    work.chargeRunningTask(scheduler);
    unreadBytes += encoded.size();
    return () -> {
      Endpoint receiver = peer;
      if (receiver == null) {
        return;
      }
      if (receiver.closed) {
        receiver.transmit(receiver::closePeer);
        return;
      }
      scheduler.writeTrace(() -> describeFrame(frame, receiver));
      receiver.socketBuffer.add(new ArrivedFrame(this, encoded, work));
      receiver.readSocketBuffer();
    };
  }

  private void readSocketBuffer() {
    while (!socketBuffer.isEmpty() && queuedBytes < network.getLinks().getMaxReadBytes()) {
      ArrivedFrame frame = socketBuffer.remove();
      queuedBytes += frame.encoded().size();
      thread.execute(
          () -> {
            queuedBytes -= frame.encoded().size();
            frame.sender().unreadBytes -= frame.encoded().size();
            frame.work().chargeRunningTask(scheduler);
            receiveFrame(frame.encoded());
            readSocketBuffer();
          });
    }
  }

  private void receiveFrame(ByteString frame) {
    if (closed) {
      return;
    }
    if (frame.size() > maxIncomingFrameBytes) {
      throw new AssertionError(
          "a frame of " + frame.size() + " bytes exceeds the receiver's limit");
    }
    handler.onFrame(frame);
  }

  private String describeFrame(Object frame, Endpoint receiver) {
    return "%s > %s %s"
        .formatted(
            thread.getProcess().getHost(),
            receiver.thread.getProcess().getHost(),
            frame.toString().replaceAll("\\s+", " "));
  }
}
