package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.ControllerRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shards have one replica. Each test starts when broker 2 has died during its drain to broker 1.
 */
class LeaderlessMoveTest {
  private final FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);

  @BeforeEach
  void killSourceDuringDrain() {
    cluster.addBrokers(3);
    assertThat(cluster.initialize(cluster.brokers, 1).getFailure().getDetail()).isEmpty();
    cluster.executeRequest(
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setBalancingEnabled(false)));
    cluster.loop.advanceMs(6000);
    cluster.movesPaused = true;
    cluster.getBroker(2).replicas.keySet().stream()
        .filter(shardId -> shardId != 0)
        .toList()
        .forEach(
            shardId ->
                cluster.executeRequest(ClusterOperationsTest.createMoveRequest(shardId, 2, 1)));
    cluster.executeRequest(FakeCluster.createDrainRequest(2));
    cluster.loop.advanceMs(2000);
    cluster.getBroker(2).killProcess();
    cluster.loop.advanceMs(10_000);
    cluster.movesPaused = false;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetReceivesTheReplicasOfAnotherDrain(boolean isSourceRestartedEmpty) {
    if (isSourceRestartedEmpty) {
      cluster.getBroker(2).wipeDisk();
      cluster.getBroker(2).startProcess();
    }

    cluster.executeRequest(FakeCluster.createDrainRequest(3));
    cluster.loop.advanceMs(120_000);

    assertThat(cluster.getStatus().getBrokers(2).getReplicaCount()).isZero();
  }

  @Test
  void movesCompleteWhenTheSourceReturns() {
    cluster.getBroker(2).startProcess();
    cluster.loop.advanceMs(120_000);

    assertThat(cluster.getStatus().getBrokers(1).getReplicaCount()).isZero();
  }
}
