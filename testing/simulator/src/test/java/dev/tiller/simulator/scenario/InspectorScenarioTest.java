package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.simulator.cluster.SimulatedBroker;

/** Checks the condition under which the fault injector may damage another disk. */
class InspectorScenarioTest {
  @ScenarioTest
  void replicasThatHaveNotStartedAreNotVerified(Pipeline pipeline) {
    pipeline.listBrokers().forEach(broker -> broker.crashProcess(true));
    pipeline.getNetwork().setConnectDelayMs(2000);
    pipeline.listBrokers().forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(200);

    assertThat(pipeline.createInspector().areAllVotersVerified()).isFalse();

    pipeline.getNetwork().setConnectDelayMs(0);
    pipeline.runUntil(pipeline.createInspector()::areAllVotersVerified);
  }
}
