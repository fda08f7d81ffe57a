package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class HttpAdministrationTest extends HttpFixture {
  @Test
  void selectsAStuckMessageByItsId() {
    for (String fields : List.of("'body':'a'", "'body':'b'", "'key':'k','body':'c'")) {
      sendMessage(fields);
      JsonNode delivery = receiveMessage();
      String path = queuePath + "/messages?message_id=" + delivery.get("message_id").asText();
      http.get(path).expectProblem(404, "NOT_FOUND");
      postLease(delivery, "nack", "{'action':'park'}").expectSuccess();

      assertThat(http.get(path).expectSuccess().findValues("body"))
          .containsExactly(delivery.get("body"));
      http.get(path + "&key=k").expectProblem(400, "INVALID_REQUEST");
    }
  }

  @Test
  void updatesListsPurgesAndDeletesQueue() {
    http.sendGuarded("PUT", queuePath, "{'lease_ms':100}").expectSuccess();
    assertThat(
            http.sendGuarded("PUT", queuePath, "{'max_attempts':3}")
                .expectSuccess()
                .get("lease_ms")
                .asInt())
        .isEqualTo(100);
    assertThat(
            http.get("/v1/queues?search=" + queue.toUpperCase(Locale.ROOT))
                .expectSuccess()
                .findValuesAsText("name"))
        .containsExactly(queue);
    assertThat(
            http.get("/v1/queues?counts=true&search=" + queue)
                .expectSuccess()
                .findValuesAsText("parked_keys"))
        .containsExactly("0");

    sendMessage("'body':'unkeyed'");
    assertJson(
        http.sendGuarded("POST", queuePath + "/purge", "").expectSuccess(),
        "{'message_count':1,'complete':true}");
    assertThat(readQueueField("ready")).isZero();

    http.sendGuarded("DELETE", queuePath, "").expectSuccess();
    http.get(queuePath).expectProblem(404, "QUEUE_NOT_FOUND");
    http.get(queuePath + "/keys/k/state").expectProblem(404, "QUEUE_NOT_FOUND");
    http.post(queuePath + "/receive", "").expectProblem(404, "QUEUE_NOT_FOUND");
    postSend(epoch, 2, "'body':''").expectProblem(404, "QUEUE_NOT_FOUND");
  }

  @Test
  void servesQueueThatWasRecreatedThroughAnotherBroker() {
    sendMessage("'key':'k','body':'old'");
    recreateQueue();
    assertJson(readState("k"), "{'state':null}");
    recreateQueue();
    assertThat(readQueueField("ready")).isZero();
    recreateQueue();
    assertThat(receiveMessages(queuePath, "{}")).isEmpty();
    recreateQueue();
    sendMessage("'key':'k','body':'new'");
    assertThat(receiveMessage().get("body").asText()).isEqualTo("new");
  }

  @Test
  void redrivesDeadLetteredMessage() {
    String deadLetterPath = queuePath + "-dead";
    http.put(deadLetterPath, "").expectSuccess();
    http.sendGuarded(
            "PUT", queuePath, "{'max_attempts':1,'dead_letter_queue':'" + queue + "-dead'}")
        .expectSuccess();
    sendMessage("'key':'k','body':'poison'");
    postLease(receiveMessage(), "nack", "{'error':'failed'}").expectSuccess();
    await().until(() -> http.get(deadLetterPath).expectSuccess().get("ready").asInt() == 1);

    assertJson(
        http.sendGuarded("POST", deadLetterPath + "/redrive", "{}").expectSuccess(),
        "{'message_count':1,'complete':true}");
    assertThat(receiveMessage().get("body").asText()).isEqualTo("poison");
  }

  @Test
  void refusedRedriveReturnsMessagesWithoutCountingAttempt() {
    sendMessage("'key':'k','body':'healthy'");
    JsonNode reply = http.sendGuarded("POST", queuePath + "/redrive", "{}").expectSuccess();
    assertThat(reply.at("/error/code").asText()).isEqualTo("INVALID_REQUEST");
    http.post(queuePath + "/redrive", "{'target_queue':'missing'}")
        .expectProblem(404, "QUEUE_NOT_FOUND");

    assertThat(readQueueField("leased")).isZero();
    assertThat(receiveMessage().get("attempt").asInt()).isEqualTo(1);
  }

  @Test
  void servesProbesDescriptionAndConsole() {
    assertThat(http.get("/healthz").status()).isEqualTo(200);
    await().until(() -> http.get("/readyz").status() == 200);
    assertThat(http.get("/openapi.json").expectSuccess().get("openapi").asText()).startsWith("3.");
    assertThat(http.get("/").headers().get("Content-Type")).startsWith("text/html");
    assertThat(http.get("/v1/cluster").expectSuccess().get("brokers")).hasSize(3);
  }

  @Test
  void exportsEveryMetricThatTheAlertsAndTheManualName() throws IOException {
    sendMessage("'body':'a'");
    String text =
        Files.readString(Path.of("../../cli/src/main/distribution/deploy/alerts.yml"))
            + Files.readString(Path.of("../../docs/operations.md"));
    List<String> names =
        Pattern.compile("\\b(tiller|jvm|process)_\\w+")
            .matcher(text)
            .results()
            .map(match -> match.group())
            // It needs TLS. CertificateRenewalTest reads it.
            .filter(name -> !name.equals("tiller_certificate_remaining_seconds"))
            .toList();
    String metrics = http.get("/metrics").body() + http.get("/v1/queue-metrics").body();
    assertThat(names)
        .isNotEmpty()
        .isSubsetOf(metrics.lines().map(line -> line.replaceFirst("[ {].*", "")).toList());
    assertThat(http.get("/metrics").body()).doesNotContain(queue);
  }

  private void recreateQueue() {
    HttpCaller other = HttpCaller.forBroker(cluster.getBroker(1));
    other.sendGuarded("DELETE", queuePath, "").expectSuccess();
    other.sendGuarded("PUT", queuePath, "").expectSuccess();
  }

  @Test
  void deletionProtectionRefusesDeletionAndPurge() {
    sendMessage("'body':'a'");
    http.sendGuarded("PUT", queuePath, "{'deletion_protection':true}").expectSuccess();
    http.sendGuarded("PUT", queuePath, "{'max_attempts':3}").expectSuccess();

    http.sendGuarded("DELETE", queuePath, "").expectProblem(409, "CONFLICT");
    http.sendGuarded("POST", queuePath + "/purge", "").expectProblem(409, "CONFLICT");
    assertThat(readQueueField("ready")).isEqualTo(1);

    http.sendGuarded("PUT", queuePath, "{'deletion_protection':false}").expectSuccess();
    http.sendGuarded("DELETE", queuePath, "").expectSuccess();
  }

  @Test
  void listsStatesInPages() {
    for (String key : List.of("a", "b", "c")) {
      sendMessage("'body':'','key':'" + key + "'");
      postLease(receiveMessage(), "commit", "{'state':'state-" + key + "'}").expectSuccess();
    }

    JsonNode first = http.get(queuePath + "/states?limit=2").expectSuccess();
    JsonNode second =
        http.get(queuePath + "/states?after=" + first.get("next_after").asText()).expectSuccess();

    List<String> states = new ArrayList<>(first.findValuesAsText("state"));
    assertThat(states).hasSize(2);
    states.addAll(second.findValuesAsText("state"));
    assertThat(states).containsExactlyInAnyOrder("state-a", "state-b", "state-c");
    assertThat(second.get("next_after").isNull()).isTrue();
  }
}
