package dev.tiller.testsupport;

import com.google.protobuf.Message;
import dev.tiller.protocol.packed.EncodedGrants;
import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.Deliveries;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A call that keeps its responses. As in a broker, its buffers become invalid on release. */
public final class RecordingCall implements Call {
  private final long requestId;
  private final int shardId;
  private final Principal principal;
  private final Consumer<SharedBuffer> frameSink;
  private final RequestBody body;
  private final RequestBody recordedBody;
  private final List<Message> responses = new ArrayList<>();
  private SharedBuffer frame;
  private Consumer<Deliveries> deliveriesListener = deliveries -> {};
  private Runnable disconnectHandler = () -> {};
  private boolean requestReleased;
  private boolean waitRefused;

  public RecordingCall(Request request, Principal principal) {
    this(new ProtobufRequest(request), principal);
  }

  public RecordingCall(RequestBody request, Principal principal) {
    this(1, 0, request, principal, frame -> {});
  }

  /** Creates a call that also lends each response, as a frame, to {@code frameSink}. */
  public RecordingCall(
      long requestId,
      int shardId,
      RequestBody request,
      Principal principal,
      Consumer<SharedBuffer> frameSink) {
    this.requestId = requestId;
    this.shardId = shardId;
    this.principal = principal;
    this.frameSink = frameSink;
    BufferWriter writer = new BufferWriter();
    FrameItems.writeRequest(writer, requestId, shardId, request);
    frame = writer.finish();
    body = decodeRequest(frame);
    recordedBody = decodeRequest(SharedBuffer.wrap(frame.copyToArray(0, frame.getLength())));
  }

  /** Returns a call for each request of {@code frame}. */
  public static List<RecordingCall> decodeCalls(
      SharedBuffer frame, Principal principal, Consumer<SharedBuffer> frameSink) {
    List<RecordingCall> calls = new ArrayList<>();
    for (RequestReader reader = new RequestReader(frame); reader.readHeader(); ) {
      calls.add(
          new RecordingCall(
              reader.getRequestId(),
              reader.getShardId(),
              reader.getEncodedBody(),
              principal,
              frameSink));
    }
    return calls;
  }

  @Override
  public RequestBody getBody() {
    if (requestReleased) {
      throw new IllegalStateException("the request was released");
    }
    return body;
  }

  /** Returns a copy of the request that is never released. */
  public RequestBody getRecordedBody() {
    return recordedBody;
  }

  public long getRequestId() {
    return requestId;
  }

  @Override
  public int getShardId() {
    return shardId;
  }

  @Override
  public void releaseRequest() {
    requestReleased = true;
    releaseFrame();
  }

  /** Acts as if the broker's pool for waiting reads were full. */
  public void refuseWaitReservation() {
    waitRefused = true;
  }

  @Override
  public boolean tryReserveWait() {
    return !waitRefused;
  }

  public boolean isRequestReleased() {
    return requestReleased;
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public void respond(Response response) {
    if (!isEnded()) {
      releaseFrame();
      responses.add(response);
      sendFrame(writer -> FrameItems.writeResponse(writer, requestId, response));
    }
  }

  @Override
  public void sendDeliveries(SubscriptionStatus status, EncodedGrants grants) {
    if (!isEnded()) {
      Deliveries deliveries = PackedForms.unpackDeliveries(status, grants.copyBytes());
      responses.add(deliveries);
      deliveriesListener.accept(deliveries);
      sendFrame(writer -> FrameItems.writeDeliveries(writer, requestId, status, grants));
    }
  }

  public void setDeliveriesListener(Consumer<Deliveries> listener) {
    deliveriesListener = listener;
  }

  @Override
  public void setDisconnectHandler(Runnable handler) {
    disconnectHandler = handler;
  }

  /** Acts as if the caller's connection closed. */
  public void disconnect() {
    if (!isEnded()) {
      disconnectHandler.run();
    }
  }

  /** Returns each {@link Deliveries} and then the final {@link Response}, if there is one. */
  public List<Message> getResponses() {
    return List.copyOf(responses);
  }

  public List<Deliveries> getDeliveries() {
    return responses.stream()
        .filter(Deliveries.class::isInstance)
        .map(Deliveries.class::cast)
        .toList();
  }

  /** Returns whether the call has had its final response. */
  public boolean isEnded() {
    return !responses.isEmpty() && responses.get(responses.size() - 1) instanceof Response;
  }

  /** Returns the final response, which must exist. */
  public Response getFinalResponse() {
    if (!isEnded()) {
      throw new IllegalStateException("no final response to " + recordedBody);
    }
    return (Response) responses.get(responses.size() - 1);
  }

  private void releaseFrame() {
    frame.release();
    frame = SharedBuffer.EMPTY;
  }

  private void sendFrame(Consumer<BufferWriter> encoder) {
    frameSink.accept(SharedBuffer.copyOf(PackedForms.encodeFrame(encoder)));
  }

  private static RequestBody decodeRequest(SharedBuffer encoded) {
    RequestReader reader = new RequestReader(encoded);
    reader.readHeader();
    return reader.decodeBody();
  }
}
