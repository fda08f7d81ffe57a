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
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The address of the first seed leads to a broker of another cluster. */
class OutdatedSeedTest {
  private static final String OTHER_ADDRESS = "other:7400";

  private final FakeCluster cluster = FakeCluster.startCluster(5, 1);
  private final String clusterId = cluster.getBroker(1).agent.getClusterId();

  @BeforeEach
  void startOtherCluster() {
    MetadataPage page =
        InitialMetadata.createMetadata(
                ClusterRecord.newBuilder().setClusterId("other").setReplicaCount(1).build(),
                List.of(BrokerRecord.newBuilder().setBrokerId(1).setAddress(OTHER_ADDRESS).build()),
                1)
            .createPage(0, cluster.settings.metadataPageSize());
    AgentResponse.Builder response =
        AgentResponse.newBuilder()
            .setInternal(
                InternalResponse.newBuilder().setMetadataPage(page).build().toByteString());
    cluster.network.listen(
        OTHER_ADDRESS,
        List.of(cluster.loop),
        connection ->
            new MeteredConnection(cluster, connection, call -> answerFetch(call, response)));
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
  @ExpectedToFail(
      value = "An empty broker has no cluster ID, and must be able to join while seeds are down",
      withExceptions = AssertionFailedError.class)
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
  void newBrokerJoinsOnlyOnceItsSeedsAgree() {
    FakeBroker broker = new FakeBroker(cluster, "broker6:7400", "zone0");

    startWithOutdatedSeed(broker);
    cluster.loop.advanceMs(30_000);
    assertThat(broker.agent.getClusterId()).isEmpty();

    broker.resolvedAddresses.clear();
    cluster.network.resetConnections(OTHER_ADDRESS);
    cluster.loop.advanceMs(30_000);
    assertThat(broker.agent.getBrokerId()).isEqualTo(6);
  }

  private static void answerFetch(Call call, AgentResponse.Builder response) {
    if (RequestChecks.parseInternalRequest(
            call.getPrincipal(), call.getRequest().getAgent().getInternal())
        .hasFetchMetadata()) {
      call.respond(Response.newBuilder().setAgent(response));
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
