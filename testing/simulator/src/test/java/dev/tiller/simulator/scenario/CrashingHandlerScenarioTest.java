package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static dev.tiller.simulator.scenario.Pipeline.decodeBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.StateChange;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Messages whose handler ends the process, among others whose handlers take longer. */
class CrashingHandlerScenarioTest {
  private static final String DEAD = "dead";
  private static final String POISON = "poison";
  private static final int MAX_ATTEMPTS = 3;
  private static final int CONCURRENCY = 8;
  private static final int CRASH_DELAY_MS = 300;
  private static final int HANDLER_MS = 1000;

  private int crashCount;

  @ScenarioTest
  void workerDeadLettersOnlyTheMessagesThatCrashIt(Pipeline pipeline) {
    configureQueues(pipeline);
    for (int index = 0; index < 2 * CONCURRENCY; index++) {
      String body = index % 7 == 0 ? POISON : "healthy";
      String queue = index % 2 == 0 ? INPUT : OUTPUT;
      pipeline.saveMessage(Message.of(queue, body + index, body.getBytes(UTF_8)));
    }

    restartUntilDrained(
        pipeline,
        application ->
            application
                .client()
                .newWorker(INPUT, OUTPUT)
                .concurrency(CONCURRENCY)
                .startAsync(
                    (message, transaction) -> handleMessage(pipeline, application, message)));

    assertThat(listDeadLetterKeys(pipeline))
        .containsExactlyInAnyOrder("poison0", "poison7", "poison14");
    assertThat(crashCount).isLessThanOrEqualTo(3 * MAX_ATTEMPTS);
  }

  @ScenarioTest
  void concurrentReceivesDeadLetterOnlyTheMessageThatCrashesTheirProcess(Pipeline pipeline) {
    configureQueues(pipeline);
    pipeline.saveMessage(Pipeline.createMessage(POISON, POISON));
    pipeline.saveOnManyKeys(CONCURRENCY - 1);

    restartUntilDrained(
        pipeline,
        application ->
            IntStream.range(0, CONCURRENCY)
                .forEach(index -> receiveInLoop(pipeline, application, INPUT)));

    assertThat(listDeadLetterKeys(pipeline)).containsExactly(POISON);
    assertThat(crashCount).isEqualTo(MAX_ATTEMPTS);
  }

  @ScenarioTest
  void receivesFromSeveralShardsAndQueuesDeadLetterOnlyTheCrashingMessage(Pipeline pipeline) {
    configureQueues(pipeline);
    int queueId = pipeline.awaitResult(pipeline.getAdmin().getQueue(INPUT)).id();
    pipeline.awaitResult(
        pipeline
            .getAdmin()
            .splitShard(pipeline.findShard(INPUT).shardId(), RouteKeys.ofHash(queueId, 1 << 31)));
    pipeline.runForMs(Pipeline.LEASE_MS);
    pipeline.saveMessage(Pipeline.createMessage(POISON, POISON));
    pipeline.saveOnManyKeys(CONCURRENCY - 1);
    pipeline.saveMessage(Message.of(OUTPUT, "healthy", new byte[0]));

    restartUntilDrained(
        pipeline,
        application -> {
          receiveInLoop(pipeline, application, OUTPUT);
          IntStream.range(0, CONCURRENCY)
              .forEach(index -> receiveInLoop(pipeline, application, INPUT));
        });

    assertThat(listDeadLetterKeys(pipeline)).containsExactly(POISON);
    assertThat(crashCount).isEqualTo(MAX_ATTEMPTS);
  }

  @Test
  void crashUsesTheOnlyAttemptOfEveryMessageThatItsWorkerHolds() {
    assertThat(listDeadLettersAfterCrashes(/* maxAttempts= */ 1))
        .containsExactlyInAnyOrder(POISON, "healthy");
  }

  @Test
  void crashSparesALastAttemptAfterANack() {
    assertThat(listDeadLettersAfterCrashes(/* maxAttempts= */ 2)).containsExactly(POISON);
  }

  /** The handler nacks every attempt of the healthy message but the last. */
  private List<String> listDeadLettersAfterCrashes(int maxAttempts) {
    Pipeline pipeline = createPipelineWithHealthyMessage(maxAttempts);
    pipeline.saveMessage(Pipeline.createMessage(POISON, POISON));

    restartUntilDrained(
        pipeline,
        application ->
            application
                .client()
                .newWorker(INPUT)
                .concurrency(CONCURRENCY)
                .startAsync(
                    (message, transaction) -> {
                      if (message.attempt() < maxAttempts && !decodeBody(message).equals(POISON)) {
                        transaction.nack(Duration.ZERO);
                        return CompletableFuture.completedFuture(null);
                      }
                      return handleMessage(pipeline, application, message);
                    }));

    return listDeadLetterKeys(pipeline);
  }

  @Test
  void crashUsesAnIsolatedAttemptThatItsCallerRunsBesideAnotherReceive() {
    Pipeline pipeline = createPipelineWithHealthyMessage(2);
    // An earlier crash, which leaves the healthy message one attempt.
    pipeline.awaitResult(
        pipeline
            .startApplication()
            .getRequests()
            .receive(INPUT, ReceiveOptions.DEFAULT.withWaitTime(Duration.ofHours(1))));
    pipeline.runForMs(2 * Pipeline.LEASE_MS);
    pipeline.saveMessage(Pipeline.createMessage(POISON, POISON));

    restartUntilDrained(
        pipeline,
        application ->
            IntStream.range(0, 2).forEach(index -> receiveInLoop(pipeline, application, INPUT)));

    assertThat(listDeadLetterKeys(pipeline)).containsExactlyInAnyOrder(POISON, "healthy");
  }

  private static Pipeline createPipelineWithHealthyMessage(int maxAttempts) {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    configureQueues(pipeline);
    pipeline.awaitResult(
        pipeline.getAdmin().updateQueue(INPUT, QueueOptions.DEFAULT.withMaxAttempts(maxAttempts)));
    pipeline.saveMessage(Pipeline.createMessage("healthy", "healthy"));
    return pipeline;
  }

  private static void configureQueues(Pipeline pipeline) {
    pipeline.awaitResult(pipeline.getAdmin().createQueue(DEAD, QueueOptions.DEFAULT));
    QueueOptions options =
        QueueOptions.DEFAULT.withMaxAttempts(MAX_ATTEMPTS).withDeadLetterQueue(DEAD);
    pipeline.awaitResult(pipeline.getAdmin().updateQueue(INPUT, options));
    pipeline.awaitResult(pipeline.getAdmin().updateQueue(OUTPUT, options));
  }

  private void restartUntilDrained(Pipeline pipeline, Consumer<Application> starter) {
    while (!isDrained(pipeline)) {
      int earlierCrashCount = crashCount;
      starter.accept(pipeline.startApplication());
      pipeline.runUntil(
          () -> {
            pipeline.runForMs(HANDLER_MS);
            return crashCount > earlierCrashCount || isDrained(pipeline);
          });
    }
  }

  private static boolean isDrained(Pipeline pipeline) {
    return Stream.of(INPUT, OUTPUT)
        .map(pipeline::getStats)
        .allMatch(stats -> stats.ready() + stats.leased() == 0);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The loop continues after either outcome.
  private void receiveInLoop(Pipeline pipeline, Application application, String queue) {
    LowLevelClient requests = application.getRequests();
    requests
        .receive(queue, ReceiveOptions.DEFAULT.withWaitTime(Duration.ofHours(1)))
        .thenApply(deliveries -> deliveries.get(0))
        .thenCompose(
            delivery ->
                handleMessage(pipeline, application, delivery)
                    .thenCompose(
                        unused -> requests.commit(delivery.lease(), StateChange.KEEP, List.of())))
        .whenComplete((receipt, failure) -> receiveInLoop(pipeline, application, queue));
  }

  private CompletableFuture<Void> handleMessage(
      Pipeline pipeline, Application application, ReceivedMessage message) {
    if (decodeBody(message).equals(POISON)) {
      application
          .thread()
          .schedule(
              CRASH_DELAY_MS,
              () -> {
                crashCount++;
                application.getProcess().kill();
                pipeline.resetConnections(application);
              });
    }
    return CompletableFuture.runAsync(
        () -> {}, task -> application.thread().schedule(HANDLER_MS, task));
  }

  private static List<String> listDeadLetterKeys(Pipeline pipeline) {
    pipeline.runForMs(HANDLER_MS);
    return pipeline
        .awaitResult(pipeline.getAdmin().getMessageAdmin().peekMessages(DEAD, null, 100))
        .stream()
        .map(StoredMessage::key)
        .toList();
  }
}
