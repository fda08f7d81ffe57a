package dev.tiller.simulator.scenario;

import static dev.tiller.client.ErrorCode.FENCED_EPOCH;
import static dev.tiller.client.ErrorCode.OUTCOME_UNKNOWN;
import static dev.tiller.client.ErrorCode.SESSION_EXPIRED;
import static dev.tiller.client.ErrorCode.UNAVAILABLE;
import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.SendReceipt;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

class ProducerScenarioTest {
  private static final String NAME = "relay";

  @ScenarioTest
  void isolatedLeaderConfirmsNeitherASendNorItsResend(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    LowLevelClient requests = application.getRequests();
    long epoch = pipeline.awaitResult(requests.openProducer(NAME)).epoch();
    pipeline.awaitResult(requests.send(NAME, epoch, 1, List.of(createMessage(KEY, "a"))));
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    for (SimulatedProcess isolated :
        List.of(application.getProcess(), replicas.get(0).getProcess())) {
      for (SimulatedBroker follower : replicas.subList(1, 3)) {
        pipeline.blockPath(isolated, follower.getProcess(), 10_000);
        pipeline.blockPath(follower.getProcess(), isolated, 10_000);
      }
    }
    Supplier<CompletableFuture<?>> send =
        () -> requests.send(NAME, epoch, 2, List.of(createMessage(KEY, "b")));

    CompletableFuture<?> original = send.get();
    pipeline.runForMs(200);
    CompletableFuture<?> resend = send.get();

    assertThat(pipeline.awaitErrorCode(original)).isIn(OUTCOME_UNKNOWN, UNAVAILABLE);
    assertThat(pipeline.awaitErrorCode(resend)).isIn(OUTCOME_UNKNOWN, UNAVAILABLE);
    pipeline.runForMs(5000);
    pipeline.awaitResult(send.get());
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void pipelinedSendsKeepTheirIdentityThroughLostRepliesAndAFailover(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    SimulatedBroker inputLeader = pipeline.listReplicas(INPUT).get(0);
    SimulatedBroker outputLeader = pipeline.listReplicas(OUTPUT).get(0);
    List<CompletableFuture<SendReceipt>> sends = new ArrayList<>();

    for (String body : List.of("a", "b", "c", "d", "e", "f")) {
      sends.add(producer.send(createMessage(KEY, body)));
      sends.add(producer.send(OUTPUT, "direct", body.getBytes(UTF_8)));
      pipeline.runForMs(3);
      if (body.equals("a")) {
        pipeline.awaitResult(producer.flush());
        pipeline.blockPath(outputLeader.getProcess(), application.getProcess(), 300);
      } else if (body.equals("c")) {
        inputLeader.crashProcess(false);
      }
    }

    sends.forEach(pipeline::awaitResult);
    inputLeader.startProcess();
    pipeline.verifyEffects(Map.of(KEY, "abcdef"));
    assertThat(pipeline.readState(OUTPUT, "direct")).isEqualTo("abcdef");
  }

  @ScenarioTest
  void idleProducerResumesAndAnUnansweredSendIsNotRenumbered(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    pipeline.awaitResult(producer.send(createMessage(KEY, "a")));
    pipeline.runForMs(10_000);
    pipeline.awaitResult(producer.send(createMessage(KEY, "b")));

    pipeline.blockReplies(application, 15_000);
    CompletableFuture<SendReceipt> unanswered = producer.send(createMessage(KEY, "c"));

    ErrorCode code = pipeline.awaitErrorCode(unanswered);
    assertThat(code == null ? unanswered.join().duplicate() : code == OUTCOME_UNKNOWN).isTrue();
    pipeline.awaitResult(producer.send(createMessage(KEY, "d")));
    pipeline.verifyEffects(Map.of(KEY, "abcd"));
  }

  @ScenarioTest
  void replayedSendIsADuplicateUntilItsSessionIsDeletedAndThenRefused(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    Message message = createMessage(KEY, "a");
    SendReceipt receipt = pipeline.awaitResult(producer.send(message));
    Supplier<CompletableFuture<List<SendReceipt>>> replay =
        () ->
            application
                .getRequests()
                .send(receipt.producerId(), receipt.epoch(), receipt.sequence(), List.of(message));

    for (int delayMs = 50; delayMs < 10_000; delayMs *= 2) {
      pipeline.runForMs(delayMs);
      CompletableFuture<List<SendReceipt>> attempt = replay.get();
      ErrorCode code = pipeline.awaitErrorCode(attempt);
      assertThat(code == null ? attempt.join().get(0).duplicate() : code == SESSION_EXPIRED)
          .isTrue();
    }
    pipeline.awaitResult(producer.closeAsync(Duration.ofSeconds(5)));
    pipeline.awaitResult(application.client().openProducer().send(createMessage(KEY, "b")));

    assertThat(pipeline.awaitErrorCode(replay.get())).isEqualTo(SESSION_EXPIRED);
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void clockJumpDoesNotExpireASessionInUse(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    String producerId = pipeline.awaitResult(producer.send(createMessage(KEY, "a"))).producerId();

    for (int count = 0; count < 40; count++) {
      for (SimulatedBroker broker : pipeline.listBrokers()) {
        broker.getProcess().shiftClocks(Duration.ofHours(3).toMillis(), 60_000);
      }
      pipeline.runForMs(100);

      assertThat(pipeline.awaitResult(producer.send(createMessage(KEY, "a"))).producerId())
          .isEqualTo(producerId);
    }
  }

  @ScenarioTest
  void savedSendWhoseRetryIsFencedIsNotReportedAsRefused(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    Producer producer = pipeline.awaitResult(application.client().openProducerAsync(NAME));
    pipeline.awaitResult(producer.send(createMessage(KEY, "a")));
    pipeline.blockReplies(application, 5000);
    CompletableFuture<SendReceipt> unanswered = producer.send(createMessage(KEY, "b"));
    pipeline.runForMs(500);

    ProducerSession successor =
        pipeline.awaitResult(pipeline.startApplication().getRequests().openProducer(NAME));

    assertThat(successor.nextSequence()).isEqualTo(3);
    assertThat(pipeline.awaitErrorCode(unanswered)).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(pipeline.awaitErrorCode(producer.send(createMessage(KEY, "c"))))
        .isEqualTo(FENCED_EPOCH);
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }
}
