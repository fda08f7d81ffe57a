package dev.tiller.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.StoredMessage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Idempotent sends and topics in every client library. */
class SendConformanceTest extends ConformanceFixture {
  @Test
  void idempotentSendIsStoredOnce() {
    runInAllLanguages(
        driver -> {
          TestQueue queue = createQueue();
          String idempotencyKey = "ü/\"\\ 🚢";
          List<String> first = driver.sendIdempotent(queue.createInput("k", "a"), idempotencyKey);
          assertThat(first).endsWith("false");
          assertThat(driver.sendIdempotent(queue.createInput("k", "a"), idempotencyKey))
              .containsExactly(first.get(0), "true");
          assertThat(driver.sendIdempotent(queue.createInput("k", "b"), idempotencyKey))
              .containsExactly("CONFLICT");
          assertThat(driver.sendIdempotent(queue.createInput("k", "b"), ""))
              .containsExactly("INVALID_REQUEST");
          assertThat(queue.peekMessages("k"))
              .map(StoredMessage::messageId)
              .containsExactly(first.get(0));
        });
  }

  @Test
  void idempotentSendWhoseResponseIsLostIsStoredOnce() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          proxy.setActions(
              "/messages", FaultyProxy.Action.DROP_RESPONSE, FaultyProxy.Action.FORWARD);
          assertThat(driver.sendIdempotent(queue.createInput("k", "a"), "order")).endsWith("true");
          assertThat(queue.peekBodies("k")).containsExactly("a");
        });
  }

  @Test
  void idempotentSendWhoseLateCopyCanBeStoredIsUnknown() {
    runThroughProxy(
        TIMEOUT,
        (driver, proxy, queue) -> {
          String lateQueue = queue.name + "-late";
          List<String> outcome =
              driver.sendIdempotent(
                  ClientProcess.Input.create(lateQueue, "k", new byte[1], Map.of()), "order");
          observer.getAdminClient().createQueue(lateQueue, QueueOptions.DEFAULT).join();
          proxy.repeatRequestsContaining(lateQueue);

          assertThat(
                  observer
                      .getAdminClient()
                      .getMessageAdmin()
                      .peekMessages(lateQueue, "k", 1)
                      .join())
              .hasSize(1);
          assertThat(outcome).containsExactly("OUTCOME_UNKNOWN");
        });
  }

  @Test
  void topicGetsSendsOutputsAndIdempotentSends() {
    runInAllLanguages(
        driver -> {
          TestQueue input = createQueue();
          TestQueue all = createQueue();
          TestQueue filtered = createQueue();
          String topic = input.name;
          driver.subscribeQueue(topic, all.name, Map.of());
          driver.subscribeQueue(topic, filtered.name, Map.of("count", "1"));

          assertThat(
                  driver.sendMessages(
                      createEvent(topic, "a"),
                      createEvent(topic + "-absent", "b"),
                      input.createInput("k", "c")))
              .containsExactly("SAVED", "QUEUE_NOT_FOUND", "SAVED");
          driver.startWorker(input.name, "#" + topic);
          all.waitForStoredCount(2);
          assertThat(driver.sendIdempotent(createEvent(topic, "d"), "event")).endsWith("false");
          driver.unsubscribeQueue(topic, all.name);
          assertThat(driver.sendMessages(createEvent(topic, "e"))).containsExactly("SAVED");

          assertThat(all.peekBodies("k")).containsExactly("a", "c", "d");
          assertThat(filtered.peekBodies("k")).containsExactly("c");
        });
  }

  private static ClientProcess.Input createEvent(String topic, String body) {
    return ClientProcess.Input.create("#" + topic, "k", body.getBytes(UTF_8), Map.of());
  }
}
