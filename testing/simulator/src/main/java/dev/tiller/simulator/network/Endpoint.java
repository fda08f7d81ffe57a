package dev.tiller.simulator.network;

import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.runtime.SimulatedThread;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection. */
final class Endpoint implements Connection {

  private record ArrivedFrame(Endpoint sender, SentFrame content, FrameWork work) {}

  private final SimulatedNetwork network;
  private final Scheduler scheduler;
  private final SimulatedThread thread;
  private final SimulatedNetwork.Path path;
  private final ConnectionHandler handler;
  private final int maxUnreadBytes;
  private final Queue<ArrivedFrame> socketBuffer = new ArrayDeque<>();
  private @Nullable Endpoint peer;
  private SentFrame.Kind nextFrameKind = SentFrame.Kind.HELLO;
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
  public void send(List<SharedBuffer> parts) {
    if (closed) {
      return;
    }

    SentFrame frame = SentFrame.copyParts(nextFrameKind, parts);
    nextFrameKind = frame.getNextKind();
    ToIntFunction<RequestBody> delayFunction = network.getRequestDelayFunction();
    if (delayFunction == null || !frame.readRequests().readHeader()) {
      sendFrame(frame);
      return;
    }
    for (SentFrame.DelayedPart part : frame.splitByDelay(delayFunction)) {
      if (part.delayMs() == 0) {
        sendFrame(part.frame());
      } else {
        scheduler.addCount("fault.delayed-request", 1);
        scheduler.scheduleAfterMs(part.delayMs(), () -> sendFrame(part.frame()));
      }
    }
  }

  private void sendFrame(SentFrame frame) {
    if (closed) {
      return;
    }
    if (network.isDecodingRequests()) {
      reportTransfers(frame);
    }
    if (frame.kind() == SentFrame.Kind.REQUESTS) {
      delayTransmissions(network.drawRequestHoldMs(frame));
    }
    if (frame.kind() == SentFrame.Kind.HELLO
        || frame.kind() == SentFrame.Kind.RESPONSES
        || !network.drawFrameFault()) {

      transmit(createDelivery(frame));
    } else if (frame.kind() == SentFrame.Kind.REQUESTS) {
      transmit(createDelivery(frame));
      repeatTransfers(frame);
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

  void attachPeer(Endpoint accepted) {
    peer = accepted;
    accepted.peer = this;
    accepted.nextFrameKind = SentFrame.Kind.RESPONSES;
  }

  boolean isAccepted() {
    return nextFrameKind == SentFrame.Kind.RESPONSES;
  }

  void delayTransmissions(int delayMs) {
    lastArrivalNanos =
        Math.max(lastArrivalNanos, scheduler.getNowNanos() + delayMs * Scheduler.NANOS_PER_MS);
  }

  boolean isConnectedTo(SimulatedProcess process) {
    return peer != null && peer.getLoop().getProcess() == process;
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

  private void disturbReplicationFrame(SentFrame frame) {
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

  private void reportTransfers(SentFrame frame) {
    for (RequestReader reader = frame.readRequests(); reader.readHeader(); ) {
      RequestBody request = reader.decodeBody();
      if (request.isBetweenShards()) {
        delayTransmissions(network.reportTransfer(request));
      }
    }
  }

  /** Other requests are not repeated: a client may rely on a refused attempt staying refused. */
  private void repeatTransfers(SentFrame frame) {
    for (RequestReader reader = frame.readRequests(); reader.readHeader(); ) {
      RequestBody request = reader.decodeBody();
      if (request.isBetweenShards()) {
        scheduler.addCount("fault.repeated-transfer", 1);
        BufferWriter writer = new BufferWriter();
        FrameItems.writeRequest(writer, 0, reader.getShardId(), reader.getEncodedBody());
        deliverLate(SentFrame.copyParts(frame.kind(), List.of(writer.getWritten())));
        writer.discard();
      }
    }
  }

  private void deliverLate(SentFrame frame) {
    long delayNanos =
        scheduler
            .getRandom()
            .nextLong(SimulatedNetwork.MAX_FRAME_DELAY_MS * Scheduler.NANOS_PER_MS);
    scheduler.scheduleAt(
        Math.max(lastArrivalNanos, scheduler.getNowNanos()) + delayNanos, createDelivery(frame));
  }

  private Runnable createDelivery(SentFrame frame) {

    // A frame that is not decoded costs as much as an empty one.
    FrameWork work =
        FrameWork.measureFrame(
            network.isDecodingRequests()
                ? frame
                : SentFrame.copyParts(SentFrame.Kind.REQUESTS, List.of()));
    work.chargeRunningTask(scheduler);
    network.countFrame(path, frame);
    unreadBytes += work.sizeBytes();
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
      receiver.socketBuffer.add(new ArrivedFrame(this, frame, work));
      receiver.readSocketBuffer();
    };
  }

  private void readSocketBuffer() {
    while (!socketBuffer.isEmpty() && queuedBytes < network.getLinks().getMaxReadBytes()) {
      ArrivedFrame frame = socketBuffer.remove();
      queuedBytes += frame.work().sizeBytes();
      thread.execute(
          () -> {
            queuedBytes -= frame.work().sizeBytes();
            frame.sender().unreadBytes -= frame.work().sizeBytes();
            frame.work().chargeRunningTask(scheduler);
            receiveFrame(frame.content());
            readSocketBuffer();
          });
    }
  }

  private void receiveFrame(SentFrame frame) {
    if (closed) {
      return;
    }
    if (frame.bytes().size() > maxIncomingFrameBytes) {
      throw new AssertionError(
          "a frame of " + frame.bytes().size() + " bytes exceeds the receiver's limit");
    }
    network.reportRouting(thread.getProcess(), frame);
    SharedBuffer buffer = frame.copyToBuffer();
    handler.onFrame(buffer);
    buffer.release();
  }

  private String describeFrame(SentFrame frame, Endpoint receiver) {
    return "%s > %s %s"
        .formatted(
            thread.getProcess().getHost(),
            receiver.thread.getProcess().getHost(),
            frame.describeContent());
  }
}
