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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The host name of broker 1 resolves to broker 2. */
class BrokerIdentityTest {
  private static final String EXPECTED_ADDRESS = "broker-1:7400";
  private static final String OTHER_ADDRESS = "broker-2:7400";

  private final ManualEventLoop loop = new ManualEventLoop();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final ConnectionPool pool =
      new ConnectionPool(
          loop, network, () -> ProtocolVersion.createHello("").build(), RouterSettings.DEFAULT);
  private final ShardRouter router = new ShardRouter(pool, List.of(EXPECTED_ADDRESS));
  private final List<String> recipients = new ArrayList<>();

  @Test
  void refusesRequestsUntilTheAddressReachesItsBroker() {
    startBroker(OTHER_ADDRESS);
    learnRouting();

    Response refusal = sendRequest();
    assertThat(refusal.getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(refusal.getFailure().getDetail()).contains("advertises " + OTHER_ADDRESS);

    startBroker(EXPECTED_ADDRESS);
    loop.advanceMs(2L * RouterSettings.DEFAULT.connectTimeoutMs());
    assertThat(sendRequest().hasFailure()).isFalse();
    assertThat(recipients).containsExactly(EXPECTED_ADDRESS);
  }

  @Test
  void usesASeedAsAnAliasUntilABrokerTurnsOutToAdvertiseIt() {
    startBroker(OTHER_ADDRESS);
    assertThat(sendRequest().hasFailure()).isFalse();

    learnRouting();

    assertThat(sendRequest().getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(recipients).containsExactly(OTHER_ADDRESS);
  }

  private void learnRouting() {
    Routing.Builder routing = Routing.newBuilder();
    routing.addBrokersBuilder().setBrokerId(1).setAddress(EXPECTED_ADDRESS);
    routing.addBrokersBuilder().setBrokerId(2).setAddress(OTHER_ADDRESS);
    router.applyRouting(routing.build());
  }

  private Response sendRequest() {
    CompletableFuture<Response> response = new CompletableFuture<>();
    pool.send(EXPECTED_ADDRESS, Request.newBuilder(), response::complete);
    loop.runUntilIdle();
    return response.getNow(null);
  }

  private void startBroker(String advertisedAddress) {
    network.listen(
        EXPECTED_ADDRESS,
        List.of(loop),
        connection ->
            ScriptedReceiver.acceptConnection(
                connection,
                advertisedAddress,
                call -> {
                  recipients.add(advertisedAddress);
                  call.respond(Response.newBuilder());
                }));
  }
}
