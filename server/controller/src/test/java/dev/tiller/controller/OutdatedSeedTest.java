package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.metadata.InitialMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.MetadataPage;
import dev.tiller.protocol.wire.AgentResponse;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The address of the first seed leads to a broker of another cluster. */
class OutdatedSeedTest {
  private static final String OTHER_ADDRESS = "other:7400";

  private final FakeCluster cluster = FakeCluster.startCluster(5, 1);
  private final String clusterId = cluster.getBroker(1).agent.getClusterId();
  private final List<String> otherMemberAddresses =
      new ArrayList<>(List.of(OTHER_ADDRESS, "other2:7400", "other3:7400"));

  @BeforeEach
  void startOtherCluster() {
    cluster.network.listen(
        OTHER_ADDRESS,
        List.of(cluster.loop),
        connection -> new MeteredConnection(cluster, connection, this::answerFetch));
  }

  @Test
  void emptiedBrokerJoinsTheClusterThatListsItsAddress() {
    FakeBroker broker = stopAndEmptyBroker(5);

    startWithOutdatedSeed(broker);
    cluster.loop.advanceMs(10_000);

    assertThat(broker.agent.getClusterId()).isEqualTo(clusterId);
    assertThat(broker.agent.getBrokerId()).isEqualTo(5);
  }

  @Test
  void emptiedBrokerWaitsWhileOnlyTheOtherClusterAnswers() {
    FakeBroker broker = stopAndEmptyBroker(5);
    List<FakeBroker> seeds = cluster.brokers.subList(1, 3);
    seeds.forEach(FakeBroker::killProcess);

    startWithOutdatedSeed(broker);
    cluster.loop.advanceMs(500);
    seeds.forEach(FakeBroker::startProcess);
    cluster.loop.advanceMs(10_000);

    assertThat(broker.agent.getClusterId()).isEqualTo(clusterId);
  }

  @Test
  void emptiedBrokerWaitsWhileTwoClustersListItsAddress() {
    FakeBroker broker = stopAndEmptyBroker(5);
    otherMemberAddresses.add(broker.address);

    startWithOutdatedSeed(broker);
    cluster.loop.advanceMs(30_000);
    assertThat(broker.agent.getClusterId()).isEmpty();

    broker.resolvedAddresses.clear();
    cluster.loop.advanceMs(10_000);
    assertThat(broker.agent.getClusterId()).isEqualTo(clusterId);
    assertThat(broker.agent.getBrokerId()).isEqualTo(5);
  }

  @Test
  void emptiedBrokerJoinsAlthoughASeedNeverAnswers() {
    cluster.network.listen(
        "silent:7400",
        List.of(cluster.loop),
        connection -> new MeteredConnection(cluster, connection, call -> {}));
    FakeBroker broker = stopAndEmptyBroker(5);
    broker.seedAddresses = List.of("broker2:7400", "silent:7400");

    broker.startProcess();
    cluster.loop.advanceMs(2000);

    assertThat(broker.agent.getBrokerId()).isEqualTo(5);
  }

  @Test
  @ExpectedToFail(
      value = "An empty disk does not name its cluster",
      withExceptions = AssertionError.class)
  void emptiedBrokerWaitsForItsClusterIfAnotherListsItsAddress() {
    FakeBroker broker = stopAndEmptyBroker(5);
    otherMemberAddresses.add(broker.address);
    cluster.brokers.subList(1, 3).forEach(FakeBroker::killProcess);

    startWithOutdatedSeed(broker);
    cluster.loop.advanceMs(10_000);

    assertThat(broker.agent.getClusterId()).isNotEqualTo("other");
  }

  @Test
  void newBrokerJoinsOnlyOnceAMajorityOfItsSeedsAgrees() {
    FakeBroker broker = new FakeBroker(cluster, "broker6:7400", "zone0");
    broker.seedAddresses = List.of(OTHER_ADDRESS, "broker2:7400", "broker3:7400");
    cluster.getBroker(2).killProcess();

    broker.startProcess();
    cluster.loop.advanceMs(30_000);
    assertThat(broker.agent.getClusterId()).isEmpty();

    cluster.getBroker(2).startProcess();
    cluster.loop.advanceMs(30_000);
    assertThat(broker.agent.getClusterId()).isEqualTo(clusterId);
    assertThat(broker.agent.getBrokerId()).isEqualTo(6);
    assertThat(checkSafeToStop(broker)).isEmpty();
  }

  /** An attempt closes the connections of the seeds that have answered, and the next needs them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 750, 1000, 1250, 1500, 1750, 2000, 3000, 4000, 5000})
  void newBrokerJoinsWheneverTheSeedThatCompletesAMajorityReturns(int downtimeMs) {
    FakeBroker broker = new FakeBroker(cluster, "broker6:7400", "zone0");
    broker.seedAddresses = List.of("broker2:7400", "broker3:7400", "dead:7400");
    cluster.getBroker(2).killProcess();
    broker.startProcess();
    cluster.loop.advanceMs(downtimeMs);

    cluster.getBroker(2).startProcess();
    cluster.loop.advanceMs(10_000);

    assertThat(broker.agent.getBrokerId()).isEqualTo(6);
  }

  @Test
  void newBrokerWithAClusterIdNeedsOnlyOneSeed() {
    FakeBroker broker = new FakeBroker(cluster, "broker6:7400", "zone0");
    broker.configuredClusterId = clusterId;
    broker.seedAddresses = List.of(OTHER_ADDRESS, "broker2:7400", "broker3:7400");
    cluster.getBroker(2).killProcess();

    broker.startProcess();
    cluster.loop.advanceMs(30_000);

    assertThat(broker.agent.getBrokerId()).isEqualTo(6);
  }

  @Test
  void clusterIdOverridesAClusterThatListsTheAddress() {
    FakeBroker broker = stopAndEmptyBroker(5);
    otherMemberAddresses.add(broker.address);
    broker.configuredClusterId = clusterId;
    broker.seedAddresses = FakeCluster.SEED_ADDRESSES.subList(0, 1);

    startWithOutdatedSeed(broker);
    cluster.loop.advanceMs(30_000);
    assertThat(broker.agent.getClusterId()).isEmpty();

    broker.resolvedAddresses.clear();
    cluster.loop.advanceMs(30_000);
    assertThat(broker.agent.getBrokerId()).isEqualTo(5);
  }

  @Test
  void brokerWithAClusterIdTakesPartInNoInit() {
    FakeBroker broker = new FakeBroker(cluster, "broker6:7400", "zone0");
    broker.configuredClusterId = "0123456789abcdef";
    broker.startProcess();

    assertThat(cluster.initialize(List.of(broker), 1).getFailure().getDetail())
        .contains("cluster-id is 0123456789abcdef");
    assertThat(broker.agent.getClusterId()).isEmpty();
  }

  @Test
  void stopProbeFailsWhileASeedOfAnotherClusterListsTheAddress() {
    FakeBroker broker = cluster.getBroker(5);
    broker.seedAddresses = List.of(OTHER_ADDRESS, "absent:7400");
    restartBroker(broker);
    assertThat(checkSafeToStop(broker)).isEmpty();

    otherMemberAddresses.add(broker.address);
    assertThat(checkSafeToStop(broker).orElseThrow())
        .contains("lists it in cluster other", "cluster-id");

    broker.configuredClusterId = clusterId;
    restartBroker(broker);
    assertThat(checkSafeToStop(broker)).isEmpty();
  }

  private void restartBroker(FakeBroker broker) {
    broker.killProcess();
    broker.startProcess();
    cluster.loop.advanceMs(10_000);
  }

  private Optional<String> checkSafeToStop(FakeBroker broker) {
    CompletableFuture<Optional<String>> result = broker.agent.getProbes().checkSafeToStop();
    cluster.loop.advanceMs(2L * cluster.settings.brokerTimeoutMs());
    assertThat(result).isDone();
    return result.join();
  }

  private AgentResponse.Builder describeOtherCluster() {
    List<BrokerRecord> brokers = new ArrayList<>();
    for (String address : otherMemberAddresses) {
      brokers.add(
          BrokerRecord.newBuilder().setBrokerId(brokers.size() + 1).setAddress(address).build());
    }
    MetadataPage page =
        InitialMetadata.createMetadata(
                ClusterRecord.newBuilder().setClusterId("other").setReplicaCount(3).build(),
                brokers,
                1)
            .createPage(0, cluster.settings.metadataPageSize());
    return AgentResponse.newBuilder()
        .setInternal(InternalResponse.newBuilder().setMetadataPage(page).build().toByteString());
  }

  private void answerFetch(Call call) {
    if (RequestChecks.parseInternalRequest(
            call.getPrincipal(), call.getRequest().getAgent().getInternal())
        .hasFetchMetadata()) {
      call.respond(Response.newBuilder().setAgent(describeOtherCluster()));
    } else {
      call.fail(FailureCode.UNAVAILABLE, "the fake broker serves only metadata");
    }
  }

  private FakeBroker stopAndEmptyBroker(int brokerId) {
    FakeBroker broker = cluster.getBroker(brokerId);
    broker.killProcess();
    broker.wipeDisk();
    return broker;
  }

  private static void startWithOutdatedSeed(FakeBroker broker) {
    broker.resolvedAddresses.put(FakeCluster.SEED_ADDRESSES.get(0), OTHER_ADDRESS);
    broker.startProcess();
  }
}
