package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.MockBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router leaves a broker that cannot serve a shard, although that broker never says so. */
class TargetChangeTest {
  private static final int TIMEOUT_MS = 3000;
  private static final long ROUTE_KEY = 1;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final ConnectionPool pool =
      new ConnectionPool(
          loop, network, () -> ProtocolVersion.createHello("").build(), RouterSettings.DEFAULT);
  private final ShardRouter router = new ShardRouter(pool, List.of("broker:1"));

  @BeforeEach
  void startSecondBroker() {
    Routing.Builder routing = Routing.newBuilder();
    routing.addBrokersBuilder().setBrokerId(1).setAddress("broker:1");
    routing.addBrokersBuilder().setBrokerId(2).setAddress("broker:2");
    routing
        .addShardsBuilder()
        .setShardId(1)
        .setEndKey(2)
        .addAllReplicaIds(List.of(1, 2))
        .setLeaderId(1);
    router.applyRouting(routing.build());
    MockBroker.listen(network, loop, "broker:2", call -> call.respond(Response.newBuilder()));
  }

  @Test
  void leavesALeaderThatRefusesTheConnectionAsOverloaded() {
    network.listen(
        "broker:1",
        List.of(loop),
        connection ->
            new AcceptedConnection(
                connection,
                ScriptedReceiver.createResources(),
                (caller, hello) -> caller.onOverload("no slot")));

    assertThat(callShard().hasFailure()).isFalse();
  }

  @Test
  void leavesALeaderThatAnswersOnlyPingsAfterOneTimeout() {
    startStalledBroker();

    assertThat(callShard().getFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(callShard().hasFailure()).isFalse();
  }

  @Test
  void asksAnotherBrokerAfterALookupHasTimedOut() {
    startStalledBroker();
    List<Boolean> failed = new ArrayList<>();

    for (int count = 0; count < 3; count++) {
      router.callAnyBroker(
          Request.newBuilder(),
          TIMEOUT_MS,
          (response, unknown) -> failed.add(response.hasFailure()));
      loop.advanceMs(2L * TIMEOUT_MS);
    }

    assertThat(failed).startsWith(true).endsWith(false);
  }

  @Test
  void relaysThroughAFollowerToWhichItHadNoConnection() {
    pool.send("broker:1", Request.newBuilder(), null);
    loop.runUntilIdle();
    assertThat(pool.isUnreachable("broker:1")).isTrue();

    for (int count = 0; count < 2; count++) {
      pool.requestRelay(1, "broker:1", "broker:2");
      loop.runUntilIdle();
    }

    assertThat(pool.isUnreachable("broker:1")).isFalse();
  }

  @Test
  void keepsARelayWhileTheDirectLinkLosesDataAfterEachHandshake() {
    MockBroker.listen(network, loop, "broker:1", call -> {});
    List<Boolean> failed = new ArrayList<>();

    for (int count = 0; count < 600; count++) {
      pool.send("broker:1", Request.newBuilder(), response -> failed.add(response.hasFailure()));
      loop.advanceMs(100);
      pool.requestRelay(1, "broker:1", "broker:2");
    }

    assertThat(failed).filteredOn(Boolean.FALSE::equals).hasSizeGreaterThan(500);
  }

  private void startStalledBroker() {
    MockBroker.listen(
        network,
        loop,
        "broker:1",
        call -> {
          if (call.getRequest().hasPing()) {
            call.respond(Response.newBuilder());
          }
        });
  }

  private Response callShard() {
    CompletableFuture<Response> outcome = new CompletableFuture<>();
    router.callKey(
        ROUTE_KEY,
        Request.newBuilder(),
        TIMEOUT_MS,
        (response, unknown) -> outcome.complete(response));
    loop.advanceMs(2L * TIMEOUT_MS);
    return outcome.getNow(null);
  }
}
