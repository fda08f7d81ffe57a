package dev.tiller.cli.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Message;
import dev.tiller.client.admin.QueueOptions;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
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
