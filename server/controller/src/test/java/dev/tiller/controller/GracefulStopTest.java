package dev.tiller.controller;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ShardReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GracefulStopTest {
  /** The stop hook of the Helm chart matches this text. */
  private static final String UNREPLICATED = "the cluster has one replica per shard";

  private final FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);

  @Test
  void handoverAvoidsAVoterThatReachesOnlyTheStoppingBroker() {
    cluster.addBrokers(5);
    for (FakeBroker peer : cluster.brokers.subList(2, 5)) {
      cluster.brokers.get(1).resolvedAddresses.put(peer.address, "other:7400");
    }
    formCluster(5);
    FakeBroker stopping = cluster.getBroker(1);
    List<FakeShard> ledShards =
        cluster.shards.values().stream().filter(shard -> shard.leaderId == 1).toList();
    assertThat(checkSafeToStop(stopping)).isEmpty();

    CompletableFuture<Void> handover = stopping.agent.handOverLeadership();
    cluster.loop.advanceMs(cluster.settings.brokerTimeoutMs());

    assertThat(handover).isDone();
    assertThat(ledShards).extracting(shard -> shard.leaderId).isNotEmpty().doesNotContain(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void brokersThatStopTogetherDoNotKeepExchangingALeadership(int stoppingCount) {
    cluster.addBrokers(3);
    formCluster(3);
    Map<FakeShard, Long> initialTerms =
        cluster.shards.values().stream().collect(toMap(shard -> shard, shard -> shard.term));

    List<CompletableFuture<Void>> handovers =
        cluster.brokers.subList(0, stoppingCount).stream()
            .map(broker -> broker.agent.handOverLeadership())
            .toList();
    cluster.loop.advanceMs(2 * cluster.settings.brokerTimeoutMs());

    assertThat(handovers).allMatch(CompletableFuture::isDone);
    initialTerms.forEach(
        (shard, term) -> assertThat(shard.term - term).isLessThanOrEqualTo(2L * stoppingCount));
  }

  @Test
  void singleReplicaIsTheReasonOnlyIfNoOtherFaultRemains() {
    cluster.addBrokers(1);
    formCluster(1);
    FakeBroker broker = cluster.getBroker(1);
    assertThat(checkSafeToStop(broker).orElseThrow()).contains(UNREPLICATED);

    broker.unverifiedShardIds.add(0);

    assertThat(checkSafeToStop(broker).orElseThrow()).contains("not yet copied and verified");
  }

  @Test
  void damagedReplicaThatDoesNotLagFailsTheProbeOfItsPeersAndIsReported() {
    cluster.addBrokers(3);
    formCluster(3);

    cluster.getBroker(2).damagedShardIds.add(1);
    cluster.loop.advanceMs(5000);

    for (int peerId : List.of(1, 3)) {
      assertThat(checkSafeToStop(cluster.getBroker(peerId)))
          .contains("shard 1 would have no quorum: broker 2 has damaged rows");
    }
    assertThat(checkSafeToStop(cluster.getBroker(2))).isEmpty();
    ShardReport shard = cluster.getStatus().getShards(1);
    assertThat(shard.getHealth()).isEqualTo(ShardReport.Health.UNDER_REPLICATED);
    assertThat(shard.getReason()).isEqualTo("broker 2 has damaged rows");
  }

  private void formCluster(int replicaCount) {
    assertThat(cluster.initialize(cluster.brokers, replicaCount).hasFailure()).isFalse();
    cluster.loop.advanceMs(1000);
  }

  private Optional<String> checkSafeToStop(FakeBroker broker) {
    CompletableFuture<Optional<String>> result = broker.agent.getProbes().checkSafeToStop();
    cluster.loop.advanceMs(cluster.settings.brokerTimeoutMs());
    assertThat(result).isDone();
    return result.join();
  }
}
