package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.PoolGroup;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.MockBroker;
import dev.tiller.testsupport.RecordingCall;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PoolGroupTest {
  private static final String ADDRESS = "peer:7400";

  private final List<ManualEventLoop> loops = List.of(new ManualEventLoop(), new ManualEventLoop());
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final PoolGroup group =
      new PoolGroup(List.copyOf(loops), network, Hello::getDefaultInstance, RouterSettings.DEFAULT);
  private final ConnectionPool sharingPool = group.getPool(1);
  private final List<Call> calls = new ArrayList<>();
  private final List<Response> responses = new ArrayList<>();

  @BeforeEach
  void sendFirstRequest() {
    for (int index = 0; index < 4; index++) {
      sharingPool.send("early:" + index, Request.newBuilder(), null);
    }
    MockBroker.listen(network, loops.get(0), ADDRESS, calls::add);
    sendRequest(sharingPool);
  }

  @Test
  void loopsShareOneConnection() {
    sendRequest(group.getPool(0));
    sendRequest(sharingPool);
    assertThat(calls)
        .extracting(call -> ((RecordingCall) call).getRequestId())
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void firstAddressesNeedNoOtherLoop() {
    MockBroker.listen(network, loops.get(0), "early:1", calls::add);
    group.getPool(0).send("early:1", Request.newBuilder(), null);
    loops.get(0).runUntilIdle();
    assertThat(calls).hasSize(2);
  }

  @Test
  void responseArrivesOnRequestingLoop() {
    calls.get(0).respond(Response.newBuilder());
    loops.get(0).runUntilIdle();
    assertThat(responses).isEmpty();
    loops.get(1).runUntilIdle();
    assertThat(responses).singleElement().matches(response -> !response.hasFailure());
  }

  @Test
  void sharingLoopSeesFailureAndRecovery() {
    network.resetConnections(ADDRESS);
    runLoops();
    assertThat(responses.get(0).getFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(sharingPool.isUnreachable(ADDRESS)).isTrue();

    loops.get(0).advanceMs(RouterSettings.DEFAULT.connectTimeoutMs() + 1L);
    runLoops();
    assertThat(sharingPool.isUnreachable(ADDRESS)).as("the copy before its refresh").isTrue();
    runLoops();
    assertThat(sharingPool.isUnreachable(ADDRESS)).isFalse();
    sendRequest(sharingPool);
    assertThat(calls).hasSize(2);
  }

  private void sendRequest(ConnectionPool pool) {
    pool.send(ADDRESS, Request.newBuilder(), responses::add);
    runLoops();
  }

  private void runLoops() {
    loops.forEach(ManualEventLoop::runUntilIdle);
  }
}
