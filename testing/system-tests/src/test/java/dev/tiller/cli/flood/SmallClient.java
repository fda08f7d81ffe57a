package dev.tiller.cli.flood;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.http.HttpCaller;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A client with a queue of its own, which a flooded broker must go on serving. */
final class SmallClient {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final QueueOptions QUEUE_OPTIONS = QueueOptions.DEFAULT.withLeaseDuration(TIMEOUT);

  private final LocalCluster cluster;
  private final LocalBroker broker;
  private final String queue;
  private int messageCount;

  SmallClient(LocalCluster cluster, LocalBroker broker, String queue) {
    this.cluster = cluster;
    this.broker = broker;
    this.queue = queue;
  }

  /**
   * Sends, receives, commits and reads over new connections, the last time after {@code duration}.
   */
  String processMessages(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    HttpCaller http = HttpCaller.forBroker(broker);
    List<Long> roundsMs = new ArrayList<>();
    try (TillerClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build()) {
      Producer producer = client.openProducer();
      long startNanos;
      do {
        startNanos = System.nanoTime();
        processMessage(producer, client.getLowLevelClient(), http);
        roundsMs.add((System.nanoTime() - startNanos) / 1_000_000);
      } while (startNanos < endNanos);
    }
    roundsMs.sort(null);
    return "%d rounds, median %d ms, slowest %d ms"
        .formatted(
            roundsMs.size(), roundsMs.get(roundsMs.size() / 2), roundsMs.get(roundsMs.size() - 1));
  }

  void verifyThatNoBrokerExited() {
    for (LocalBroker member : cluster.getBrokers()) {
      assertThat(member.isAlive()).as(member::readLogTail).isTrue();
    }
  }

  private void processMessage(Producer producer, LowLevelClient operations, HttpCaller http) {
    String text = "message " + messageCount++;
    producer.send(queue, "key", text.getBytes(UTF_8)).join();
    Delivery delivery =
        operations.receive(queue, ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT)).join().get(0);
    operations.commit(delivery.lease(), StateChange.set(delivery.body()), List.of()).join();
    JsonNode reply =
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .failFast(this::verifyThatNoBrokerExited)
            .ignoreExceptions()
            .until(
                () -> http.get("/v1/queues/" + queue + "/keys/key/state"),
                response -> response.status() == 200)
            .expectSuccess();
    assertThat(reply.get("state").asText()).isEqualTo(text);
  }
}
