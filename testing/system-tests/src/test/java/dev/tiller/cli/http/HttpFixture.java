package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.http.HttpCaller.Reply;
import dev.tiller.localcluster.LocalCluster;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** Gives each test a new queue, and an open producer of the same name. */
@ExtendWith(SharedCluster.class)
abstract class HttpFixture {
  final String queue = "http-" + UUID.randomUUID();
  final String queuePath = "/v1/queues/" + queue;
  final String producerPath = "/v1/producers/" + queue;
  LocalCluster cluster;
  HttpCaller http;
  long epoch;
  private long nextSequence = 1;

  @BeforeEach
  void createQueue(LocalCluster sharedCluster) {
    cluster = sharedCluster;
    http = HttpCaller.forBroker(cluster.getBroker(0));
    http.put(queuePath, "").expectSuccess();
    epoch = http.post(producerPath + "/open", "").expectSuccess().get("epoch").asLong();
  }

  String formatSend(long sendEpoch, long sequence, String messageFields) {
    return "{'epoch':%d,'first_sequence':%d,'messages':[{'queue':'%s',%s}]}"
        .formatted(sendEpoch, sequence, queue, messageFields);
  }

  Reply postSend(long sendEpoch, long sequence, String messageFields) {
    return http.post(producerPath + "/send", formatSend(sendEpoch, sequence, messageFields));
  }

  void sendMessage(String messageFields) {
    postSend(epoch, nextSequence++, messageFields).expectSuccess();
  }

  JsonNode receiveMessages(String path, String options) {
    return http.post(path + "/receive", options).expectSuccess().get("deliveries");
  }

  JsonNode receiveMessage() {
    JsonNode deliveries = receiveMessages(queuePath, "{'wait_ms':20000}");
    assertThat(deliveries).hasSize(1);
    return deliveries.get(0);
  }

  static String formatLeasePath(JsonNode delivery, String action) {
    return "/v1/leases/" + delivery.get("lease").asText() + "/" + action;
  }

  Reply postLease(JsonNode delivery, String action, String body) {
    return http.post(formatLeasePath(delivery, action), body);
  }

  JsonNode readState(String encodedKey) {
    return http.get(queuePath + "/keys/" + encodedKey + "/state").expectSuccess();
  }

  long readQueueField(String name) {
    return http.get(queuePath).expectSuccess().get(name).asLong();
  }

  static void assertJson(JsonNode actual, String expected) {
    assertThat(actual).hasToString(expected.replace('\'', '"'));
  }
}
