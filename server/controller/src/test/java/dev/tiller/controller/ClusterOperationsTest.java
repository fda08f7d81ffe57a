package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.BrokerRoute;
import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.DescribeBroker;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetRouting;
import dev.tiller.protocol.wire.MoveReplica;
import dev.tiller.protocol.wire.RemoveBroker;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardReport;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.protocol.wire.SplitShard;
import dev.tiller.protocol.wire.TransferLeader;
import dev.tiller.protocol.wire.VouchForDisk;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ReplicaStatus.AwaitedBroker;
import dev.tiller.shard.replica.ReplicaStatus.WaitReason;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.testsupport.TestPrincipal;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterOperationsTest {
  private final FakeCluster cluster = FakeCluster.startCluster(6, 3);

  @Test
  void replacesTheReplicasOfABrokerOnlyAfterTheRepairDelay() {
    FakeBroker broker = cluster.getBroker(1);
    broker.killProcess();
    cluster.loop.advanceMs(20_000);
    assertThat(broker.replicas.values()).allMatch(shard -> shard.voterIds.contains(1));
    assertThat(getShard(1).getHealth()).isEqualTo(ShardReport.Health.UNDER_REPLICATED);
    assertThat(getShard(1).getReason()).startsWith("broker 1 is down");

    cluster.loop.advanceMs(40_000);
    assertHealthyInZones(3);
    assertThat(cluster.shards.values()).noneMatch(shard -> shard.voterIds.contains(1));
  }

  @Test
  void limitsConcurrentMovesToOneBroker() {
    cluster.executeRequest(FakeCluster.createDrainRequest(1));
    long peakMoveCount = 0;
    for (int step = 0; step < 200; step++) {
      cluster.loop.advanceMs(100);
      peakMoveCount =
          Math.max(
              peakMoveCount,
              cluster.shards.values().stream()
                  .filter(shard -> shard.getLearnerIds().contains(4))
                  .count());
    }

    assertThat(peakMoveCount).isEqualTo(PlannerSettings.DEFAULT.maxMovesPerBroker());
  }

  @Test
  void replicatesWithinTwoZonesAndSpreadsAgainWhenTheThirdReturns() {
    List<FakeBroker> zone = List.of(cluster.getBroker(1), cluster.getBroker(4));
    zone.forEach(FakeBroker::killProcess);
    cluster.loop.advanceMs(60_000);
    assertHealthyInZones(2);
    assertThat(cluster.shards.get(0).voterIds).hasSize(3);

    zone.forEach(FakeBroker::startProcess);
    cluster.loop.advanceMs(60_000);
    assertHealthyInZones(3);
    assertThat(cluster.shards.values())
        .allMatch(shard -> shard.holderIds.size() == (shard.shardId == 0 ? 5 : 3));
  }

  @Test
  void removesABrokerOnlyOnceItIsDrainedAndNeverReusesItsId() {
    ControllerRequest.Builder removal =
        ControllerRequest.newBuilder().setRemoveBroker(RemoveBroker.newBuilder().setBrokerId(1));
    assertThat(cluster.callController(removal).getFailure().getDetail()).contains("drain it first");
    cluster.executeRequest(FakeCluster.createDrainRequest(1));
    cluster.loop.advanceMs(30_000);
    cluster.executeRequest(removal);
    cluster.executeRequest(removal);
    cluster.loop.advanceMs(1000);
    FakeBroker broker = cluster.getBroker(1);
    assertThat(broker.removed).isTrue();

    broker.killProcess();
    broker.wipeDisk();
    broker.startProcess();
    cluster.loop.advanceMs(2000);
    assertThat(broker.agent.getBrokerId()).isEqualTo(7);
  }

  @Test
  void refusesADrainThatLeavesTooFewBrokers() {
    IntStream.rangeClosed(1, 3)
        .forEach(brokerId -> cluster.executeRequest(FakeCluster.createDrainRequest(brokerId)));

    assertThat(cluster.callController(FakeCluster.createDrainRequest(4)).getFailure().getDetail())
        .contains("2 brokers for 3 replicas");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void changesTheControllersReplicaCount(int replicaCount) {
    cluster.executeRequest(
        ControllerRequest.newBuilder()
            .setConfigureCluster(
                ConfigureCluster.newBuilder().setControllerReplicaCount(replicaCount)));
    cluster.loop.advanceMs(10_000);

    assertThat(getShard(0).getRoute().getReplicaIdsCount()).isEqualTo(replicaCount);
    assertThat(getShard(0).getHealth()).isEqualTo(ShardReport.Health.HEALTHY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerDoesNotGrowForABrokerThatIsSlowOrUnreachable(boolean isSlow) {
    FakeCluster growing = FakeCluster.startCluster(3, 3);
    growing.executeRequest(
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setBalancingEnabled(false)));
    growing.addBrokers(1);
    growing.loop.advanceMs(2000);
    if (isSlow) {
      growing.getBroker(4).flushDelayMs = 4000;
    } else {
      growing.movesPaused = true;
      growing.executeRequest(createMoveRequest(1, 1, 4));
    }
    growing.loop.advanceMs(20_000);
    growing.movesPaused = false;

    new FakeBroker(growing, "broker5:7400", "zone1").startProcess();
    new FakeBroker(growing, "broker6:7400", "zone1").startProcess();
    growing.loop.advanceMs(20_000);

    assertThat(growing.shards.get(0).voterIds).containsExactly(1, 2, 3);
  }

  @Test
  void controllerNeverHasFewerReplicasThanTheOtherShards() {
    ControllerRequest.Builder request =
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setControllerReplicaCount(1));
    ClusterRecord storedByEarlierRelease =
        ClusterRecord.newBuilder().setReplicaCount(3).setControllerReplicaCount(1).build();

    assertThat(cluster.callController(request).getFailure().getDetail())
        .contains("controller_replica_count is 1", "at least three");
    FakeCluster larger = new FakeCluster(ControlSettings.DEFAULT, 1);
    larger.addBrokers(5);
    larger.initialize(larger.brokers, 5);
    request.getConfigureClusterBuilder().setControllerReplicaCount(3);
    assertThat(larger.callController(request).getFailure().getDetail())
        .contains("controller_replica_count is 3", "replica count 5");
    assertThat(
            ClusterMetadata.chooseControllerReplicaCount(
                storedByEarlierRelease, Collections.nCopies(5, BrokerRecord.getDefaultInstance())))
        .isEqualTo(3);
  }

  @Test
  void controllerHasFiveReplicasWhileThereAreFiveBrokers() {
    assertThat(cluster.shards.get(0).voterIds).hasSize(5);

    cluster.executeRequest(FakeCluster.createDrainRequest(2));
    cluster.executeRequest(FakeCluster.createDrainRequest(4));
    cluster.loop.advanceMs(30_000);
    assertThat(cluster.shards.get(0).voterIds).hasSize(3).doesNotContain(2, 4);

    cluster.addBrokers(1);
    cluster.loop.advanceMs(30_000);
    assertThat(cluster.shards.get(0).voterIds).containsExactly(1, 3, 5, 6, 7);

    cluster.getBroker(7).killProcess();
    cluster.loop.advanceMs(20_000);
    assertThat(cluster.getStatus().getControllerReplicaCount()).isEqualTo(5);
  }

  @Test
  void requestedMoveSurvivesAControllerFailover() {
    disableBalancing();
    cluster.getBroker(4).killProcess();
    cluster.getBroker(6).killProcess();
    cluster.executeRequest(createMoveRequest(10, 5, 2));
    cluster.setLeader(cluster.shards.get(0), 2);
    cluster.getBroker(4).startProcess();
    cluster.getBroker(6).startProcess();
    cluster.loop.advanceMs(5000);

    assertThat(cluster.shards.get(10).holderIds).containsExactly(2, 4, 6);
  }

  @Test
  void abandonsAMoveWhoseTargetGoesDown() {
    cluster.executeRequest(createMoveRequest(1, 2, 5));
    cluster.getBroker(5).killProcess();
    cluster.loop.advanceMs(10_000);

    assertThat(getShard(1).getHealth()).isEqualTo(ShardReport.Health.HEALTHY);
    assertThat(cluster.shards.get(1).getLearnerIds()).isEmpty();
  }

  @Test
  void requestedSplitAndTransferReachEveryBrokersRouting() {
    disableBalancing();
    ControllerRequest.Builder split =
        ControllerRequest.newBuilder()
            .setSplitShard(SplitShard.newBuilder().setShardId(1).setSplitKey(1000));
    cluster.executeRequest(split);
    cluster.executeRequest(split);
    cluster.executeRequest(
        ControllerRequest.newBuilder()
            .setTransferLeader(TransferLeader.newBuilder().setShardId(19).setTargetBrokerId(3)));
    cluster.loop.advanceMs(2000);

    assertThat(cluster.shards).hasSize(20);
    List<ShardRoute> routes = cluster.getBroker(6).agent.getRouting().getShardsList();
    assertThat(routes.get(1).getEndKey()).isEqualTo(1000);
    assertThat(routes.get(2).getStartKey()).isEqualTo(1000);
    assertThat(routes.get(2).getLeaderId()).isEqualTo(3);
  }

  @Test
  void retryOfASplitWithoutAKeyDoesNotSplitAgain() {
    disableBalancing();
    int shardCount = cluster.shards.size();
    ControllerRequest.Builder split =
        ControllerRequest.newBuilder()
            .setSplitShard(
                SplitShard.newBuilder()
                    .setShardId(1)
                    .setExpectedEndKey(getShard(1).getRoute().getEndKey()));

    for (int attempt = 0; attempt < 3; attempt++) {
      cluster.executeRequest(split);
      cluster.loop.advanceMs(2000);
    }

    assertThat(cluster.shards).hasSize(shardCount + 1);
  }

  @Test
  void refusesASplitWithNeitherAKeyNorTheExpectedEndKey() {
    ControllerRequest.Builder split =
        ControllerRequest.newBuilder().setSplitShard(SplitShard.newBuilder().setShardId(1));

    assertThat(cluster.callController(split).getFailure().getDetail()).contains("expected_end_key");
  }

  @Test
  void routingShowsALocalSplitWithoutTheController() {
    cluster.getBroker(1).killProcess();
    cluster.getBroker(2).killProcess();
    cluster.splitShard(cluster.shards.get(10), 99, new SplitPoint.BySize());

    assertThat(requestRouting(GetRouting.newBuilder()).getShardsList())
        .anyMatch(route -> route.getShardId() == 99);
  }

  @Test
  void partialRoutingHasOnlyTheNamedShardAndItsBrokers() {
    KeyRange range = cluster.shards.get(10).range;
    GetRouting.Builder byRange = GetRouting.newBuilder();
    byRange.addRangesBuilder().setStartKey(range.start()).setEndKey(range.end());
    Routing routing = requestRouting(GetRouting.newBuilder().addShardIds(10));
    assertThat(requestRouting(byRange)).isEqualTo(routing);

    assertThat(routing.getPartial()).isTrue();
    assertThat(routing.getShardsList()).map(ShardRoute::getShardId).containsOnly(10);
    assertThat(routing.getBrokersList())
        .map(BrokerRoute::getBrokerId)
        .containsExactlyInAnyOrderElementsOf(routing.getShards(0).getReplicaIdsList());
  }

  private Routing requestRouting(GetRouting.Builder selection) {
    Request.Builder request = Request.newBuilder().setGetRouting(selection);
    return cluster
        .awaitResponse(cluster.startCall(cluster.getBroker(5), request, TestPrincipal.ADMIN))
        .getRouting();
  }

  @Test
  void statusNamesTheBrokersThatAShardWaitsFor() {
    cluster.getBroker(4).killProcess();
    cluster.getBroker(5).killProcess();
    cluster.getBroker(6).unverifiedShardIds.add(10);
    cluster.loop.advanceMs(5000);

    assertThat(getShard(10).getHealth()).isEqualTo(ShardReport.Health.WAITING);
    assertThat(getShard(10).getReason())
        .contains(
            "broker 4 is down",
            "broker 5 is down",
            "broker 6 restarted and its disk is unverified");
  }

  @Test
  void targetOfAMoveIsUnsafeToStopWhileAVoterIsDown() {
    disableBalancing();
    cluster.movesPaused = true;
    cluster.executeRequest(createMoveRequest(10, 4, 1));
    cluster.loop.advanceMs(2000);
    assertThat(checkSafeToStop(1)).isEmpty();

    cluster.getBroker(4).killProcess();
    cluster.loop.advanceMs(5000);

    assertThat(checkSafeToStop(1).orElseThrow()).contains("shard 10", "broker 4 is unreachable");
  }

  /** Its disk may be a copy from before it received its replicas. */
  @Test
  void restartedBrokerWithoutReplicasIsSafeToStopOnlyOnceTheControllerUpdatedItsCache() {
    disableBalancing();
    cluster.addBrokers(1);
    cluster.loop.advanceMs(2000);
    cluster.interceptor = call -> call.getRequest().hasController();
    assertThat(checkSafeToStop(7)).isEmpty();

    cluster.getBroker(7).killProcess();
    cluster.getBroker(7).startProcess();
    assertThat(checkSafeToStop(7)).get().asString().contains("controller");

    cluster.interceptor = call -> false;
    cluster.loop.advanceMs(10_000);
    assertThat(checkSafeToStop(7)).isEmpty();
  }

  @Test
  void statusSaysThatARestartedReplicaIsIncomplete() {
    cluster.getBroker(4).killProcess();
    cluster.getBroker(5).killProcess();
    cluster.getBroker(6).unverifiedShardIds.add(10);
    cluster.shards.get(10).awaitedBrokers = List.of(new AwaitedBroker(6, WaitReason.INCOMPLETE));
    cluster.loop.advanceMs(5000);

    assertThat(getShard(10).getReason()).contains("broker 6 lacks the last entries");
  }

  @Test
  void repeatedVouchReachesAReplicaThatOnlyAVouchHasVerified() {
    FakeBroker broker = cluster.getBroker(6);
    broker.unverifiedShardIds.add(10);
    cluster.callAgent(broker, createVouchRequest(broker));

    Response repetition = cluster.callAgent(broker, createVouchRequest(broker));

    assertThat(repetition.getAgent().getVouchResult().getShardIdsList()).containsExactly(10);
  }

  @Test
  void vouchingAppliesToOneIncarnationOnly() {
    FakeBroker broker = cluster.getBroker(6);
    AgentRequest.Builder staleRequest = createVouchRequest(broker);
    broker.killProcess();
    broker.startProcess();
    broker.unverifiedShardIds.add(10);

    assertThat(cluster.callAgent(broker, staleRequest).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);
    assertThat(
            cluster
                .callAgent(broker, createVouchRequest(broker))
                .getAgent()
                .getVouchResult()
                .getShardIdsList())
        .containsExactly(10);
    assertThat(broker.unverifiedShardIds).isEmpty();
  }

  @Test
  void stoppingBrokerHandsOverLeadershipAndGetsNoneBack() {
    CompletableFuture<Void> handover = cluster.getBroker(1).agent.handOverLeadership();
    cluster.loop.advanceMs(2000);
    assertThat(handover).isDone();
    assertThat(cluster.shards.values()).noneMatch(shard -> shard.leaderId == 1);

    cluster.loop.advanceMs(20_000);
    assertThat(cluster.shards.values()).noneMatch(shard -> shard.leaderId == 1);
  }

  private Optional<String> checkSafeToStop(int brokerId) {
    CompletableFuture<Optional<String>> result =
        cluster.getBroker(brokerId).agent.getProbes().checkSafeToStop();
    cluster.loop.advanceMs(cluster.settings.brokerTimeoutMs());
    assertThat(result).isDone();
    return result.join();
  }

  private AgentRequest.Builder createVouchRequest(FakeBroker broker) {
    Response description =
        cluster.callAgent(
            broker,
            AgentRequest.newBuilder().setDescribeBroker(DescribeBroker.getDefaultInstance()));
    return AgentRequest.newBuilder()
        .setVouchForDisk(
            VouchForDisk.newBuilder()
                .setIncarnation(description.getAgent().getBrokerDescription().getIncarnation()));
  }

  static ControllerRequest.Builder createMoveRequest(int shardId, int sourceId, int targetId) {
    return ControllerRequest.newBuilder()
        .setMoveReplica(
            MoveReplica.newBuilder()
                .setShardId(shardId)
                .setSourceBrokerId(sourceId)
                .setTargetBrokerId(targetId));
  }

  private void disableBalancing() {
    cluster.executeRequest(
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setBalancingEnabled(false)));
  }

  private ShardReport getShard(int shardId) {
    return cluster.getStatus().getShardsList().stream()
        .filter(shard -> shard.getRoute().getShardId() == shardId)
        .findFirst()
        .orElseThrow();
  }

  private void assertHealthyInZones(int zoneCount) {
    for (ShardReport shard : cluster.getStatus().getShardsList()) {
      assertThat(shard.getHealth()).as("%s", shard).isEqualTo(ShardReport.Health.HEALTHY);
      assertThat(
              shard.getRoute().getReplicaIdsList().stream()
                  .map(id -> cluster.getBroker(id).zone)
                  .distinct())
          .hasSize(zoneCount);
    }
  }
}
