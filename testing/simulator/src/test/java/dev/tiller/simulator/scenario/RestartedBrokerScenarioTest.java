package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;

class RestartedBrokerScenarioTest {
  @ScenarioTest
  void twoQuickRestartsDoNotMakeABrokerSlow(Pipeline pipeline) {
    SimulatedBroker restarted = pipeline.listBrokers().get(1);
    int shardId = pipeline.findShard(Pipeline.INPUT).shardId();
    pipeline.transferLeadership(RouteKeys.CONTROLLER_SHARD_ID, pipeline.listBrokers().get(0));
    for (int count = 0; count < 2; count++) {
      restarted.crashProcess(false);
      pipeline.runForMs(5000);
      restarted.startProcess();
      pipeline.runForMs(1000);
    }
    pipeline.runForMs(5000);

    pipeline.transferLeadership(shardId, restarted);
    pipeline.runForMs(5000);

    assertThat(pipeline.findShard(Pipeline.INPUT).leaderId()).isEqualTo(2);
  }
}
