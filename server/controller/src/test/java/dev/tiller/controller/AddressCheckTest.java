package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.protocol.wire.FailureCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker's own resolver does not decide whether it is a duplicate. */
class AddressCheckTest {
  private final FakeCluster cluster = FakeCluster.startCluster(4, 1);

  @Test
  void emptiedBrokerStartsWhileItsHostNameResolvesToAnotherBroker() {
    FakeBroker broker = cluster.getBroker(4);
    broker.killProcess();
    broker.wipeDisk();
    broker.resolvedAddresses.put(broker.address, cluster.getBroker(2).address);

    broker.startProcess();
    cluster.loop.advanceMs(5000);

    assertThat(broker.agent.getBrokerId()).isEqualTo(4);
  }

  @Test
  void duplicateDoesNotKeepAStoppedBrokerUp() {
    FakeBroker original = cluster.getBroker(4);
    original.killProcess();
    FakeBroker duplicate = new FakeBroker(cluster, original.address, original.zone);
    duplicate.resolvedAddresses.put(original.address, "clone:7400");

    duplicate.startProcess("clone:7400");
    cluster.loop.advanceMs(60_000);

    assertThat(cluster.getStatus().getBrokers(3).getUp()).as("broker 4 is up").isFalse();
    assertThat(cluster.getStatus().getBrokers(3).getFault()).contains("advertised address");

    duplicate.openListener(original.address);
    cluster.loop.advanceMs(5000);
    assertThat(cluster.getStatus().getBrokers(3).getUp()).as("up once it is reached").isTrue();
  }

  @Test
  void replicasOfABrokerThatNotEvenReachesItselfAreReplaced() {
    cluster.getBroker(4).killProcess();
    // The fake replication uses no network.
    cluster.shards.values().forEach(shard -> shard.holderIds.remove(4));

    cluster.getBroker(4).startProcess("other:7400");
    cluster.loop.advanceMs(90_000);

    assertThat(cluster.shards.values()).noneMatch(shard -> shard.voterIds.contains(4));
  }

  @Test
  void brokerThatOnlyItsPeersReachStaysUp() {
    FakeBroker broker = cluster.getBroker(4);
    broker.killProcess();
    broker.resolvedAddresses.put(broker.address, "other:7400");

    broker.startProcess();
    cluster.loop.advanceMs(60_000);

    assertThat(cluster.getStatus().getBrokers(3).getUp()).isTrue();
    assertThat(cluster.getStatus().getBrokers(3).getFault()).isEmpty();
  }

  @Test
  void refusalsOfPeersThatNoLongerAnswerDoNotKeepABrokerDown() {
    FakeBroker broker = cluster.getBroker(4);
    cluster.brokers.stream()
        .filter(peer -> peer != broker)
        .forEach(peer -> peer.resolvedAddresses.put(broker.address, "other:7400"));
    broker.killProcess();
    broker.startProcess();
    cluster.loop.advanceMs(20_000);
    assertThat(cluster.getStatus().getBrokers(3).getUp()).isFalse();

    cluster.interceptor =
        call -> {
          boolean isAddressCheck =
              BootstrapTest.parseInternalRequest(call).getGetIncarnation().getForward();
          if (isAddressCheck) {
            call.fail(FailureCode.UNAVAILABLE, "the peer is unreachable");
          }
          return isAddressCheck;
        };
    cluster.loop.advanceMs(10_000);

    assertThat(cluster.getStatus().getBrokers(3).getUp()).as("up without a peer").isTrue();
  }

  @Test
  void stoppedPeerIsNoEvidenceOfAnUnreachableAddress() {
    cluster.getBroker(3).killProcess();
    FakeBroker broker = cluster.getBroker(4);

    // Each process asks a random peer first.
    for (int startCount = 0; startCount < 10; startCount++) {
      broker.killProcess();
      broker.startProcess();
      for (int elapsedMs = 0; elapsedMs < 3000; elapsedMs += 100) {
        cluster.loop.advanceMs(100);
        assertThat(cluster.getStatus().getBrokers(3).getFault()).isEmpty();
      }
    }
  }

  /** Broker 1 leads the controller. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void duplicateThatResolvesItsHostNameToItselfHalts(int brokerId) {
    FakeBroker original = cluster.getBroker(brokerId);
    FakeBroker duplicate = new FakeBroker(cluster, original.address, original.zone);
    duplicate.resolvedAddresses.put(original.address, "clone:7400");
    // Without network delay, the heartbeats of both would supersede each other at one instant.
    cluster.interceptor = call -> call.getRequest().hasController();

    duplicate.startProcess("clone:7400");

    assertThatThrownBy(() -> cluster.loop.advanceMs(5000))
        .hasMessageContaining("another broker process answers");
  }
}
