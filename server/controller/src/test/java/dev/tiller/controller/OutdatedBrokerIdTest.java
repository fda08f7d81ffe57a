package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.RemoveBroker;
import org.junit.jupiter.api.Test;

/** An empty broker reaches only the caches of its peers, which list an ID that gets removed. */
class OutdatedBrokerIdTest {
  private final FakeCluster cluster = FakeCluster.startCluster(4, 1);
  private final FakeBroker broker = cluster.getBroker(4);

  @Test
  void drainedIdIsNotAdopted() {
    drainBroker();
    startEmptyWithoutController();

    removeBrokerAndRestoreController();

    assertThat(broker.removed).isFalse();
    assertThat(broker.agent.getBrokerId()).isEqualTo(5);
  }

  @Test
  void adoptedIdIsDiscardedForTheNextStart() {
    adoptIdWithoutReplicas();
    removeBrokerAndRestoreController();
    assertThat(broker.removed).isTrue();

    restartBroker();

    assertThat(broker.removed).isFalse();
    assertThat(broker.agent.getBrokerId()).isEqualTo(5);
  }

  @Test
  void adoptedIdStaysWithTheReplicaThatItHasReceived() {
    adoptIdWithoutReplicas();
    broker.addReplica(cluster.shards.get(1));
    removeBrokerAndRestoreController();

    restartBroker();

    assertThat(broker.removed).isTrue();
    assertThat(broker.agent.getBrokerId()).isEqualTo(4);
  }

  private void adoptIdWithoutReplicas() {
    drainBroker();
    broker.killProcess();
    cluster.loop.advanceMs(5000);
    ControllerRequest.Builder cancellation = FakeCluster.createDrainRequest(4);
    cancellation.getDrainBrokerBuilder().setCancel(true);
    cluster.executeRequest(cancellation);
    cluster.loop.advanceMs(2000);
    startEmptyWithoutController();
    assertThat(broker.agent.getBrokerId()).isEqualTo(4);
    cluster.executeRequest(FakeCluster.createDrainRequest(4));
  }

  private void drainBroker() {
    cluster.executeRequest(FakeCluster.createDrainRequest(4));
    cluster.loop.advanceMs(60_000);
  }

  private void startEmptyWithoutController() {
    cluster.interceptor =
        call -> {
          if (call.getRequest().hasController()) {
            call.fail(FailureCode.UNAVAILABLE, "the controller is partitioned");
          }
          return call.getRequest().hasController();
        };
    broker.wipeDisk();
    restartBroker();
  }

  private void removeBrokerAndRestoreController() {
    cluster.executeRequest(
        ControllerRequest.newBuilder().setRemoveBroker(RemoveBroker.newBuilder().setBrokerId(4)));
    cluster.interceptor = call -> false;
    cluster.loop.advanceMs(20_000);
  }

  private void restartBroker() {
    if (broker.running) {
      broker.killProcess();
    }
    broker.removed = false;
    broker.startProcess();
    cluster.loop.advanceMs(10_000);
  }
}
