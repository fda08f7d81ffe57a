package dev.tiller.broker.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.connection.ClientResources;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Responses;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.wire.Request;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.TestPrincipal;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.buffer.SharedBuffer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The reads of one queue do not starve those of another on the same connection. */
class ReadAdmissionTest {
  /** Admits one read of a state per connection, and lets one wait. */
  private static final int POOL_BYTES = 2 * Limits.MAX_STATE_BYTES;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ClientResources resources =
      new ClientResources(
          new MemoryPool(POOL_BYTES),
          new MemoryPool(POOL_BYTES),
          new MemoryPool(POOL_BYTES),
          new MemoryPool(POOL_BYTES),
          new ConnectionSlots(1),
          new ConnectionSlots(1));
  private final RequestConnection connection = createConnection();
  private final List<ConnectionCall> admittedCalls = new ArrayList<>();
  private final ReadAdmission admission =
      new ReadAdmission(loop, resources.reads(), admittedCalls::add);

  @Test
  void queuesOfOneConnectionAreAdmittedInRoundRobinOrder() {
    List<ConnectionCall> backlog = IntStream.range(0, 10).mapToObj(unused -> addRead(1)).toList();
    ConnectionCall otherQueueRead = addRead(2);

    answerRead(backlog.get(0));
    answerRead(backlog.get(1));

    assertThat(admittedCalls).containsExactly(backlog.get(0), backlog.get(1), otherQueueRead);
  }

  @Test
  void readThatWaitsForAnotherShardMovesToABoundedPool() {
    ConnectionCall first = addRead(1);
    ConnectionCall second = addRead(2);
    assertThat(admittedCalls).containsExactly(first);

    assertThat(first.tryReserveWait()).isTrue();
    loop.runUntilIdle();

    assertThat(admittedCalls).containsExactly(first, second);
    assertThat(second.tryReserveWait()).isFalse();
    answerRead(first);
    answerRead(second);
    assertThat(resources.reads().getChargedBytes()).isZero();
    assertThat(resources.waitingReads().getChargedBytes()).isZero();
  }

  private ConnectionCall addRead(int queueId) {
    Request.Builder request = Request.newBuilder();
    request.getReadStateBuilder().setRouteKey(RouteKeys.getQueueStart(queueId));
    SharedBuffer frame =
        SharedBuffer.copyOf(
            PackedForms.encodeFrame(
                writer -> FrameItems.writeRequest(writer, 0, 1, ProtobufRequest.of(request))));
    RequestReader reader = new RequestReader(frame);
    reader.readHeader();
    ConnectionCall call =
        new ConnectionCall(
            connection, reader, new FrameReservation(connection.getLoop(), frame, null));
    admission.addCall(call);
    return call;
  }

  private void answerRead(ConnectionCall call) {
    call.respond(Responses.EMPTY);
    loop.runUntilIdle();
  }

  /** The calls have no request ID and are not dispatched, so they need no socket or replica. */
  private RequestConnection createConnection() {
    RequestDispatcher dispatcher =
        new RequestDispatcher(
            List.of(loop),
            loop,
            null,
            call -> {},
            null,
            new LeaderChangeLog(loop::getMonotonicMs),
            null,
            BrokerSettings.DEFAULT.getDispatcherSettings(),
            resources,
            new SimpleMeterRegistry());
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(SharedBuffer frame) {}

          @Override
          public void onClosed(String reason) {}
        };
    return new RequestConnection(
        new InMemoryNetwork().connect(loop, "unused:1", handler),
        dispatcher.getLoops().get(0),
        TestPrincipal.ADMIN,
        dispatcher,
        resources);
  }
}
