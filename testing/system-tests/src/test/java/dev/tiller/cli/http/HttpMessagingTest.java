package dev.tiller.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.protocol.Limits;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpMessagingTest extends HttpFixture {
  private static final String MESSAGE = "'key':'k','body':'first'";

  @Test
  void oneCommitCoversSeveralMessagesAndReleaseCountsNoAttempt() {
    for (int index = 0; index < 3; index++) {
      sendMessage("'key':'k','body':'" + index + "'");
    }
    JsonNode run =
        receiveMessages(queuePath, "{'max_messages':3,'max_messages_per_key':3,'wait_ms':20000}");
    assertThat(run.findValuesAsText("lease_ms")).containsExactly("30000", "30000", "30000");

    postLease(run.get(0), "commit", "{'message_count':4}").expectProblem(400, "INVALID_REQUEST");
    postLease(run.get(0), "commit", "{'message_count':0}").expectProblem(400, "INVALID_REQUEST");
    postLease(run.get(0), "commit", "{'message_count':2,'state':'s'}").expectSuccess();
    postLease(run.get(2), "release", "").expectSuccess();

    JsonNode delivery = receiveMessage();
    assertThat(delivery.get("body").asText()).isEqualTo("2");
    assertThat(delivery.get("state").asText()).isEqualTo("s");
    assertThat(delivery.get("attempt").asInt()).isEqualTo(1);
  }

  @Test
  void deduplicatesSendsAcrossEpochsAndRefusesGapsAndFencedEpochs() {
    assertJson(
        postSend(epoch, 1, MESSAGE).expectSuccess(),
        "{'results':[{'sequence':1,'duplicate':false}]}");
    postSend(epoch, 3, MESSAGE).expectProblem(409, "SEQUENCE_GAP");

    JsonNode session = http.sendGuarded("POST", producerPath + "/open", "").expectSuccess();
    assertThat(session.get("next_sequence").asLong()).isEqualTo(2);
    postSend(epoch, 2, MESSAGE).expectProblem(409, "FENCED_EPOCH");
    assertJson(
        postSend(session.get("epoch").asLong(), 1, MESSAGE).expectSuccess(),
        "{'results':[{'sequence':1,'duplicate':true}]}");
    assertThat(http.get(producerPath).expectSuccess().get("epoch")).isEqualTo(session.get("epoch"));
    assertThat(readQueueField("ready")).isEqualTo(1);
  }

  @Test
  void commitsStateAndOutputsOnceThroughAnyBroker() {
    http.put(queuePath + "-out", "{}").expectSuccess();
    sendMessage(MESSAGE + ",'headers':{'trace':'7'}");
    JsonNode delivery = receiveMessage();
    assertThat(delivery.get("lease").asText()).matches("[A-Za-z0-9_-]+");
    assertThat(delivery.get("fencing_token").isIntegralNumber()).isTrue();
    assertThat(delivery.get("state").isNull()).isTrue();
    assertThat(
            Stream.of("/key", "/body", "/attempt", "/headers/trace")
                .map(field -> delivery.at(field).asText()))
        .containsExactly("k", "first", "1", "7");
    assertThat(readQueueField("leased")).isEqualTo(1);

    String commit =
        "{'state':'booked','outputs':[{'queue':'" + queue + "-out','key':'c','body':'invoice'}]}";
    for (LocalBroker broker : cluster.getBrokers()) {
      http = HttpCaller.forBroker(broker);
      assertJson(
          postLease(delivery, "commit", commit).expectSuccess(),
          "{'duplicate':" + (broker.getIndex() > 0) + "}");
      assertJson(readState("k"), "{'state':'booked'}");
    }
    assertThat(http.get(queuePath + "-out/messages").expectSuccess().findValuesAsText("body"))
        .containsExactly("invoice");
  }

  @Test
  void keepsOmittedStateAndDeletesNullState() {
    for (String commit : List.of("{'state':'set'}", "{}", "")) {
      sendMessage(MESSAGE);
      postLease(receiveMessage(), "commit", commit).expectSuccess();
      assertJson(readState("k"), "{'state':'set'}");
    }
    for (String commit : List.of("{'state':''}", "{'state_base64':'/wA='}", "{'state':null}")) {
      sendMessage(MESSAGE);
      postLease(receiveMessage(), "commit", commit).expectSuccess();
      assertJson(readState("k"), commit);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/b", "a b+c", "100%", "%41", "a/../b", "?#&;", "Göteborg-🚢"})
  void readsStateOfKeyWithReservedCharacters(String key) {
    sendMessage("'key':'" + key + "','body_base64':'/wA='");
    JsonNode delivery = receiveMessage();
    assertThat(delivery.get("key").asText()).isEqualTo(key);
    assertThat(delivery.get("body_base64").asText()).isEqualTo("/wA=");
    postLease(delivery, "commit", "{'state':'" + key + "'}").expectSuccess();
    assertThat(readState(URLEncoder.encode(key, UTF_8).replace("+", "%20")).get("state").asText())
        .isEqualTo(key);
  }

  @Test
  void deliversOneMessagePerKeyByDefault() {
    sendMessage(MESSAGE);
    sendMessage("'key':'k','body':'second'");
    assertThat(receiveMessages(queuePath, "{'max_messages':10}").findValuesAsText("body"))
        .containsExactly("first");
    assertThat(receiveMessages(queuePath, "{'wait_ms':100}")).isEmpty();
  }

  @Test
  void longPollReturnsMessageThatBecomesDueLater() {
    sendMessage(MESSAGE + ",'delay_ms':300");
    assertThat(receiveMessage().get("body").asText()).isEqualTo("first");
  }

  @Test
  void staleLeaseChangesNothing() {
    sendMessage(MESSAGE);
    JsonNode stale = receiveMessages(queuePath, "{'lease_ms':100}").get(0);
    JsonNode current = receiveMessage();
    assertThat(current.get("message_id")).isEqualTo(stale.get("message_id"));
    assertThat(current.get("fencing_token").asLong())
        .isGreaterThan(stale.get("fencing_token").asLong());

    postLease(stale, "commit", "{'state':'stale'}").expectProblem(409, "LEASE_EXPIRED");
    postLease(stale, "renew", "{'lease_ms':100}").expectProblem(409, "LEASE_EXPIRED");
    postLease(stale, "nack", "{'delay_ms':0}").expectProblem(409, "LEASE_EXPIRED");
    assertJson(postLease(current, "commit", "{}").expectSuccess(), "{'duplicate':false}");
    assertJson(readState("k"), "{'state':null}");
  }

  @Test
  void renewExtendsLeaseAndNackRedelivers() {
    assertThat(readQueueField("retry_backoff_ms")).isEqualTo(100);
    sendMessage(MESSAGE);
    JsonNode delivery = receiveMessage();
    assertJson(postLease(delivery, "renew", "{'lease_ms':600000}").expectSuccess(), "{}");
    assertThat(http.get(queuePath + "/keys/k").expectSuccess().get("remaining_ms").asLong())
        .isGreaterThan(300_000);
    assertJson(postLease(delivery, "nack", "{'delay_ms':0}").expectSuccess(), "{}");
    assertThat(receiveMessage().get("attempt").asInt()).isEqualTo(2);
  }

  @Test
  void commitRefusedForItsContentLeavesLeaseValid() {
    sendMessage(MESSAGE);
    JsonNode delivery = receiveMessage();
    postLease(delivery, "commit", "{'state':'s','outputs':[{'queue':'absent','body':''}]}")
        .expectProblem(404, "QUEUE_NOT_FOUND");
    postLease(delivery, "commit", "{'state':'" + "s".repeat(Limits.MAX_STATE_BYTES + 1) + "'}")
        .expectProblem(413, "TOO_LARGE");
    assertJson(postLease(delivery, "commit", "{}").expectSuccess(), "{'duplicate':false}");
    assertJson(readState("k"), "{'state':null}");
  }

  @Test
  void batchReportsTheResultOfEachCommit() {
    sendMessage(MESSAGE);
    String lease = receiveMessage().get("lease").asText();
    String batch = "{'commits':[{'lease':'malformed'},{'lease':'" + lease + "','state':'s'}]}";
    for (boolean duplicate : List.of(false, true)) {
      JsonNode results = http.post("/v1/commits", batch).expectSuccess().get("results");
      assertThat(results.at("/0/code").asText()).isEqualTo("INVALID_REQUEST");
      assertJson(results.get(1), "{'duplicate':" + duplicate + "}");
    }
    assertJson(readState("k"), "{'state':'s'}");
  }

  @Test
  void batchCommitsTheMessagesOfOneKeyInOrder() {
    Stream.of("1", "2", "3").forEach(body -> sendMessage("'key':'k','body':'" + body + "'"));
    List<String> commits = new ArrayList<>();
    for (JsonNode delivery :
        receiveMessages(queuePath, "{'max_messages':3,'max_messages_per_key':3}")) {
      String outputs = commits.isEmpty() ? "{'queue':'" + queue + "','body':'output'}" : "";
      commits.add(
          "{'lease':%s,'state':%s,'chained_state':true,'outputs':[%s]}"
              .formatted(delivery.get("lease"), delivery.get("body"), outputs));
    }
    JsonNode reply = http.post("/v1/commits", "{'commits':" + commits + "}").expectSuccess();
    assertThat(reply.findValuesAsText("duplicate"))
        .as(reply.toString())
        .containsExactly("false", "false", "false");
    assertJson(readState("k"), "{'state':'3'}");
  }

  @Test
  void workerThatAddsToEachDeliveredStateLosesNoUpdate() {
    Stream.of(10, 20, 30, 40).forEach(body -> sendMessage("'key':'k','body':" + body));

    while (readQueueField("ready") > 0) {
      for (JsonNode delivery :
          receiveMessages(queuePath, "{'max_messages':10,'max_messages_per_key':10}")) {
        assertThat(delivery.get("attempt").asInt()).isEqualTo(1);
        int sum = delivery.get("state").asInt() + delivery.get("body").asInt();
        postLease(delivery, "commit", "{'state':" + sum + "}");
      }
    }

    assertJson(readState("k"), "{'state':'100'}");
  }

  @Test
  void nackCanDeadLetterAtOnce() {
    http.put(queuePath + "-dead", "").expectSuccess();
    http.sendGuarded("PUT", queuePath, "{'dead_letter_queue':'" + queue + "-dead'}")
        .expectSuccess();
    sendMessage("'key':'k','body':'a'");
    JsonNode delivery = receiveMessage();

    postLease(delivery, "nack", "{'action':'park','delay_ms':1}")
        .expectProblem(400, "INVALID_REQUEST");
    postLease(delivery, "nack", "{'action':'dead_letter','error':'malformed'}").expectSuccess();

    assertThat(receiveMessages(queuePath + "-dead", "{'wait_ms':20000}").toString())
        .contains("malformed");
  }
}
