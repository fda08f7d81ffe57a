package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.wire.BrokerReport;
import dev.tiller.protocol.wire.ClusterReport;
import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.GetClusterStatus;
import dev.tiller.protocol.wire.ShardReport;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The status names each broker that is up but has a fault. */
class BrokerFaultTest {
  private final FakeCluster cluster = FakeCluster.startCluster(4, 1);
  private final FakeBroker broker = cluster.getBroker(4);

  @Test
  void namesAnAdvertisedAddressThatDoesNotAnswerUntilItDoes() {
    broker.killProcess();
    broker.startProcess("other:7400");
    assertThat(listFaultsAfterMs(1000))
        .containsExactly("4: it cannot be reached at its advertised address");

    broker.openListener(broker.address);
    assertThat(listFaultsAfterMs(5000)).isEmpty();
  }

  @Test
  void namesADrainWhoseShardsFitNowhereUntilSpaceIsFreed() {
    cluster.brokers.forEach(
        member -> {
          member.freeDiskBytes = 300 << 20;
          member.replicas.values().forEach(shard -> shard.storedBytes = 200 << 20);
        });
    cluster.loop.advanceMs(2000);

    cluster.executeRequest(FakeCluster.createDrainRequest(3));

    assertThat(listFaultsAfterMs(10_000))
        .singleElement()
        .asString()
        .startsWith("3: its drain waits because no other broker can receive shard");
    cluster.brokers.forEach(member -> member.freeDiskBytes = 1L << 40);
    assertThat(listFaultsAfterMs(30_000)).isEmpty();
    assertThat(cluster.getStatus().getBrokers(2).getReplicaCount()).isZero();
  }

  @Test
  void duplicateHaltsOnceTheBrokerAtItsAddressAnswers() {
    broker.killProcess();
    new FakeBroker(cluster, broker.address, broker.zone).startProcess("other:7400");
    cluster.loop.advanceMs(5000);
    // Without network delay, the heartbeats of both would supersede each other at one instant.
    cluster.interceptor = call -> call.getRequest().hasController();

    broker.startProcess();

    assertThatThrownBy(() -> cluster.loop.advanceMs(5000))
        .hasMessageContaining("another broker process answers");
  }

  @Test
  void listsOnlyTheStoppedBrokerAsDownDirectlyAfterAnElection() {
    cluster.getBroker(1).killProcess();

    assertThat(cluster.getStatus().getBrokersList())
        .extracting(BrokerReport::getUp)
        .containsExactly(false, true, true, true);
  }

  @Test
  void answersWithin3SecondsOfAnElectionDespiteALongBrokerTimeout() {
    ControlSettings settings =
        new ControlSettings(
            1500,
            9000,
            5000,
            4096,
            10_000,
            1000,
            128L << 20,
            FeatureLevel.MAX,
            ControlSettings.DEFAULT.planner());
    FakeCluster slowCluster = FakeCluster.startCluster(settings, 3, 1);
    slowCluster.loop.advanceMs(10_000);
    slowCluster.getBroker(1).killProcess();
    long startMs = slowCluster.loop.getMonotonicMs();

    ClusterReport report = slowCluster.getStatus();

    assertThat(slowCluster.loop.getMonotonicMs() - startMs).isLessThanOrEqualTo(3000);
    assertThat(report.getBrokersList())
        .extracting(BrokerReport::getUp)
        .containsExactly(false, true, true);
  }

  @Test
  void answersBetweenElections2SecondsApartWhileABrokerIsStopped() {
    verifyAnswerBetweenElections(2000);
  }

  @Test
  void answersBetweenElections1SecondApartWhileABrokerIsStopped() {
    verifyAnswerBetweenElections(1000);
  }

  private void verifyAnswerBetweenElections(int electionIntervalMs) {
    broker.killProcess();
    boolean answered = false;

    for (int electionIndex = 0; electionIndex < 4; electionIndex++) {
      cluster.setLeader(cluster.shards.get(0), 2 + electionIndex % 2);
      var call =
          cluster.startControllerCall(
              ControllerRequest.newBuilder()
                  .setGetClusterStatus(GetClusterStatus.getDefaultInstance()),
              TestPrincipal.ADMIN);
      cluster.loop.advanceMs(electionIntervalMs);
      answered |= call.isEnded() && call.getFinalResponse().getController().hasClusterReport();
    }

    assertThat(answered).isTrue();
  }

  @Test
  void waitsLongerForTheHeartbeatOfABrokerThatAnswersItsLeaders() {
    List<Call> delayedCalls = new ArrayList<>();
    cluster.interceptor = call -> getHeartbeatSenderId(call) == 3 && delayedCalls.add(call);
    cluster.setLeader(cluster.shards.get(0), 2);
    cluster.loop.schedule(
        2500,
        () -> {
          cluster.interceptor = call -> false;
          delayedCalls.forEach(cluster.getBroker(2)::onCall);
        });

    assertThat(cluster.getStatus().getBrokersList()).allMatch(BrokerReport::getUp);
  }

  @Test
  void listsTheControllerAsHealthyThroughoutAHandover() {
    // The brokers sample heartbeats without a leader, and retry them at the new one.
    for (int handoverIndex = 1; handoverIndex <= 30; handoverIndex++) {
      cluster.setLeader(cluster.shards.get(0), 0);
      cluster.loop.advanceMs(10 * handoverIndex);
      cluster.setLeader(cluster.shards.get(0), 1 + handoverIndex % 3);

      verifyControllerStaysHealthy();
    }
  }

  @Test
  void waitsForTheFirstResponsesOfANewControllersFollowers() {
    FakeShard controller = cluster.shards.get(0);
    controller.holderIds.remove(3);
    cluster.setLeader(controller, 2);
    cluster.loop.advanceMs(300);
    controller.holderIds.add(3);

    verifyControllerStaysHealthy();
  }

  @Test
  void namesABlockedLogOutput() {
    broker.agent.monitorLogOutput(() -> 7000);

    assertThat(listFaultsAfterMs(1000))
        .containsExactly("4: its log output has been blocked for 7 s");
  }

  @Test
  void namesAStalledDiskAndASlowBroker() {
    broker.flushDelayMs = 4000;
    assertThat(listFaultsAfterMs(1000)).containsExactly("4: its disk has been stalled for 4 s");
    cluster.loop.advanceMs(10_000);

    broker.flushDelayMs = 0;
    assertThat(listFaultsAfterMs(1000))
        .containsExactly("4: it receives no leadership or replica because it was slow");
    assertThat(listFaultsAfterMs(40_000)).isEmpty();
  }

  @Test
  void namesASilentBrokerInsteadOfTheFaultInItsLastHeartbeat() {
    FakeShard shard =
        cluster.shards.values().stream()
            .filter(candidate -> candidate.voterIds.contains(4) && candidate.leaderId != 4)
            .findFirst()
            .orElseThrow();
    broker.unverifiedShardIds.add(shard.shardId);
    cluster.loop.advanceMs(1000);

    broker.unverifiedShardIds.clear();
    broker.killProcess();
    cluster.loop.advanceMs(1500);

    assertThat(cluster.getStatus().getShardsList())
        .filteredOn(report -> report.getRoute().getShardId() == shard.shardId)
        .extracting(ShardReport::getReason)
        .containsExactly("broker 4 has sent no heartbeat for 1 s");
  }

  @Test
  void namesAZoneWithAMajorityOfTheControllerUntilItsReplicasCanSpread() {
    FakeCluster zoned = FakeCluster.startCluster(4, 3);
    addBroker(zoned, "zone0");
    assertThat(listFaultsAfterMs(zoned, 10_000)).isEmpty();

    zoned.executeRequest(
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setControllerReplicaCount(5)));
    assertThat(listFaultsAfterMs(zoned, 20_000))
        .hasSize(3)
        .allMatch(fault -> fault.matches("[145]: its zone has 3 of the controller's 5 replicas.*"));

    addBroker(zoned, "zone1");
    assertThat(listFaultsAfterMs(zoned, 30_000)).isEmpty();
    assertThat(zoned.shards.get(0).voterIds).hasSize(5).contains(2, 3, 6);
  }

  private void verifyControllerStaysHealthy() {
    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs += 10) {
      assertThat(cluster.getStatus().getShardsList())
          .filteredOn(report -> report.getRoute().getShardId() == 0)
          .extracting(ShardReport::getHealth)
          .containsExactly(ShardReport.Health.HEALTHY);
      cluster.loop.advanceMs(10);
    }
  }

  /** Returns 0 if {@code call} is no heartbeat. */
  private static int getHeartbeatSenderId(Call call) {
    return assertDoesNotThrow(
            () -> InternalRequest.parseFrom(call.getRequest().getController().getInternal()))
        .getHeartbeat()
        .getBrokerId();
  }

  private static void addBroker(FakeCluster cluster, String zone) {
    FakeBroker added =
        new FakeBroker(cluster, "broker" + (cluster.brokers.size() + 1) + ":7400", zone);
    cluster.brokers.add(added);
    added.startProcess();
  }

  private List<String> listFaultsAfterMs(int durationMs) {
    return listFaultsAfterMs(cluster, durationMs);
  }

  private static List<String> listFaultsAfterMs(FakeCluster cluster, int durationMs) {
    cluster.loop.advanceMs(durationMs);
    return cluster.getStatus().getBrokersList().stream()
        .filter(report -> !report.getFault().isEmpty())
        .map(report -> report.getBrokerId() + ": " + report.getFault())
        .toList();
  }
}
