package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class CutOffBrokerScenarioTest {
  @Test
  @ExpectedToFail(
      value = "Routing must work without the controller, so it is answered from a stale cache",
      withExceptions = AssertionFailedError.class)
  void revokedTokenGetsNoRoutingFromABrokerThatIsCutOff() {
    SimulatedCluster cluster =
        Stream.iterate(1L, seed -> seed + 1)
            .map(CutOffBrokerScenarioTest::startSecuredCluster)
            .filter(candidate -> candidate.listBrokers().size() == 3)
            .findFirst()
            .orElseThrow();
    AdminClient admin = cluster.getAdmin();
    List<TokenGrant> grants = List.of(new TokenGrant("", true, false, false));
    String secret = cluster.awaitResult(admin.createToken("revoked", grants));
    cluster.getScheduler().runForMs(2000);
    for (String peerHost : List.of("broker1", "broker2")) {
      cluster.getNetwork().blockPath(peerHost, "broker3", 3_600_000);
      cluster.getNetwork().blockPath("broker3", peerHost, 3_600_000);
    }
    cluster.getScheduler().runForMs(5000);
    cluster.awaitResult(admin.revokeToken("revoked"));
    cluster.getScheduler().runForMs(60_000);

    CompletableFuture<Map<Integer, String>> addresses =
        cluster
            .createTokenClient(cluster.createClientThread("holder"), secret, List.of("broker3:1"))
            .getAdminClient()
            .getBrokerAddresses();

    assertThat(cluster.awaitResult(addresses.exceptionally(failure -> Map.of())))
        .isEqualTo(Map.of());
  }

  private static SimulatedCluster startSecuredCluster(long seed) {
    return new SimulatedCluster(
        new Scheduler(seed, null),
        new SimpleMeterRegistry(),
        Map.of(),
        new ClusterCredential("secret"));
  }
}
