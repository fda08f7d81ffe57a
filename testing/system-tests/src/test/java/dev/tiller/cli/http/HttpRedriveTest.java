package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.http.HttpCaller.Reply;
import dev.tiller.client.TillerClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpRedriveTest extends HttpFixture {
  private final String deadLetterQueue = queue + "-dead";
  private final String deadLetterPath = queuePath + "-dead";
  private final String settings =
      "{'max_attempts':1,'dead_letter_queue':'" + deadLetterQueue + "'}";

  @BeforeEach
  void configureDeadLettering() {
    http.put(deadLetterPath, "").expectSuccess();
    // Unlike an update, a new queue has its settings on every broker from the start.
    http.sendGuarded("DELETE", queuePath, "").expectSuccess();
    http.sendGuarded("PUT", queuePath, settings).expectSuccess();
  }

  @Test
  void continuedRedriveMovesEachDeadLetterOnceWhileTheWorkerStillFails() {
    List<String> deliveredIds = new CopyOnWriteArrayList<>();
    IntStream.range(0, 20).forEach(index -> sendMessage("'key':'k" + index % 5 + "','body':''"));
    try (TillerClient client = TillerClient.connect(cluster.getBootstrap())) {
      client
          .newWorker(queue)
          .concurrency(5)
          .start(
              (message, transaction) -> {
                deliveredIds.add(message.messageId());
                transaction.nack(Duration.ZERO);
              });

      int movedCount = 0;
      JsonNode cursor = null;
      do {
        awaitDeadLetters(20);
        JsonNode reply = postRedrive("{'max_messages':7,'cursor':" + cursor + "}").expectSuccess();
        movedCount += reply.get("message_count").asInt();
        cursor = reply.get("cursor");
      } while (cursor != null);
      assertThat(movedCount).isEqualTo(20);
      awaitDeadLetters(20);
    }

    assertThat(deliveredIds)
        .hasSize(40)
        .allMatch(id -> Collections.frequency(deliveredIds, id) == 2);
  }

  @Test
  void deletedSourceIsReportedWithTheCountOfTheOthersAndCanBeCreatedAgain() {
    String otherPath = queuePath + "-other";
    http.put(otherPath, settings).expectSuccess();
    sendMessage("'body':''");
    postLease(receiveMessage(), "commit", "{'outputs':[{'queue':'" + queue + "-other','body':''}]}")
        .expectSuccess();
    postLease(receiveMessages(otherPath, "{'wait_ms':20000}").get(0), "nack", "").expectSuccess();
    sendMessage("'body':''");
    postLease(receiveMessage(), "nack", "").expectSuccess();
    awaitDeadLetters(2);
    http.sendGuarded("DELETE", otherPath, "").expectSuccess();

    assertOneSkip(postRedrive("{}"), 1, "QUEUE_NOT_FOUND");
    assertOneSkip(postRedrive("{}"), 0, "QUEUE_NOT_FOUND");
    http.sendGuarded("PUT", otherPath, "").expectSuccess();
    assertJson(postRedrive("{}").expectSuccess(), "{'message_count':1,'complete':true}");
  }

  @Test
  void skipThatUsesUpACursorIsNoRefusal() {
    sendMessage("'body':''");
    postLease(receiveMessage(), "nack", "").expectSuccess();
    awaitDeadLetters(1);
    http.sendGuarded("DELETE", queuePath, "").expectSuccess();
    JsonNode cursor = postRedrive("{'max_messages':0}").expectSuccess().get("cursor");

    assertOneSkip(postRedrive("{'cursor':" + cursor + "}"), 0, "QUEUE_NOT_FOUND");
  }

  @Test
  void sourceHeaderOfASenderSelectsNoDestination() {
    String message =
        "{'queue':'%s','body':'','headers':{'tiller-source-queue':'%s'}}"
            .formatted(deadLetterQueue, queue);
    http.post(
            producerPath + "/send",
            "{'epoch':%d,'first_sequence':1,'messages':[%s]}".formatted(epoch, message))
        .expectSuccess();

    assertOneSkip(postRedrive("{}"), 0, "INVALID_REQUEST");

    assertThat(readQueueField("ready")).isZero();
  }

  private static void assertOneSkip(Reply reply, int movedCount, String errorCode) {
    JsonNode result = reply.expectSuccess();
    assertThat(Stream.of("/message_count", "/skipped_count", "/complete", "/error/code"))
        .map(field -> result.at(field).asText())
        .containsExactly(Integer.toString(movedCount), "1", "false", errorCode);
  }

  private Reply postRedrive(String body) {
    return http.sendGuarded(
        "POST", deadLetterPath + "/redrive", body.replace(",'cursor':null", ""));
  }

  private void awaitDeadLetters(int expectedCount) {
    await()
        .until(
            () -> http.get(deadLetterPath).expectSuccess().get("ready").asInt() == expectedCount);
  }
}
