package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.ControllerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controller shrinks from five voters to three. Only broker 3 is alone in its zone. */
class ControllerShrinkageTest {
  private final FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 3);

  @Test
  void retainsOneEmptiedVoterForItsZone() {
    assertThat(shrinkAfterEmptyingDisks(3))
        .extracting(id -> cluster.getBroker(id).zone)
        .containsExactlyInAnyOrder("zone0", "zone1", "zone2");
  }

  @Test
  void retainsNoSecondEmptiedVoterForItsZone() {
    assertThat(shrinkAfterEmptyingDisks(2, 3, 5)).hasSize(3).contains(1, 4);
  }

  private List<Integer> shrinkAfterEmptyingDisks(int... brokerIds) {
    cluster.addBrokers(5);
    cluster.initialize(cluster.brokers, 3);
    cluster.loop.advanceMs(2000);
    for (int brokerId : brokerIds) {
      FakeBroker broker = cluster.getBroker(brokerId);
      broker.killProcess();
      FakeShard waitingShard = broker.replicas.lastEntry().getValue();
      broker.wipeDisk();
      // The shard loses a second disk, so that it waits for this broker's data.
      waitingShard.holderIds.clear();
      cluster.electLeader(waitingShard);
      broker.startProcess();
      cluster.loop.advanceMs(5000);
      broker.addReplica(cluster.shards.get(0));
    }
    cluster.executeRequest(
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setControllerReplicaCount(3)));
    cluster.loop.advanceMs(20_000);
    return cluster.shards.get(0).voterIds;
  }
}
