package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In a grid of three brokers, the first forwards between the other two. */
class ForwardingScenarioTest {
  private static final int FORWARDER = 0;
  private static final int SOURCE = 1;
  private static final int TARGET = 2;
  private static final String FORWARDED = "tiller.transfers.forwarded";

  static Stream<Pipeline> createPipelines() {
    return Pipeline.createConfiguredPipelines(Map.of("min-grid-brokers", "3"));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void transfersBypassEitherFailedHopAndLaterReturnToIt(Pipeline pipeline) {
    placeLeaders(pipeline);
    pipeline.startApplication().client().newWorker(INPUT).start(Pipeline::stageEffects);
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    for (int end : List.of(SOURCE, TARGET)) {
      double forwardedCount = pipeline.readCounter(FORWARDED);
      pipeline.saveMessages(KEY, "a");
      pipeline.runUntil(() -> pipeline.readState(INPUT, KEY).endsWith("a"));
      assertThat(pipeline.readCounter(FORWARDED)).isGreaterThan(forwardedCount);

      pipeline.blockPath(brokers.get(FORWARDER).getProcess(), brokers.get(end).getProcess(), 4000);
      pipeline.saveMessages(KEY, "b");
      pipeline.runForMs(2500);
      assertThat(pipeline.getStats(OUTPUT).ready()).isEqualTo(2L * end);
      pipeline.runForMs(15_000);
    }

    pipeline.verifyEffects(Map.of(KEY, "abab"));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void largeTransferIsDirect(Pipeline pipeline) {
    placeLeaders(pipeline);
    double forwardedCount = pipeline.readCounter(FORWARDED);
    pipeline
        .startApplication()
        .client()
        .newWorker(INPUT)
        .start((message, transaction) -> transaction.send(OUTPUT, KEY, new byte[32 << 10]));

    pipeline.saveMessages(KEY, "a");
    pipeline.runUntil(() -> pipeline.getStats(OUTPUT).ready() == 1);

    assertThat(pipeline.readCounter(FORWARDED)).isEqualTo(forwardedCount);
  }

  @Test
  void transfersBypassASlowForwarder() {
    Pipeline pipeline = createPipelines().findFirst().orElseThrow();
    placeLeaders(pipeline);
    pipeline.startApplication().client().newWorker(INPUT).start(Pipeline::stageEffects);
    pipeline.listBrokers().get(FORWARDER).setNetworkDelayMs(400);

    int transferCount = 30;
    int directCount = 0;
    for (int index = 0; index < transferCount; index++) {
      double forwardedCount = pipeline.readCounter(FORWARDED);
      pipeline.saveMessages(KEY, "a");
      pipeline.runForMs(1000);
      if (pipeline.readCounter(FORWARDED) == forwardedCount) {
        directCount++;
      }
    }
    pipeline.runUntil(() -> pipeline.getStats(OUTPUT).ready() == transferCount);

    assertThat(directCount > transferCount / 3)
        .as("%d of %d transfers were direct", directCount, transferCount)
        .isTrue();
  }

  private static void placeLeaders(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    pipeline.transferLeadership(pipeline.findShard(INPUT).shardId(), brokers.get(SOURCE));
    pipeline.transferLeadership(pipeline.findShard(OUTPUT).shardId(), brokers.get(TARGET));
  }
}
