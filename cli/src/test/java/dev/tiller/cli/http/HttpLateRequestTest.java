package dev.tiller.cli.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.http.HttpCaller.Reply;
import dev.tiller.verifier.cluster.LocalBroker;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The guards of the administrative requests that can arrive late or repeated. */
class HttpLateRequestTest extends HttpFixture {
  private static final String UNGUARDED_COPY =
      "Without id or ticket, a copy has the bytes of a new request";

  @Test
  void resumedBrokerDropsTheWritesOfCallersThatHaveLeft() throws IOException {
    sendMessage("'body':''");
    LocalBroker broker = cluster.getBroker(0);
    broker.getProcess().pause();
    try {
      for (String line :
          List.of(
              "DELETE " + queuePath,
              "POST " + queuePath + "/purge",
              "PUT " + queuePath + "-new",
              "POST " + producerPath + "/open",
              "DELETE " + producerPath)) {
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
  @ExpectedToFail(value = UNGUARDED_COPY, withExceptions = AssertionFailedError.class)
  void copyOfAnUnguardedDeletionKeepsALaterQueue() {
    http.sendRequest("DELETE", queuePath, "").await().expectSuccess();
    http.put(queuePath, "").expectSuccess();

    http.sendRequest("DELETE", queuePath, "").await();

    assertThat(http.get(queuePath).status()).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(value = UNGUARDED_COPY, withExceptions = AssertionFailedError.class)
  void copyOfAnUnguardedPurgeKeepsALaterMessage() {
    http.post(queuePath + "/purge", "").expectSuccess();
    sendMessage("'body':''");

    http.post(queuePath + "/purge", "");

    assertThat(readQueueField("ready")).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(value = UNGUARDED_COPY, withExceptions = AssertionFailedError.class)
  void copyOfAnUnguardedUpdateKeepsALaterSetting() {
    http.put(queuePath, "{'max_attempts':7}").expectSuccess();
    http.put(queuePath, "{'max_attempts':8}").expectSuccess();

    http.put(queuePath, "{'max_attempts':7}");

    assertThat(readQueueField("max_attempts")).isEqualTo(8);
  }

  @Test
  void requestWithAnIdDoesNotAffectALaterQueueOfTheSameName() {
    String query = "?id=" + readQueueField("id");
    http.sendRequest("DELETE", queuePath + query, "").await().expectSuccess();
    http.put(queuePath, "").expectSuccess();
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
    http.put(queuePath, "{'max_attempts':8}").expectSuccess();
    epoch =
        http.post(producerPath + "/reset", "{'next_sequence':1}")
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

    http.put(queuePath, "{'max_attempts':8}").expectSuccess();

    for (String path : List.of(queuePath + queueQuery + ticket, producerPath + producerQuery)) {

      assertThat(http.sendRequest("DELETE", path, "").await().expectProblem(409, "CONFLICT"))
          .contains("ticket");
    }
    for (String path : List.of(queuePath, producerPath)) {
      http.sendRequest("DELETE", path + "?ticket=", "")
          .await()
          .expectProblem(400, "INVALID_REQUEST");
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

  /** Follows docs/http.md, and returns the URI of the request that succeeded. */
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
