package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.flow.FlowSettings;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.testsupport.RecordingCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogDelayTest {
  private static final int SEND_COUNT = 300;

  private final TestCluster cluster =
      new TestCluster(
          new QueueServiceSettings(
              TestCluster.TIMING,
              QueueServiceSettings.DEFAULT.sizes(),
              TestCluster.PREPARES,
              new FlowSettings(64_000, 10_000)),
          64 << 20);

  @ParameterizedTest
  @CsvSource({"0, 300, 300", "20, 300, 300", "600, 30, 240"})
  void longDelayOfADestinationLimitsTheSendsOfItsSource(
      int backlogDelayMs, int minStoredCount, int maxStoredCount) {
    reportBacklogDelay(cluster.getShard(BILLING), backlogDelayMs);
    cluster.sendToKeys(DISPATCH, "k", SEND_COUNT, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 0);
    TestProducer producer = cluster.openProducer(AUDIT);
    List<RecordingCall> sends = new ArrayList<>();

    for (int sequence = 1; sequence <= SEND_COUNT; sequence++) {
      commitOutput(worker, BILLING);
      sends.add(producer.send(sequence, createMessage(AUDIT, "k", "x".repeat(4000))));
      cluster.loop.advanceMs(10);
    }

    assertThat(sends.stream().filter(RecordingCall::isEnded).toList())
        .allMatch(send -> send.getFinalResponse().hasSend())
        .hasSizeBetween(minStoredCount, maxStoredCount);
  }

  @Test
  void shardReportsAPartOfItsDestinationsDelayToItsSources() {
    reportBacklogDelay(cluster.getShard(TRACKING), 100);
    List<Integer> reportedDelaysMs = new ArrayList<>();
    interceptResponses(
        cluster.getShard(BILLING), response -> reportedDelaysMs.add(response.getBacklogDelayMs()));
    cluster.sendToKeys(DISPATCH, "k", 30, 0);
    TestWorker dispatchWorker = cluster.subscribeWorker(DISPATCH, 0);
    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 0);

    for (int index = 0; index < 30; index++) {
      commitOutput(dispatchWorker, BILLING);
      commitOutput(billingWorker, TRACKING);
      cluster.loop.advanceMs(10);
    }

    assertThat(reportedDelaysMs).startsWith(0).endsWith(80);
  }

  private static void commitOutput(TestWorker worker, int queueId) {
    worker.addCredit(1);
    worker.takeGrants().forEach(grant -> worker.commit(grant, createMessage(queueId, "k", "x")));
  }

  private void reportBacklogDelay(TestShard destination, int delayMs) {
    interceptResponses(destination, response -> response.setBacklogDelayMs(delayMs));
  }

  private void interceptResponses(
      TestShard destination, Consumer<TransferResponse.Builder> action) {
    destination.transferInterceptor =
        call -> {
          RecordingCall copy = new RecordingCall(call.getBody(), call.getPrincipal());
          destination.service.onCall(copy);
          cluster.loop.schedule(
              1,
              () -> {
                Response.Builder response = copy.getFinalResponse().toBuilder();
                action.accept(response.getTransferBuilder());
                call.respond(response);
              });
        };
  }
}
