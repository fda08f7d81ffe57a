package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ReceivedMessage;
import dev.tiller.simulator.network.FrameCounts;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A worker without messages in a cluster of ten brokers. */
class IdleWorkerScenarioTest {
  private static final int IDLE_MS = 25_000;

  private final List<ReceivedMessage> deliveries = new ArrayList<>();

  static Stream<Pipeline> createPipelines() {
    return Pipeline.createPipelines().limit(Integer.getInteger("scenario.seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void workerRarelyPingsAndStillFollowsAFailover(Pipeline pipeline) {
    String host = startIdleWorker(pipeline).getProcess().getHost();
    FrameCounts frames = new FrameCounts(other -> !other.equals(host));
    pipeline.getNetwork().startCounting(frames);
    pipeline.runForMs(10_000);
    // A request, its response and a TCP acknowledgement are three packets.
    assertThat(frames.computeIncreases(Map.of()).get("client requests")).isBetween(3.0, 6.0);

    pipeline.listReplicas(INPUT).get(0).crashProcess(true);
    CompletableFuture<?> saved =
        pipeline.startApplication().client().openProducer().send(Pipeline.createMessage(KEY, "a"));
    pipeline.runForMs(2500);

    assertThat(saved).isCompleted();
    assertThat(deliveries).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void workerFindsAFailedLinkWithinOnePingOfEachConnection(Pipeline pipeline) {
    Application application = startIdleWorker(pipeline);

    pipeline.blockPath(
        pipeline.listReplicas(INPUT).get(0).getProcess(), application.getProcess(), 60_000);
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(Pipeline.BROKER_COUNT * 2500 + 2000);

    assertThat(deliveries).hasSize(1);
  }

  private Application startIdleWorker(Pipeline pipeline) {
    while (pipeline.listBrokers().size() < 10) {
      pipeline.addBroker();
    }
    pipeline.runForMs(3000);
    Application application = pipeline.startApplication();
    application
        .client()
        .newWorker(List.of(INPUT, OUTPUT))
        .start((message, transaction) -> deliveries.add(message));
    pipeline.runForMs(IDLE_MS);
    return application;
  }
}
