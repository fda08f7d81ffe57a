package dev.tiller.cli.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.admin.QueueOptions;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the HTTP clients do while the broker behind their only URL cannot serve them. */
class OutageConformanceTest extends ConformanceFixture {
  @Test
  void brokerMakesAnyClientReconnectAfterStatus503() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getBroker(1).getHttpUrl() + "/v1/queues"))
            .header("Tiller-Cluster-Id", "another")
            .build();

    HttpResponse<Void> response =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.discarding());

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.headers().firstValue("Connection")).contains("close");
  }

  @Test
  void producerAndWorkerLeaveTheConnectionsOfACutOffBroker() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, input) -> {
          TestQueue output = createQueue();
          driver.sendMessages(input.createInput("k", "a"));
          driver.startWorker(input.name, output.name);
          output.waitForStoredCount(1);

          proxy.refuseExistingConnections();

          assertThat(driver.sendMessages(input.createInput("k", "b"))).containsExactly("SAVED");
          output.waitForStoredCount(2);
        });
  }

  @Test
  void retriesOfAnOpenShareAnEpoch() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          long epoch = observer.getLowLevelClient().openProducer(queue.name).join().epoch();
          proxy.dropNextSuccess(() -> {});

          assertThat(driver.openProducer(queue.name, 0))
              .containsExactly(String.valueOf(epoch + 1), "1");
        });
  }

  @Test
  void retryOfAnOpenDoesNotFenceALaterOpen() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          CompletableFuture<NamedProducer> holder = new CompletableFuture<>();
          proxy.dropNextSuccess(() -> holder.complete(observer.openProducer(queue.name)));

          assertThat(driver.openProducer(queue.name, 0)).containsExactly("OUTCOME_UNKNOWN");
          holder.join().send(queue.name, "k", new byte[0]).join();
        });
  }

  @Test
  void handlersDecisionOutlastsTheSendTimeout() {
    runThroughProxy(
        Duration.ofMillis(100),
        (driver, proxy, output) -> {
          // No renewal or expiry occurs during the test.
          TestQueue input =
              createQueue(QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMinutes(10)));
          observer
              .openProducer()
              .send(Message.of(input.name, "k", new byte[0]).withHeader("park", "needs review"))
              .join();
          proxy.refusePaths("/nack");
          driver.startWorker(input.name, output.name);
          // The backoff allows at most 5 attempts within one timeout.
          TestQueue.waitUntil(
              () ->
                  proxy.getRequests().stream()
                          .filter(request -> request.path().endsWith("/nack"))
                          .count()
                      > 10);
          proxy.forwardAll();

          input.waitForError("k", "needs review");
        });
  }
}
