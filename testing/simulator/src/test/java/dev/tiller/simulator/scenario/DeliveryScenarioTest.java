package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.LEASE_MS;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.AsyncHandler;
import dev.tiller.client.Handler;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

class DeliveryScenarioTest {
  private final List<ReceivedMessage> deliveries = new ArrayList<>();

  @ScenarioTest
  void commitsBeyondTheBrokersMemoryAreRefusedAndThenTakeEffectOnce(Pipeline pipeline) {
    Map<String, String> expectedStates = pipeline.saveOnManyKeys(8);
    pipeline.awaitResult(pipeline.getAdmin().createQueue("large", QueueOptions.DEFAULT));
    CompletableFuture<Void> allDelivered = new CompletableFuture<>();
    for (int index = 0; index < expectedStates.size(); index++) {
      pipeline
          .startApplication()
          .client()
          .newWorker(INPUT)
          .concurrency(1)
          .startAsync(
              (message, transaction) -> {
                deliveries.add(message);
                Pipeline.stageEffects(message, transaction);
                transaction.send("large", null, new byte[300_000]);
                return allDelivered;
              });
    }
    pipeline.runUntil(() -> deliveries.size() == expectedStates.size());

    allDelivered.complete(null);
    pipeline.runUntil(() -> pipeline.getStats("large").ready() >= expectedStates.size());

    assertThat(pipeline.readCounter("tiller.commits.overloaded")).isPositive();
    pipeline.verifyEffects(expectedStates);
    assertThat(pipeline.getStats("large").ready()).isEqualTo(expectedStates.size());
  }

  @ScenarioTest
  void nackDelaysOnlyItsKeyAndKeepsItsOrderWhileAWorkerRestarts(Pipeline pipeline) {
    Handler handler =
        (message, transaction) -> {
          deliveries.add(message);
          if (deliveries.size() == 1) {
            transaction.nack(Duration.ofSeconds(2));
          } else {
            Pipeline.stageEffects(message, transaction);
          }
        };
    Supplier<Worker> startWorker =
        () -> pipeline.startApplication().client().newWorker(INPUT).start(handler);
    pipeline.saveMessages(KEY, "01234");
    List<Worker> workers = Stream.generate(startWorker).limit(3).toList();
    pipeline.runUntil(() -> !deliveries.isEmpty());

    pipeline.awaitResult(workers.get(0).closeAsync(Duration.ofMillis(300)));
    startWorker.get();
    pipeline.saveMessages("other", "x");
    pipeline.runUntil(() -> pipeline.readState(INPUT, "other").equals("x"));

    assertThat(deliveries).map(Pipeline::decodeBody).containsExactly("0", "x");
    pipeline.verifyEffects(Map.of(KEY, "01234", "other", "x"));
  }

  @ScenarioTest
  void failuresOfAMessageNeitherRunItsSuccessorNorCountAgainstIt(Pipeline pipeline) {
    pipeline.awaitResult(
        pipeline.getAdmin().updateQueue(INPUT, QueueOptions.DEFAULT.withMaxAttempts(4)));
    pipeline.saveMessages(KEY, "abc");

    pipeline
        .startApplication()
        .client()
        .newWorker(INPUT)
        .concurrency(10)
        .start(
            (message, transaction) -> {
              deliveries.add(message);
              Pipeline.stageEffects(message, transaction);
              if (Pipeline.decodeBody(message).equals("b") && message.attempt() < 4) {
                transaction.nack(Duration.ZERO);
              }
            });
    pipeline.runUntil(() -> deliveries.size() >= 6);

    assertThat(deliveries)
        .map(message -> Pipeline.decodeBody(message) + message.attempt())
        .containsExactly("a1", "b1", "b2", "b3", "b4", "c1");
    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  @ScenarioTest
  void lostGrantsAreDeliveredAgainWhileTheirWorkerRenewsAnotherLease(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    AsyncHandler slowHandler = application.createHandler(30_000, deliveries::add);
    AsyncHandler fastHandler = application.createHandler(0, message -> {});
    application
        .client()
        .newWorker(INPUT)
        .concurrency(64)
        .leaseDuration(Duration.ofSeconds(15))
        .startAsync(
            (message, transaction) ->
                (KEY.equals(message.key()) ? slowHandler : fastHandler)
                    .handle(message, transaction));
    pipeline.saveMessages(KEY, "s");
    pipeline.runUntil(() -> !deliveries.isEmpty());

    pipeline.blockReplies(application, 4000);
    Map<String, String> expectedStates = pipeline.saveOnManyKeys(8);
    assertThat(pipeline.getStats(INPUT).leased()).isGreaterThan(1);
    pipeline.resetConnections(application);
    pipeline.replaceLeader(INPUT);
    pipeline.runForMs(20_000);

    assertThat(pipeline.getStats(INPUT).committedTotal()).isEqualTo(expectedStates.size());
    expectedStates.put(KEY, "s");
    pipeline.verifyEffects(expectedStates);
    assertThat(pipeline.getStats(INPUT).failedAttemptTotal()).isZero();
  }

  @ScenarioTest
  void messagesThatWaitBehindASlowHandlerLoseNoAttempt(Pipeline pipeline) {
    // Fast messages first, so that the worker asks for long runs.
    String bodies = "f".repeat(20) + "s".repeat(10);
    pipeline.saveMessages(KEY, bodies);
    Application application = pipeline.startApplication();

    application
        .client()
        .newWorker(INPUT)
        .startAsync(
            (message, transaction) ->
                application
                    .createHandler(
                        Pipeline.decodeBody(message).equals("s") ? 2000 : 0, deliveries::add)
                    .handle(message, transaction));
    pipeline.runForMs(2L * LEASE_MS);

    pipeline.verifyEffects(Map.of(KEY, bodies));
    assertThat(deliveries).map(ReceivedMessage::attempt).containsOnly(1);
    assertThat(pipeline.getStats(INPUT).failedAttemptTotal()).isZero();
  }

  @ScenarioTest
  void delayLongerThanTheLeaseSurvivesAFailoverWithoutAnAttempt(Pipeline pipeline) {
    for (int index = 0; index < 3; index++) {
      Application application = pipeline.startApplication();
      application
          .client()
          .newWorker(INPUT)
          .startAsync(application.createHandler(0, deliveries::add));
    }
    pipeline.saveMessage(createMessage(KEY, "a").withDelay(Duration.ofSeconds(30)));

    pipeline.runForMs(15_000);
    pipeline.replaceLeader(INPUT);
    pipeline.runForMs(12_000);

    assertThat(deliveries).isEmpty();
    pipeline.runForMs(5000);
    assertThat(deliveries).map(ReceivedMessage::attempt).containsExactly(1);
    pipeline.verifyEffects(Map.of(KEY, "a"));
  }
}
