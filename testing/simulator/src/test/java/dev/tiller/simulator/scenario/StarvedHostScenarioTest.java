package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Producer;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.replication.CpuSupply;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class StarvedHostScenarioTest {
  private static final String ELECTIONS = "tiller.elections";

  @ScenarioTest
  void starvedLeaderIsReplacedBeforeItsSilenceCouldBeNoticed(Pipeline pipeline) {
    SimulatedBroker starved = listSettledReplicas(pipeline).get(0);
    pipeline.saveMessages(KEY, "a");
    double electionCount = pipeline.readCounter(ELECTIONS);

    setCpuSupply(starved, CpuSupply.STARVED);
    pipeline.runForMs(200);

    assertThat(pipeline.readCounter(ELECTIONS)).isGreaterThan(electionCount);
    pipeline.saveMessages(KEY, "b");
    pipeline.runForMs(2000);
    assertThat(pipeline.listReplicas(INPUT).get(0)).isNotSameAs(starved);
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void leaderStaysIfAFollowerLacksCoresToo(Pipeline pipeline) {
    List<SimulatedBroker> brokers = listSettledReplicas(pipeline);
    double electionCount = pipeline.readCounter(ELECTIONS);
    setCpuSupply(brokers.get(1), CpuSupply.REDUCED);
    pipeline.runForMs(300);

    setCpuSupply(brokers.get(0), CpuSupply.STARVED);
    pipeline.runForMs(5000);

    assertThat(pipeline.readCounter(ELECTIONS)).isEqualTo(electionCount);
  }

  @ScenarioTest
  void leaderStaysIfTheShardNeedsIt(Pipeline pipeline) {
    List<SimulatedBroker> brokers = listSettledReplicas(pipeline);
    brokers.get(2).crashProcess(false);
    pipeline.runForMs(3000);

    setCpuSupply(brokers.get(0), CpuSupply.STARVED);
    pipeline.runForMs(2000);

    assertThat(pipeline.listReplicas(INPUT).get(0)).isSameAs(brokers.get(0));
  }

  @ScenarioTest
  void starvedBrokerIsGivenNoLeadershipUntilItRecovers(Pipeline pipeline) {
    SimulatedBroker starved = listSettledReplicas(pipeline).get(1);
    ClusterStatus.Shard shard = pipeline.findShard(INPUT);
    int starvedId = pipeline.listBrokers().indexOf(starved) + 1;
    setCpuSupply(starved, CpuSupply.STARVED);
    pipeline.runForMs(2000);
    double electionCount = pipeline.readCounter(ELECTIONS);

    pipeline.awaitErrorCode(pipeline.getAdmin().transferLeader(shard.shardId(), starvedId));
    pipeline.runForMs(2000);
    assertThat(pipeline.readCounter(ELECTIONS)).isEqualTo(electionCount);

    setCpuSupply(starved, CpuSupply.SUFFICIENT);
    pipeline.runForMs(2000);
    pipeline.transferLeadership(shard.shardId(), starved);
    assertThat(pipeline.findShard(INPUT).leaderId()).isEqualTo(starvedId);
  }

  @Test
  void shardOfTwoServesIfOneBrokersLoopsAreSlightlyLate() {
    verifySendWithLateLoops(100);
  }

  /** A flood delays the loops of a broker that lacks CPU time by about this much. */
  @Test
  @ExpectedToFail(
      value = "Election timeouts do not adapt to a late broker that the quorum needs",
      withExceptions = AssertionFailedError.class)
  void shardOfTwoServesIfOneBrokersLoopsAreASecondLate() {
    verifySendWithLateLoops(1200);
  }

  private static void verifySendWithLateLoops(int loopDelayMs) {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    List<SimulatedBroker> brokers = listSettledReplicas(pipeline);
    brokers.get(2).crashProcess(false);
    pipeline.runForMs(20_000);
    Producer producer = pipeline.startApplication().client().openProducer();
    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "a")));

    brokers.get(0).getLoops().forEach(loop -> loop.setDelayMs(loopDelayMs));
    pipeline.runForMs(10_000);
    CompletableFuture<?> send = producer.send(Pipeline.createMessage(KEY, "b"));
    pipeline.runForMs(30_000);
    boolean isSavedInTime = send.isDone() && !send.isCompletedExceptionally();

    // The shard does resume when the delay ends.
    brokers.get(0).getLoops().forEach(loop -> loop.setDelayMs(0));
    pipeline.saveMessages(KEY, "c");
    assertThat(isSavedInTime).as("the send is saved within 30 s").isTrue();
  }

  /** A leader resigns only after its first election timeout. */
  private static List<SimulatedBroker> listSettledReplicas(Pipeline pipeline) {
    pipeline.runForMs(2000);
    return pipeline.listReplicas(INPUT);
  }

  private static void setCpuSupply(SimulatedBroker broker, CpuSupply supply) {
    requireNonNull(broker.findBroker()).getReplicaHost().setCpuSupply(supply);
  }
}
