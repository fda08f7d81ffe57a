package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class InterruptedInitTest {
  @Test
  @ExpectedToFail(
      value = "Brokers remember the arbiter of an interrupted init in memory only",
      withExceptions = AssertionFailedError.class)
  void overlappingInitsFormOneClusterAfterTheSharedBrokersRestart() {
    FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);
    cluster.addBrokers(4);
    FakeBroker arbiter = cluster.brokers.get(0);
    // No call between brokers arrives once the arbiter has executed its own order.
    cluster.interceptor = call -> !arbiter.agent.getClusterId().isEmpty();
    cluster.startCall(
        arbiter,
        Request.newBuilder()
            .setAgent(FakeCluster.createInitRequest(cluster.brokers.subList(0, 3), 3)),
        TestPrincipal.ADMIN);
    cluster.loop.runUntilIdle();
    cluster.interceptor = call -> false;
    assertThat(arbiter.agent.getClusterId()).isNotEmpty();
    arbiter.killProcess();
    // The fake has one set of shards, and only the arbiter has replicas of these.
    cluster.shards.clear();

    List<FakeBroker> sharedBrokers = cluster.brokers.subList(1, 3);
    sharedBrokers.forEach(FakeBroker::killProcess);
    sharedBrokers.forEach(FakeBroker::startProcess);
    cluster.initialize(cluster.brokers.subList(1, 4), 3);
    cluster.loop.advanceMs(10_000);

    long clusterCount =
        cluster.brokers.stream()
            .map(broker -> broker.agent.getClusterId())
            .filter(clusterId -> !clusterId.isEmpty())
            .distinct()
            .count();
    assertThat(clusterCount).as("distinct cluster IDs").isEqualTo(1);
  }

  @Test
  void initSucceedsAfterTheArbiterRestartsWithTheSameAddress() {
    assertThat(retryInitAfterArbiterRestart("broker1:7400").getAgent().hasClusterInitialized())
        .isTrue();
  }

  @Test
  void initSucceedsAfterTheArbiterRestartsWithAnotherAddress() {
    Response response = retryInitAfterArbiterRestart("corrected:7400");

    assertThat(response.getAgent().hasClusterInitialized()).as("%s", response).isTrue();
  }

  /**
   * The arbiter restarts with {@code advertisedAddress}, and its previous address still reaches it.
   */
  private static Response retryInitAfterArbiterRestart(String advertisedAddress) {
    FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);
    cluster.addBrokers(3);
    cluster.brokers.get(2).killProcess();
    assertThat(cluster.initialize(cluster.brokers, 3).getFailure())
        .matches(failure -> failure.getCode() == FailureCode.UNAVAILABLE);
    cluster.brokers.get(2).startProcess();

    FakeBroker arbiter = cluster.brokers.get(0);
    arbiter.killProcess();
    cluster.brokers.set(0, new FakeBroker(cluster, advertisedAddress, arbiter.zone));
    cluster.brokers.forEach(
        broker -> broker.resolvedAddresses.put(arbiter.address, advertisedAddress));
    cluster.brokers.get(0).startProcess();
    cluster.loop.advanceMs(1000);
    return cluster.initialize(cluster.brokers, 3);
  }
}
