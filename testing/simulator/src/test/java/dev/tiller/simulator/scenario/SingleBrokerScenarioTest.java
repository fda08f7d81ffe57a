package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Faults of a cluster with one broker, whose shards have one replica. */
class SingleBrokerScenarioTest {
  private final Pipeline pipeline =
      Pipeline.createSizedPipelines(1, Map.of()).findFirst().orElseThrow();

  @Test
  void shardsResumeAfterPowerLossesDuringSplits() {
    Map<String, String> expectedStates = pipeline.saveOnManyKeys(20);
    SimulatedBroker broker = pipeline.listBrokers().get(0);
    broker.setDiskDelayMs(20);
    ClusterStatus.Shard parent = pipeline.findShard(INPUT);
    int lostSplitCount = 0;

    for (int delayMs = 20; delayMs <= 1200; delayMs += 20) {
      long splitKey = parent.endKey() - delayMs;
      pipeline.awaitResult(pipeline.getAdmin().splitShard(parent.shardId(), splitKey));
      pipeline.runForMs(delayMs);
      broker.crashProcess(true);
      broker.startProcess();
      pipeline.runForMs(10_000);

      List<ClusterStatus.Shard> shards =
          pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true)).shards();
      assertThat(shards)
          .as("delayMs %d", delayMs)
          .allMatch(shard -> shard.health() == ClusterStatus.Health.HEALTHY);
      // The controller loses its power too, and with it a split that the shard has not logged.
      if (shards.stream().noneMatch(shard -> shard.startKey() == splitKey)) {
        assertThat(++lostSplitCount).as("splits lost, the earliest first").isEqualTo(delayMs / 20);
      }
    }
    assertThat(lostSplitCount).isBetween(1, 10);
    pipeline.verifyEffects(expectedStates);
  }
}
