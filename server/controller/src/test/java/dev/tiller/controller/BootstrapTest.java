package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.controller.agent.AgentConfiguration;
import dev.tiller.controller.agent.AgentEnvironment;
import dev.tiller.controller.agent.ControlAgent;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.JoinCluster;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.BrokerReport;
import dev.tiller.protocol.wire.ClusterReport;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.InitCluster;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardReport;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BootstrapTest {
  private final FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);

  @ParameterizedTest
  @CsvSource({"1, 0, 1", "3, 0, 3", "4, 0, 3", "7, 5, 5"})
  void initCreatesEveryShardWithItsFullMembership(
      int brokerCount, int requestedCount, int expectedCount) {
    cluster.addBrokers(brokerCount);
    String clusterId = getClusterId(cluster.initialize(cluster.brokers, requestedCount));
    cluster.loop.advanceMs(1000);

    ClusterReport status = cluster.getStatus();
    assertThat(status.getClusterId()).isEqualTo(clusterId);
    assertThat(status.getShardsList())
        .hasSize(1 + 3 * brokerCount)
        .allMatch(shard -> shard.getHealth() == ShardReport.Health.HEALTHY)
        .allMatch(shard -> shard.getRoute().getReplicaIdsCount() == expectedCount);
    assertThat(cluster.brokers).allMatch(broker -> broker.listLedShards().size() == 3);
    assertThat(cluster.brokers).allMatch(this::isReady);
  }

  @Test
  void brokersNeverBootstrapByThemselves() {
    cluster.addBrokers(3);
    cluster.loop.advanceMs(60_000);

    assertThat(cluster.shards).isEmpty();
    assertThat(cluster.brokers).noneMatch(this::isReady);
    assertThat(cluster.lookUpQueue(cluster.brokers.get(0), "orders").getFailure().getDetail())
        .contains("tiller cluster init");
  }

  @Test
  void initThatNamesAnAliasDoesNotBlockTheCorrectOne() {
    cluster.addBrokers(3);
    FakeBroker first = cluster.brokers.get(0);
    first.resolvedAddresses.put("alias:1", first.address);
    AgentRequest.Builder request = FakeCluster.createInitRequest(cluster.brokers, 3);
    request.getInitClusterBuilder().setBrokerAddresses(0, "alias:1");
    assertThat(cluster.callAgent(first, request).getFailure().getDetail()).contains("advertised");
    cluster.loop.advanceMs(1000);

    assertThat(getClusterId(cluster.initialize(cluster.brokers, 3))).isNotEmpty();
  }

  @Test
  void refusesInvalidInitRequests() {
    cluster.addBrokers(3);
    FakeBroker first = cluster.brokers.get(0);

    assertThat(cluster.initialize(cluster.brokers, 2).getFailure().getDetail())
        .contains("1, 3 or 5");
    assertThat(cluster.initialize(cluster.brokers, 5).getFailure().getDetail())
        .contains("broker count is 3");
    assertThat(cluster.initialize(List.of(first, first), 1).getFailure().getDetail())
        .contains("twice");
    AgentRequest.Builder withoutPort =
        AgentRequest.newBuilder()
            .setInitCluster(InitCluster.newBuilder().addBrokerAddresses("broker1"));
    assertThat(cluster.callAgent(first, withoutPort).getFailure().getDetail())
        .contains("host:port");
    assertThat(cluster.shards).isEmpty();
  }

  @Test
  void initChangesNothingWhileABrokerIsUnreachable() {
    cluster.addBrokers(3);
    cluster.brokers.get(2).killProcess();

    Failure failure = cluster.initialize(cluster.brokers, 3).getFailure();

    assertThat(failure.getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(failure.getDetail()).contains("broker3:7400");
    assertThat(cluster.brokers).allMatch(broker -> broker.agent.getClusterId().isEmpty());
  }

  @Test
  void refusesADifferentInitOfAMember() {
    cluster.addBrokers(3);
    cluster.initialize(cluster.brokers, 3);

    assertThat(cluster.initialize(cluster.brokers.subList(0, 1), 1).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);
  }

  @Test
  void retryCompletesAnInterruptedInit() {
    cluster.addBrokers(3);
    interceptOrders(1);
    String clusterId = cluster.brokers.get(0).agent.getClusterId();
    cluster.brokers.forEach(FakeBroker::killProcess);
    cluster.brokers.forEach(FakeBroker::startProcess);
    cluster.loop.advanceMs(10_000);

    assertThat(getClusterId(cluster.initialize(cluster.brokers, 3))).isEqualTo(clusterId);
    assertThat(cluster.shards.values()).hasSize(10).allMatch(shard -> shard.leaderId != 0);
  }

  @Test
  void initAndItsRepetitionSucceedOnlyOnceEveryReplicaIsVerified() {
    cluster.addBrokers(3);
    cluster.brokers.get(2).unverifiedShardIds.add(4);

    for (int attempt = 0; attempt < 2; attempt++) {
      Failure failure = cluster.initialize(cluster.brokers, 3).getFailure();
      assertThat(failure.getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
      assertThat(failure.getDetail()).contains("broker3:7400", "shard 4");
    }

    cluster.loop.schedule(1000, cluster.brokers.get(2).unverifiedShardIds::clear);
    assertThat(getClusterId(cluster.initialize(cluster.brokers, 3))).isNotEmpty();
  }

  @Test
  void concurrentInitsFormOneCluster() {
    cluster.addBrokers(3);
    Request.Builder request =
        Request.newBuilder().setAgent(FakeCluster.createInitRequest(cluster.brokers, 3));
    cluster.brokers.forEach(broker -> cluster.startCall(broker, request, TestPrincipal.ADMIN));
    cluster.loop.advanceMs(1000);

    String clusterId = getClusterId(cluster.initialize(cluster.brokers, 3));
    assertThat(cluster.brokers).allMatch(broker -> broker.agent.getClusterId().equals(clusterId));
  }

  @ParameterizedTest
  @CsvSource({"123, 213", "123, 124", "123, 234", "135, 245"})
  void concurrentInitsWithDifferentListsFormOneCluster(String firstNumbers, String secondNumbers) {
    for (int seed = 0; seed < 100; seed++) {
      FakeCluster delayed = new FakeCluster(ControlSettings.DEFAULT, 1);
      delayed.addBrokers(5);
      SplittableRandom random = new SplittableRandom(seed);
      Executor network = task -> delayed.loop.schedule(1 << random.nextInt(7), task);
      delayed.brokers.forEach(broker -> broker.peerCallExecutor = network);
      List<List<FakeBroker>> lists =
          Stream.of(firstNumbers, secondNumbers)
              .map(
                  numbers ->
                      numbers.chars().mapToObj(digit -> delayed.brokers.get(digit - '1')).toList())
              .toList();
      for (List<FakeBroker> members : lists) {
        Request.Builder request =
            Request.newBuilder().setAgent(FakeCluster.createInitRequest(members, 3));
        network.execute(() -> delayed.startCall(members.get(0), request, TestPrincipal.ADMIN));
      }
      delayed.loop.advanceMs(1000);

      List<Response> responses =
          lists.stream().map(members -> delayed.initialize(members, 3)).toList();
      assertThat(responses)
          .as("seed %d: %s", seed, responses)
          .filteredOn(response -> !response.hasFailure())
          .hasSize(1);
      assertThat(delayed.brokers.stream().map(broker -> broker.agent.getClusterId()).distinct())
          .filteredOn(clusterId -> !clusterId.isEmpty())
          .hasSize(1);
      assertThat(lists.get(responses.get(0).hasFailure() ? 1 : 0))
          .noneMatch(broker -> broker.agent.getClusterId().isEmpty());
    }
  }

  @Test
  void orderDuringTheCheckOfTheAddressStartsTheReplicasFirst() {
    cluster.interceptor = call -> parseInternalRequest(call).hasGetIncarnation();
    cluster.addBrokers(3);

    getClusterId(cluster.initialize(cluster.brokers, 3));

    assertThat(cluster.brokers).allMatch(broker -> broker.running);
  }

  @Test
  void initCancelsTheDelayedOrderOfAnOverlappingInit() {
    cluster.addBrokers(3);
    Request delayedOrder = interceptOrders(0).get(0);
    cluster.addBrokers(1);
    String clusterId = getClusterId(cluster.initialize(cluster.brokers.subList(1, 4), 3));

    cluster.startCall(cluster.brokers.get(0), delayedOrder.toBuilder(), TestPrincipal.BROKER);
    cluster.loop.advanceMs(10_000);

    assertThat(cluster.brokers).allMatch(broker -> broker.agent.getClusterId().equals(clusterId));
  }

  @Test
  void initWaitsForTheArbiterOfAnOverlappingInitUntilItsBrokersRestart() {
    cluster.addBrokers(3);
    interceptOrders(0);
    cluster.brokers.get(0).killProcess();
    cluster.addBrokers(1);
    List<FakeBroker> members = cluster.brokers.subList(1, 4);

    assertThat(cluster.initialize(members, 3).getFailure().getDetail())
        .contains("broker1:7400", "start it or restart them");

    members.forEach(FakeBroker::killProcess);
    members.forEach(FakeBroker::startProcess);
    assertThat(getClusterId(cluster.initialize(members, 3))).isNotEmpty();
  }

  @Test
  void delayedOrderDoesNotBootstrapAnEmptiedBroker() {
    cluster.addBrokers(3);
    Request delayedOrder = interceptOrders(0).get(0);
    cluster.initialize(cluster.brokers, 3);
    FakeBroker emptied = restartEmpty(1);

    Response response =
        cluster.awaitResponse(
            cluster.startCall(emptied, delayedOrder.toBuilder(), TestPrincipal.BROKER));

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.CONFLICT);
    assertThat(emptied.createdReplicaCount).isZero();
  }

  @Test
  void repeatedInitDoesNotBootstrapAnEmptiedBroker() {
    cluster.addBrokers(3);
    String clusterId = getClusterId(cluster.initialize(cluster.brokers, 3));
    cluster.loop.advanceMs(2000);
    FakeBroker emptied = restartEmpty(1);

    assertThat(cluster.initialize(cluster.brokers, 3).getFailure().getDetail())
        .contains("broker1:7400", "not yet verified");
    assertThat(emptied.createdReplicaCount).isZero();

    cluster.shards.values().forEach(emptied::addReplica);
    assertThat(getClusterId(cluster.initialize(cluster.brokers, 3))).isEqualTo(clusterId);
    assertThat(emptied.createdReplicaCount).isZero();
  }

  @Test
  void emptiedBrokerRegainsItsIdAndTheCatalogWithoutTheController() {
    cluster.addBrokers(3);
    cluster.initialize(cluster.brokers, 3);
    int queueId = cluster.createQueue("orders");
    cluster.loop.advanceMs(2000);
    cluster.getBroker(1).killProcess();
    FakeBroker emptied = restartEmpty(2);
    cluster.loop.advanceMs(5000);

    assertThat(cluster.shards.get(0).leaderId).isZero();
    assertThat(emptied.agent.getBrokerId()).isEqualTo(2);
    assertThat(emptied.createdReplicaCount).isZero();
    assertThat(isReady(emptied)).isFalse();
    assertThat(cluster.lookUpQueue(emptied, "orders").getQueue().getQueueId()).isEqualTo(queueId);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "2, 1", "2, 3", "3, 1", "5, 1"})
  void initRefusesTwoBrokersAndOneReplicaOnSeveral(int brokerCount, int replicaCount) {
    cluster.addBrokers(brokerCount);

    Failure failure = cluster.initialize(cluster.brokers, replicaCount).getFailure();

    assertThat(failure.getCode()).isEqualTo(FailureCode.INVALID_REQUEST);
    assertThat(failure.getDetail()).contains("either one broker with one replica");
    assertThat(cluster.brokers).allMatch(broker -> broker.agent.getClusterId().isEmpty());
  }

  @Test
  void noBrokerJoinsASingleBroker() {
    cluster.addBrokers(2);
    FakeBroker joiner = cluster.brokers.get(1);
    joiner.killProcess();
    cluster.initialize(cluster.brokers.subList(0, 1), 0);
    joiner.configuredClusterId = cluster.getBroker(1).agent.getClusterId();

    joiner.startProcess();
    cluster.loop.advanceMs(10_000);

    assertThat(joiner.agent.getClusterId()).isEmpty();
    assertThat(cluster.getStatus().getBrokersList()).hasSize(1);
  }

  /** A broker of the previous release asks without checking the replica count. */
  @Test
  void controllerOfASingleBrokerRefusesAJoin() {
    cluster.addBrokers(1);
    cluster.initialize(cluster.brokers, 0);
    JoinCluster.Builder join =
        JoinCluster.newBuilder()
            .setClusterId(cluster.getBroker(1).agent.getClusterId())
            .setAddress("broker2:7400");

    ControllerRequest.Builder request =
        ControllerRequest.newBuilder()
            .setInternal(InternalRequest.newBuilder().setJoinCluster(join).build().toByteString());

    Response response =
        cluster.awaitResponse(cluster.startControllerCall(request, TestPrincipal.BROKER));

    assertThat(response.getFailure().getDetail()).contains("tiller cluster recover --replicas 3");
    assertThat(cluster.getStatus().getBrokersList()).hasSize(1);
  }

  @Test
  void laterBrokerJoinsThroughASeed() {
    cluster.addBrokers(4);
    cluster.initialize(cluster.brokers.subList(0, 3), 3);
    cluster.loop.advanceMs(2000);

    assertThat(cluster.brokers.get(3).agent.getBrokerId()).isEqualTo(4);
    assertThat(cluster.brokers)
        .allMatch(broker -> "broker4:7400".equals(broker.agent.findBrokerAddress(4)));
  }

  @Test
  void brokersFindAControllerThatMovedAfterTheirCachesWereSaved() {
    cluster.addBrokers(6);
    List<FakeBroker> formerVoters = cluster.brokers.subList(0, 3);
    cluster.initialize(formerVoters, 3);
    cluster.loop.advanceMs(1500);
    cluster.brokers.forEach(broker -> broker.diskWritable = new CompletableFuture<>());
    formerVoters.forEach(
        broker -> cluster.executeRequest(FakeCluster.createDrainRequest(broker.brokerId)));
    cluster.loop.advanceMs(20_000);
    assertThat(cluster.shards.get(0).voterIds).containsExactly(4, 5, 6);

    cluster.brokers.forEach(FakeBroker::killProcess);
    formerVoters.forEach(broker -> broker.replicas.remove(0));
    cluster.brokers.forEach(FakeBroker::startProcess);
    cluster.loop.advanceMs(10_000);

    assertThat(cluster.getStatus().getBrokersList()).hasSize(6).allMatch(BrokerReport::getUp);
  }

  @Test
  void newBrokerBecomesAMemberOnlyOnceItCouldRegainItsIdWithoutTheController() {
    cluster.addBrokers(3);
    cluster.initialize(cluster.brokers, 3);
    List<FakeBroker> firstBrokers = List.copyOf(cluster.brokers);
    CompletableFuture<Void> disksWritable = new CompletableFuture<>();
    firstBrokers.forEach(broker -> broker.diskWritable = disksWritable);
    cluster.addBrokers(1);
    cluster.loop.advanceMs(500);
    cluster.executeRequest(FakeCluster.createDrainRequest(1));
    cluster.loop.advanceMs(3000);
    assertThat(cluster.shards.values()).allMatch(shard -> shard.membershipIndex == 1);

    disksWritable.complete(null);
    cluster.loop.advanceMs(1200);
    assertThat(cluster.shards.get(0).getLearnerIds()).containsExactly(4);
    firstBrokers.forEach(FakeBroker::killProcess);
    FakeBroker emptied = restartEmpty(4);
    cluster.getBroker(2).startProcess();
    cluster.loop.advanceMs(10_000);
    assertThat(emptied.agent.getBrokerId()).isEqualTo(4);
  }

  @Test
  void refusesTheDataOfAnotherAddress() {
    cluster.addBrokers(1);
    cluster.initialize(cluster.brokers, 1);
    FakeBroker broker = cluster.getBroker(1);
    AgentConfiguration configuration =
        new AgentConfiguration(
            "other:7400", "", List.of(), "", "", ControlSettings.DEFAULT, RouterSettings.DEFAULT);

    assertThatThrownBy(
            () ->
                new ControlAgent(
                    configuration,
                    new AgentEnvironment(
                        cluster.loop,
                        cluster.network,
                        cluster.random,
                        broker,
                        broker,
                        broker,
                        FakeBroker.NO_BACKUPS)))
        .hasMessageContaining("belongs to broker 1 at broker1:7400");
  }

  /** Starts an init, delivers its first orders, and returns the others. */
  private List<Request> interceptOrders(int deliveredCount) {
    List<Request> orders = new ArrayList<>();
    cluster.interceptor =
        call ->
            parseInternalRequest(call).hasBootstrapOrder()
                && orders.add(call.getRequest())
                && orders.size() > deliveredCount;
    cluster.startCall(
        cluster.brokers.get(0),
        Request.newBuilder().setAgent(FakeCluster.createInitRequest(cluster.brokers, 3)),
        TestPrincipal.ADMIN);
    cluster.loop.runUntilIdle();
    cluster.interceptor = call -> false;
    return orders.subList(deliveredCount, orders.size());
  }

  static InternalRequest parseInternalRequest(Call call) {
    ByteString internal = call.getRequest().getAgent().getInternal();
    return RequestChecks.parseInternalRequest(TestPrincipal.BROKER, internal);
  }

  private FakeBroker restartEmpty(int brokerId) {
    FakeBroker broker = cluster.getBroker(brokerId);
    broker.killProcess();
    broker.wipeDisk();
    broker.startProcess();
    return broker;
  }

  private boolean isReady(FakeBroker broker) {
    AtomicBoolean ready = new AtomicBoolean();
    broker.agent.checkReadiness(ready::set);
    cluster.loop.runUntilIdle();
    return ready.get();
  }

  private static String getClusterId(Response response) {
    assertThat(response.getFailure().getDetail()).isEmpty();
    return response.getAgent().getClusterInitialized().getClusterId();
  }
}
