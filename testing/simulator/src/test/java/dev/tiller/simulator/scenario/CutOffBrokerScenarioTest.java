package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.client.Message;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CutOffBrokerScenarioTest {
  private static final List<String> SEEDS = List.of("broker3:1");

  private final SimulatedCluster cluster =
      Stream.iterate(1L, seed -> seed + 1)
          .map(CutOffBrokerScenarioTest::startSecuredCluster)
          .filter(candidate -> candidate.listBrokers().size() == 3)
          .findFirst()
          .orElseThrow();
  private final AdminClient admin = cluster.getAdmin();
  private TillerClient valid;
  private TillerClient revoked;

  @BeforeEach
  void revokeTokenDuringPartition() {
    List<TokenGrant> grants = List.of(new TokenGrant("", true, true, true));
    cluster.awaitResult(admin.createQueue("orders", QueueOptions.DEFAULT));
    String validSecret = cluster.awaitResult(admin.createToken("valid", grants));
    String revokedSecret = cluster.awaitResult(admin.createToken("revoked", grants));
    cluster.getScheduler().runForMs(2000);
    for (String peerHost : List.of("broker1", "broker2")) {
      cluster.getNetwork().blockPath(peerHost, "broker3", 3_600_000);
      cluster.getNetwork().blockPath("broker3", peerHost, 3_600_000);
    }
    cluster.getScheduler().runForMs(5000);
    cluster.awaitResult(admin.revokeToken("revoked"));
    cluster.getScheduler().runForMs(60_000);

    valid = cluster.createTokenClient(cluster.createClientThread("valid"), validSecret, SEEDS);
    revoked =
        cluster.createTokenClient(cluster.createClientThread("revoked"), revokedSecret, SEEDS);
  }

  @Test
  @ExpectedToFail(
      value = "Lookups must work without the controller",
      withExceptions = AssertionError.class)
  void cutOffBrokerResolvesNoQueueForARevokedToken() {
    assertThatThrownBy(() -> cluster.awaitResult(revoked.resolveQueue("orders")))
        .hasCauseInstanceOf(TillerException.class);
  }

  @Test
  void cutOffBrokerLetsAValidTokenSendAndARevokedOneNeitherSendNorRead() {
    Message message = Message.of("orders", "key", new byte[0]);

    cluster.awaitResult(valid.openProducer().send(message));
    for (CompletableFuture<?> request :
        List.of(
            revoked.openProducer().send(message),
            revoked.getLowLevelClient().readState("orders", "key"),
            revoked.getAdminClient().getQueue("orders"),
            revoked.getAdminClient().getClusterStatus(true),
            revoked.getAdminClient().describeBroker(SEEDS.get(0)),
            revoked.getAdminClient().getBrokerMetrics(SEEDS.get(0)))) {
      assertThatThrownBy(() -> cluster.awaitResult(request))
          .hasCauseInstanceOf(TillerException.class);
    }
    assertThat(cluster.awaitResult(admin.getMessageAdmin().getQueueStats("orders")).ready())
        .isEqualTo(1);
  }

  private static SimulatedCluster startSecuredCluster(long seed) {
    return new SimulatedCluster(
        new Scheduler(seed, null),
        new SimpleMeterRegistry(),
        Map.of(),
        new ClusterCredential("secret"));
  }
}
