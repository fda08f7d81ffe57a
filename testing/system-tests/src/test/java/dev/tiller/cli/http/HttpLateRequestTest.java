package dev.tiller.cli.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.http.HttpCaller.Reply;
import dev.tiller.localcluster.LocalBroker;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The guards of the administrative requests that can arrive late or repeated. */
class HttpLateRequestTest extends HttpFixture {
  @Test
  void resumedBrokerDropsTheWritesOfCallersThatHaveLeft() throws IOException {
    sendMessage("'body':''");
    List<String> requestLines =
        List.of(
            "DELETE " + http.fetchRetryUrl("DELETE", queuePath, ""),
            "POST " + http.fetchRetryUrl("POST", queuePath + "/purge", ""),
            "PUT " + queuePath + "-new",
            "POST " + http.fetchRetryUrl("POST", producerPath + "/open", ""),
            "DELETE " + http.fetchRetryUrl("DELETE", producerPath, ""));
    LocalBroker broker = cluster.getBroker(0);
    broker.getProcess().pause();
    try {
      for (String line : requestLines) {
        abandonRequest(broker, line);
      }
    } finally {
      broker.getProcess().resume();
    }

    await()
        .during(Duration.ofSeconds(1))
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .until(() -> readQueueField("ready") == 1);
    assertThat(http.get(producerPath).expectSuccess().get("epoch").asLong()).isEqualTo(epoch);
    http.get(queuePath + "-new").expectProblem(404, "QUEUE_NOT_FOUND");
  }

  @Test
  void copiesOfADeletionKeepALaterQueue() {
    String retryUrl = http.fetchRetryUrl("DELETE", queuePath, "");
    assertThat(retryUrl).startsWith(queuePath + "?id=" + readQueueField("id") + "&ticket=");
    http.sendRequest("DELETE", retryUrl, "").await().expectSuccess();
    http.get(queuePath).expectProblem(404, "QUEUE_NOT_FOUND");
    http.sendGuarded("PUT", queuePath, "").expectSuccess();

    http.sendRequest("DELETE", queuePath, "").await().expectProblem(428, "GUARD_REQUIRED");
    http.sendRequest("DELETE", retryUrl, "").await().expectSuccess();

    http.get(queuePath).expectSuccess();
  }

  @Test
  void copiesOfAPurgeKeepALaterMessage() {
    String retryUrl = http.fetchRetryUrl("POST", queuePath + "/purge", "");
    http.post(retryUrl, "").expectSuccess();
    sendMessage("'body':''");

    http.post(queuePath + "/purge", "").expectProblem(428, "GUARD_REQUIRED");
    http.post(retryUrl, "").expectProblem(409, "CONFLICT");

    assertThat(readQueueField("ready")).isEqualTo(1);
  }

  /** A later queue of the same name may be on the ticket's shard, as some of these queues are. */
  @Test
  void purgesTicketIsInvalidForAnotherQueueId() {
    for (int index = 0; index < 64; index++) {
      String otherPath = queuePath + "-" + index;
      http.put(otherPath, "").expectSuccess();
      String retryUrl = http.fetchRetryUrl("POST", queuePath + "/purge", "");

      http.post(otherPath + "/purge?" + retryUrl.substring(retryUrl.indexOf("ticket=")), "")
          .expectProblem(409, "CONFLICT");
      http.sendGuarded("DELETE", otherPath, "").expectSuccess();
    }
  }

  @Test
  void copiesOfAnUpdateKeepALaterSetting() {
    String retryUrl = http.fetchRetryUrl("PUT", queuePath, "{'max_attempts':7}");
    http.put(retryUrl, "{'max_attempts':7}").expectSuccess();
    http.sendGuarded("PUT", queuePath, "{'max_attempts':8}").expectSuccess();

    http.put(queuePath, "{'max_attempts':7}").expectProblem(428, "GUARD_REQUIRED");
    http.put(retryUrl, "{'max_attempts':7}").expectProblem(409, "CONFLICT");

    assertThat(readQueueField("max_attempts")).isEqualTo(8);
  }

  @Test
  void copiesOfAProducersDeletionAndResetKeepItsLaterSequence() {
    String reset = http.fetchRetryUrl("POST", producerPath + "/reset", "{'next_sequence':1}");
    String deletion = http.fetchRetryUrl("DELETE", producerPath, "");
    assertThat(deletion).startsWith(producerPath + "?epoch=" + epoch + "&ticket=");
    http.sendRequest("DELETE", deletion, "").await().expectSuccess();
    epoch =
        http.sendGuarded("POST", producerPath + "/open", "").expectSuccess().get("epoch").asLong();

    http.post(producerPath + "/reset", "{'next_sequence':501}")
        .expectProblem(428, "GUARD_REQUIRED");
    http.post(reset, "{'next_sequence':1}").expectProblem(409, "CONFLICT");
    sendMessage("'body':''");
    http.sendRequest("DELETE", producerPath, "").await().expectProblem(428, "GUARD_REQUIRED");
    http.sendGuarded("DELETE", deletion, "").expectProblem(409, "CONFLICT");

    JsonNode session = http.sendGuarded("POST", producerPath + "/open", "").expectSuccess();
    assertThat(session.get("next_sequence").asLong()).isEqualTo(2);
  }

  @Test
  void creationAndUnchangedSettingsNeedNoGuard() {
    for (String body : List.of("{'max_attempts':7}", "{'max_attempts':7}", "")) {
      assertThat(http.put(queuePath + "-new", body).expectSuccess().get("max_attempts").asInt())
          .isEqualTo(7);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"/v1/queues/%s-late", "/v1/topics/%s-late", "/v1/topics/%s/subscriptions/%<s"})
  void copyOfACreationDoesNotUndoADeletion(String pathFormat) {
    http.put("/v1/topics/" + queue, "").expectSuccess();
    String path = pathFormat.formatted(queue);
    http.put(path, "").expectSuccess();
    http.sendGuarded("DELETE", path, "").expectSuccess();

    http.put(path, "").expectProblem(428, "GUARD_REQUIRED");

    http.sendGuarded("PUT", path, "").expectSuccess();
    http.put(path, "").expectSuccess();
  }

  @Test
  void copyOfAnOpenDoesNotFenceALaterOne() {
    String body = "{'previous_epoch':" + epoch + "}";
    http.post(producerPath + "/open", body).expectSuccess();
    epoch =
        http.sendGuarded("POST", producerPath + "/open", body)
            .expectSuccess()
            .get("epoch")
            .asLong();

    http.post(producerPath + "/open", body).expectProblem(428, "GUARD_REQUIRED");
    http.post(producerPath + "/open", "").expectProblem(428, "GUARD_REQUIRED");

    sendMessage("'body':''");
  }

  @Test
  @ExpectedToFail(
      value = "The request needs no guard, and lists the parked keys when it arrives",
      withExceptions = AssertionError.class)
  void copyOfARetryOfAllParkedKeysLeavesALaterOneParked() {
    http.post(queuePath + "/retry", "").expectSuccess();
    sendMessage("'key':'later','body':''");
    postLease(receiveMessage(), "nack", "{'action':'park'}").expectSuccess();

    http.post(queuePath + "/retry", "");

    assertThat(readQueueField("parked_keys")).isEqualTo(1);
  }

  @Test
  void copyOfARedriveMovesNoLaterMessage() {
    http.put(queuePath + "-target", "").expectSuccess();
    String body = "{'target_queue':'" + queue + "-target'}";
    sendMessage("'body':''");
    String retryUrl = http.fetchRetryUrl("POST", queuePath + "/redrive", body);
    String result = "{'message_count':1,'complete':true}";
    assertJson(http.post(retryUrl, body).expectSuccess(), result);
    sendMessage("'body':''");

    http.post(queuePath + "/redrive", body).expectProblem(428, "GUARD_REQUIRED");
    assertJson(http.post(retryUrl, body).expectSuccess(), result);

    assertThat(readQueueField("ready")).isEqualTo(1);
  }

  @Test
  void retryUrlKeepsTheOtherParameters() {
    String purge = queuePath + "/purge?after=&ID=" + readQueueField("id");
    assertThat(http.fetchRetryUrl("POST", purge, "")).startsWith(purge + "&ticket=");
    String deletion = producerPath + "?epoch=" + epoch;
    assertThat(http.fetchRetryUrl("DELETE", deletion, "")).startsWith(deletion + "&ticket=");

    sendMessage("'body':''");
    assertJson(
        http.sendGuarded("POST", purge + "&Ticket=", "").expectSuccess(),
        "{'message_count':1,'complete':true}");
  }

  @Test
  void requestWithAnIdDoesNotAffectALaterQueueOfTheSameName() {
    String query = "?id=" + readQueueField("id");
    http.sendGuarded("DELETE", queuePath + query, "").expectSuccess();
    http.sendGuarded("PUT", queuePath, "").expectSuccess();
    sendMessage("'body':''");

    http.sendRequest("DELETE", queuePath + query, "").await().expectSuccess();
    http.post(queuePath + "/purge" + query, "").expectProblem(409, "CONFLICT");
    assertThat(readQueueField("ready")).isEqualTo(1);
  }

  @Test
  void copyOfAWriteWithATicketIsRefusedAfterALaterWrite() {
    String update = writeWithTicket("PUT", queuePath, "{'max_attempts':7}");
    String open = writeWithTicket("POST", producerPath + "/open", "");
    String reset = writeWithTicket("POST", producerPath + "/reset", "{'next_sequence':501}");
    String purge = writeWithTicket("POST", queuePath + "/purge", "");
    http.sendGuarded("PUT", queuePath, "{'max_attempts':8}").expectSuccess();
    epoch =
        http.sendGuarded("POST", producerPath + "/reset", "{'next_sequence':1}")
            .expectSuccess()
            .get("epoch")
            .asLong();
    sendMessage("'body':''");

    for (Reply copy :
        List.of(
            http.put(update, "{'max_attempts':7}"),
            http.post(open, ""),
            http.post(reset, "{'next_sequence':501}"),
            http.post(purge, ""))) {
      assertThat(copy.expectProblem(409, "CONFLICT")).contains("ticket");
    }
    sendMessage("'body':''");
    assertThat(readQueueField("ready")).isEqualTo(2);
    assertThat(readQueueField("max_attempts")).isEqualTo(8);
    http.put(queuePath + "?ticket=!", "").expectProblem(400, "INVALID_REQUEST");
  }

  @Test
  void lateDeletionWithATicketIsRefusedAfterALaterWrite() {
    String queueQuery = "?id=" + readQueueField("id") + "&ticket=";
    String producerQuery = "?epoch=" + epoch + "&ticket=";
    Reply refusal = http.sendRequest("DELETE", queuePath + queueQuery, "").await();
    refusal.expectProblem(409, "CONFLICT");
    String ticket = ApiDescription.parseJson(refusal.body()).get("ticket").asText();

    http.sendGuarded("PUT", queuePath, "{'max_attempts':8}").expectSuccess();

    for (String path : List.of(queuePath + queueQuery + ticket, producerPath + producerQuery)) {

      assertThat(http.sendRequest("DELETE", path, "").await().expectProblem(409, "CONFLICT"))
          .contains("ticket");
    }
    for (String path : List.of(queuePath, producerPath)) {
      http.sendRequest("DELETE", path + "?ticket=", "")
          .await()
          .expectProblem(428, "GUARD_REQUIRED");
    }
    sendMessage("'body':''");
    assertThat(readQueueField("ready")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"retry", "discard"})
  void unknownFieldRefusesARequestForAHead(String action) {
    sendMessage("'key':'k','body':''");
    postLease(receiveMessage(), "nack", "{'action':'park'}").expectSuccess();
    String reference =
        http.get(queuePath + "/keys/k").expectSuccess().get("head_reference").asText();

    http.post("/v1/heads/" + reference + "/" + action, "{'dry_run':true}")
        .expectProblem(400, "INVALID_REQUEST");
    assertThat(readQueueField("parked_keys")).isEqualTo(1);
  }

  @Test
  void firstRequestOfARedriveCanBeRepeatedWithItsCursorAndIsAudited() {
    http.put(queuePath + "-target", "").expectSuccess();
    sendMessage("'body':''");
    JsonNode cursor =
        http.post(queuePath + "/redrive", "{'max_messages':0}").expectSuccess().get("cursor");
    String body = "{'target_queue':'%s-target','cursor':%s}".formatted(queue, cursor);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertJson(
          http.post(queuePath + "/redrive", body).expectSuccess(),
          "{'message_count':1,'complete':true}");
      sendMessage("'body':''");
    }

    assertThat(readQueueField("ready")).isEqualTo(2);
    await()
        .untilAsserted(
            () ->
                assertThat(cluster.getBrokers())
                    .anySatisfy(
                        broker ->
                            assertThat(broker.getLogFile())
                                .content()
                                .contains("action=redrive_step count=1 queue=" + queue)));
  }

  /**
   * Starts with an empty ticket, as the clients do, and returns the URI of the request that
   * succeeded.
   */
  private String writeWithTicket(String method, String path, String body) {
    String ticket = "";
    while (true) {
      String uri = path + "?ticket=" + ticket;
      Reply reply = http.sendRequest(method, uri, body).await();
      if (reply.status() == 200) {
        assertThat(ticket).isNotEmpty();
        return uri;
      }
      reply.expectProblem(409, "CONFLICT");
      ticket = ApiDescription.parseJson(reply.body()).get("ticket").asText();
    }
  }

  private static void abandonRequest(LocalBroker broker, String requestLine) throws IOException {
    URI url = URI.create(broker.getHttpUrl());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      String request =
          "%s HTTP/1.1\r\nHost: %s\r\nContent-Length: 0\r\n\r\n"
              .formatted(requestLine, url.getAuthority());
      socket.getOutputStream().write(request.getBytes(US_ASCII));
    }
  }
}
