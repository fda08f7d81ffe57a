package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.BrokerDescription;
import dev.tiller.protocol.wire.DescribeBroker;
import dev.tiller.protocol.wire.ShardReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With one replica per shard, broker 2 starts empty and copies only the controller. */
class MissingVolumeTest {
  private final FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);

  @BeforeEach
  void restartWithoutVolume() {
    cluster.addBrokers(5);
    cluster.initialize(cluster.brokers, 1);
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
            listWaitingShards().stream().map(shard -> shard.getRoute().getShardId()).toList());
  }

  @Test
  void statusDoesNotExpectASnapshotOfAnOnlyReplica() {
    assertThat(listWaitingShards())
        .extracting(ShardReport::getReason)
        .containsOnly("no leader: broker 2 lacks the shard's only replica");
  }

  private List<ShardReport> listWaitingShards() {
    return cluster.getStatus().getShardsList().stream()
        .filter(shard -> shard.getHealth() == ShardReport.Health.WAITING)
        .toList();
  }
}
