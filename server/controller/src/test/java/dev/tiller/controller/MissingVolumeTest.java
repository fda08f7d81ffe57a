package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.BrokerDescription;
import dev.tiller.protocol.wire.DescribeBroker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 2 starts empty and copies only the controller. */
class MissingVolumeTest {
  private final FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);

  @BeforeEach
  void restartWithoutVolume() {
    cluster.addBrokers(5);
    cluster.initialize(cluster.brokers, 3);
    cluster.loop.advanceMs(2000);
    FakeBroker broker = cluster.getBroker(2);
    broker.killProcess();
    broker.wipeDisk();
    broker.startProcess();
    cluster.loop.advanceMs(5000);
    broker.addReplica(cluster.shards.get(0));
  }

  /** {@code broker mark-verified} fails for the shards that have a wait reason. */
  @Test
  void brokerDescriptionHasAWaitReasonForEachMissingReplica() {
    BrokerDescription description =
        cluster
            .callAgent(
                cluster.getBroker(2),
                AgentRequest.newBuilder().setDescribeBroker(DescribeBroker.getDefaultInstance()))
            .getAgent()
            .getBrokerDescription();

    assertThat(description.getReplicasList())
        .filteredOn(
            replica -> replica.getRoute().getLeaderId() == 0 && !replica.getWaitReason().isEmpty())
        .extracting(replica -> replica.getRoute().getShardId())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            cluster.shards.values().stream()
                .filter(shard -> shard.shardId != 0 && shard.voterIds.contains(2))
                .map(shard -> shard.shardId)
                .toList());
  }
}
