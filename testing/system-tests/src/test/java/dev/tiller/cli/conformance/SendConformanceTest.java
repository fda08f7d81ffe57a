package dev.tiller.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Message;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.client.admin.TopicAdmin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
  void handlerCanSendWhileItsClientCloses() {
    runInAllLanguages(
        driver -> {
          TestQueue input = createQueue();
          TestQueue output = createQueue();
          driver.sendMessages(
              ClientProcess.Input.create(
                  input.name,
                  "k",
                  "slow".getBytes(UTF_8),
                  Map.of("sleep_ms", "1500", "send_idempotent", "audit")));
          driver.startWorker(input.name, output.name);
          TestQueue.waitUntil(() -> input.readStats().ready() == 0);
          // Handlers start in the order of their deliveries.
          driver.sendMessages(input.createInput("later", ""));
          TestQueue.waitUntil(() -> !output.peekBodies("later").isEmpty());

          driver.closeClient(TIMEOUT);

          assertThat(output.peekBodies("audit")).containsExactly("slow");
          assertThat(output.peekHeaders("k", "attempt")).containsExactly("1");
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

  /** The refused message makes the HTTP clients divide their batch. */
  @Test
  void keyKeepsItsOrderAcrossTopicsAndDirectSends() {
    runInAllLanguages(
        driver -> {
          TestQueue queue = createQueue();
          List<String> topics = List.of(queue.name + "-first", queue.name + "-second");
          topics.forEach(topic -> driver.subscribeQueue(topic, queue.name, Map.of()));
          List<String> bodies = IntStream.range(0, 90).mapToObj(String::valueOf).toList();
          List<ClientProcess.Input> inputs = new ArrayList<>();
          for (int index = 0; index < bodies.size(); index++) {
            String body = bodies.get(index);
            inputs.add(
                index % 3 == 2
                    ? queue.createInput("k", body)
                    : createEvent(topics.get(index % 3), body));
            if (index % 30 == 15) {
              inputs.add(createEvent(queue.name + "-absent", "refused"));
            }
          }

          assertThat(driver.sendMessages(inputs.toArray(ClientProcess.Input[]::new)))
              .filteredOn(outcome -> !outcome.equals("SAVED"))
              .containsExactly("QUEUE_NOT_FOUND", "QUEUE_NOT_FOUND", "QUEUE_NOT_FOUND");
          assertThat(queue.peekBodies("k")).isEqualTo(bodies);
        });
  }

  @Test
  void commitKeepsTheOrderOfItsOutputsAcrossATopicAndItsQueue() {
    TestQueue input = createQueue();
    TestQueue output = createQueue();
    TopicAdmin topics = observer.getAdminClient().getTopicAdmin();
    topics.putTopic(output.name).join();
    topics.putSubscription(output.name, output.name, Map.of()).join();
    observer.openProducer().send(input.name, "k", new byte[0]).join();
    List<String> bodies = IntStream.range(0, 6).mapToObj(String::valueOf).toList();

    try (Worker worker =
        observer
            .newWorker(input.name)
            .start(
                (message, transaction) -> {
                  for (int index = 0; index < bodies.size(); index++) {
                    byte[] body = bodies.get(index).getBytes(UTF_8);
                    transaction.send(
                        index % 2 == 0
                            ? Message.toTopic(output.name, "k", body)
                            : Message.of(output.name, "k", body));
                  }
                })) {
      output.waitForStoredCount(bodies.size());
    }

    assertThat(output.peekBodies("k")).isEqualTo(bodies);
  }

  private static ClientProcess.Input createEvent(String topic, String body) {
    return ClientProcess.Input.create("#" + topic, "k", body.getBytes(UTF_8), Map.of());
  }
}
