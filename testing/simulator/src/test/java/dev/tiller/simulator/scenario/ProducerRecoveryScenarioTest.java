package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.SendReceipt;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Follows "Recovering a named producer" in docs/client.md. */
class ProducerRecoveryScenarioTest {
  private static final String NAME = "relay";
  private static final int SEND_TIMEOUT_MS = 60_000;
  private static final int ROW_COUNT = 100;

  @ScenarioTest
  void resumingAfterAnOutageLongerThanTheSendTimeoutStoresEachRowOnce(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    NamedProducer producer = pipeline.awaitResult(application.client().openProducerAsync(NAME));
    List<CompletableFuture<SendReceipt>> sends = new ArrayList<>();
    for (int row = 1; row <= ROW_COUNT; row++) {
      if (row == 10) {
        isolateApplication(pipeline, application, SEND_TIMEOUT_MS * 5 / 4);
      }
      sends.add(sendRow(producer, row));
      pipeline.runForMs(row < 85 ? 1000 : 1);
    }
    pipeline.awaitResult(producer.flush());
    assertThat(sends).anyMatch(CompletableFuture::isCompletedExceptionally);

    sendRemainingRows(pipeline, reopenProducer(application, producer.getEpoch()));

    assertEachRowIsStoredOnce(pipeline);
  }

  @ScenarioTest
  void resumingAfterALateOpenFencedTheProducerStoresEachRowOnce(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    NamedProducer producer = pipeline.awaitResult(application.client().openProducerAsync(NAME));
    pipeline.awaitResult(sendRow(producer, 1));
    CompletableFuture<?> lateOpen = application.getRequests().openProducer(NAME);
    for (int row = 2; row <= 10; row++) {
      pipeline.awaitErrorCode(sendRow(producer, row));
    }
    pipeline.awaitResult(lateOpen);
    assertThat(pipeline.awaitErrorCode(sendRow(producer, 11))).isEqualTo(ErrorCode.FENCED_EPOCH);

    sendRemainingRows(pipeline, reopenProducer(application, producer.getEpoch()));

    assertEachRowIsStoredOnce(pipeline);
  }

  @ScenarioTest
  void deletedNameResumesOnlyAfterAReset(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    NamedProducer producer = pipeline.awaitResult(application.client().openProducerAsync(NAME));
    pipeline.awaitResult(sendRow(producer, 1));
    pipeline.blockReplies(application, 5000);
    CompletableFuture<SendReceipt> unanswered = sendRow(producer, 2);
    pipeline.runForMs(500);
    pipeline.awaitResult(
        pipeline.getAdmin().getProducerAdmin().deleteProducer(NAME, producer.getEpoch()));

    assertThat(pipeline.awaitErrorCode(unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(pipeline.awaitErrorCode(sendRow(producer, 3))).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(pipeline.awaitErrorCode(reopenProducer(application, producer.getEpoch())))
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
    long nextSequence = pipeline.getStats(INPUT).storedTotal() + 1;
    long epoch =
        pipeline.awaitResult(application.getRequests().resetProducer(NAME, nextSequence)).epoch();
    sendRemainingRows(pipeline, reopenProducer(application, epoch));

    assertEachRowIsStoredOnce(pipeline);
  }

  private static CompletableFuture<NamedProducer> reopenProducer(
      Application application, long previousEpoch) {
    return application.client().openProducerAsync(NAME, previousEpoch);
  }

  private static void isolateApplication(
      Pipeline pipeline, Application application, long durationMs) {
    pipeline.blockReplies(application, durationMs);
    for (SimulatedBroker broker : pipeline.listBrokers()) {
      pipeline.blockPath(application.getProcess(), broker.getProcess(), durationMs);
    }
  }

  private static void sendRemainingRows(
      Pipeline pipeline, CompletableFuture<NamedProducer> opening) {
    NamedProducer producer = pipeline.awaitResult(opening);
    List<CompletableFuture<SendReceipt>> sends = new ArrayList<>();
    for (long row = producer.getInitialSequence(); row <= ROW_COUNT; row++) {
      sends.add(sendRow(producer, row));
    }
    sends.forEach(pipeline::awaitResult);
  }

  private static CompletableFuture<SendReceipt> sendRow(NamedProducer producer, long row) {
    return producer.send(createMessage(KEY, Long.toString(row)));
  }

  private static void assertEachRowIsStoredOnce(Pipeline pipeline) {
    assertThat(
            pipeline.awaitResult(
                pipeline.getAdmin().getMessageAdmin().peekMessages(INPUT, KEY, 2 * ROW_COUNT)))
        .map(message -> Integer.valueOf(new String(message.body(), UTF_8)))
        .isEqualTo(IntStream.rangeClosed(1, ROW_COUNT).boxed().toList());
  }
}
