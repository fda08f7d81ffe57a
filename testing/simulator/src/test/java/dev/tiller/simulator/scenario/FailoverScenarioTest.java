package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** How long sends and deliveries wait when a leader fails without closing its connections. */
class FailoverScenarioTest {
  private static final int MAX_STALL_MS = 500;

  static Stream<Pipeline> createPipelines() {
    return Pipeline.createConfiguredPipelines(
        Map.of("queue.timing.session-retention-ms", "600000"));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void pausedLeaderIsReplacedAndItsCallersAreRedirected(Pipeline pipeline) {
    verifyFailover(pipeline, leader -> leader.getProcess().pauseForMs(8000));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void leaderWithoutPowerIsReplacedAndItsCallersAreRedirected(Pipeline pipeline) {
    verifyFailover(pipeline, leader -> leader.crashProcess(true));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void callersLeaveALeaderThatOnlyItsFollowersCannotReach(Pipeline pipeline) {
    verifyFailover(
        pipeline,
        leader -> {
          for (SimulatedBroker other : pipeline.listBrokers()) {
            if (!other.equals(leader)) {
              pipeline.blockPath(leader.getProcess(), other.getProcess(), 8000);
              pipeline.blockPath(other.getProcess(), leader.getProcess(), 8000);
            }
          }
        });
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void pausedFollowersDoNotDeposeTheirLeader(Pipeline pipeline) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);

    replicas.subList(1, 3).forEach(follower -> follower.getProcess().pauseForMs(700));
    pipeline.runForMs(3000);

    assertThat(pipeline.listReplicas(INPUT).get(0)).isEqualTo(replicas.get(0));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void leaderThatOneFollowerCannotHearKeepsLeading(Pipeline pipeline) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);

    pipeline.blockPath(replicas.get(0).getProcess(), replicas.get(1).getProcess(), 2000);
    pipeline.runForMs(4000);

    assertThat(pipeline.listReplicas(INPUT).get(0)).isEqualTo(replicas.get(0));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void leaderThatIsPausedRepeatedlyTransfersItsLeadership(Pipeline pipeline) {
    SimulatedBroker leader = pipeline.listReplicas(INPUT).get(0);

    // No silence reaches the peers' timeout.
    for (int count = 0; count < 8; count++) {
      leader.getProcess().pauseForMs(120);
      pipeline.runForMs(200);
    }
    pipeline.runForMs(1000);

    assertThat(pipeline.listReplicas(INPUT).get(0)).isNotEqualTo(leader);
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void grantThatTheFailedLeaderNeverDeliveredIsRepeatedPromptly(Pipeline pipeline) {
    List<ReceivedMessage> deliveries = new ArrayList<>();
    Pipeline.Application worker = pipeline.startApplication();
    worker.client().newWorker(INPUT).start((message, transaction) -> deliveries.add(message));
    pipeline.runForMs(2000);
    SimulatedBroker leader = pipeline.listReplicas(INPUT).get(0);
    pipeline.blockPath(leader.getProcess(), worker.getProcess(), 8000);
    pipeline.saveMessages(KEY, "a");

    leader.crashProcess(true);
    pipeline.runForMs(MAX_STALL_MS);

    assertThat(deliveries).hasSize(1);
  }

  /** Sends just after the fault, and awaits the output of that message's commit. */
  private static void verifyFailover(Pipeline pipeline, Consumer<SimulatedBroker> fault) {
    List<String> outputs = new ArrayList<>();
    TillerClient workerClient = pipeline.startApplication().client();
    workerClient.newWorker(INPUT).start(Pipeline::stageEffects);
    workerClient
        .newWorker(OUTPUT)
        .start((message, transaction) -> outputs.add(Pipeline.decodeBody(message)));
    Producer producer = pipeline.startApplication().client().openProducer();
    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "a")));
    pipeline.runForMs(2000);

    fault.accept(pipeline.listReplicas(INPUT).get(0));
    CompletableFuture<?> saved = producer.send(Pipeline.createMessage(KEY, "b"));
    pipeline.runForMs(MAX_STALL_MS);

    assertThat(saved).isCompleted();
    assertThat(outputs).containsExactly("a", "b");
  }
}
