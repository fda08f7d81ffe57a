package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.http.HttpCaller.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The topic has the name of the fixture's queue, which subscribes to it. */
class HttpTopicTest extends HttpFixture {
  private final String topicPath = "/v1/topics/" + queue;
  private final String subscriptionPath = topicPath + "/subscriptions/" + queue;

  @BeforeEach
  void createTopic() {
    http.put(topicPath, "{}").expectSuccess();
    http.put(subscriptionPath, "").expectSuccess();
  }

  @Test
  void producersCommitsAndIdempotentSendsReachEachMatchingQueue() {
    String otherPath = queuePath + "-other";
    http.put(otherPath, "").expectSuccess();
    http.put(subscriptionPath + "-other", "{'header_equals':{'type':'arrived'}}").expectSuccess();
    String event = "'key':'k','headers':{'type':'arrived'},'body':";

    sendToTopic(1, "'key':'k','body':'unfiltered'").expectSuccess();
    sendToTopic(2, event + "'sent'").expectSuccess();
    postLease(
            receiveMessage(),
            "commit",
            "{'outputs':[{'topic':'%s',%s'output'}]}".formatted(queue, event))
        .expectSuccess();
    for (boolean isRepeat : List.of(false, true)) {
      Reply reply =
          http.post(topicPath + "/messages", "{'idempotency_key':'a'," + event + "'once'}");
      assertThat(reply.expectSuccess().get("duplicate").asBoolean()).isEqualTo(isRepeat);
    }

    for (String path : List.of(queuePath, otherPath)) {
      assertThat(http.get(path + "/messages").expectSuccess().findValuesAsText("body"))
          .containsExactly("sent", "output", "once");
    }
  }

  @Test
  void changesAndDeletionsNeedTheirGuards() {
    String filter = "{'header_equals':{'type':'arrived'}}";
    http.put(subscriptionPath, "").expectSuccess();
    http.put(subscriptionPath, filter).expectProblem(428, "GUARD_REQUIRED");
    http.put(topicPath, "{'idempotency_window_ms':5000}").expectProblem(428, "GUARD_REQUIRED");
    for (String path : List.of(subscriptionPath, topicPath)) {
      http.sendRequest("DELETE", path, "").await().expectProblem(428, "GUARD_REQUIRED");
    }
    http.sendGuarded("PUT", subscriptionPath, filter).expectSuccess();
    http.sendGuarded("PUT", topicPath, "{'idempotency_window_ms':5000}").expectSuccess();

    JsonNode topic = http.get(topicPath).expectSuccess();
    assertThat(topic.get("idempotency_window_ms").asInt()).isEqualTo(5000);
    assertJson(topic.at("/subscriptions/0/header_equals"), "{'type':'arrived'}");
    http.sendGuarded("DELETE", subscriptionPath, "").expectSuccess();
    sendToTopic(1, "'headers':{'type':'arrived'},'body':'dropped'").expectSuccess();
    assertThat(readQueueField("stored_total")).isZero();
    http.sendGuarded("DELETE", topicPath, "").expectSuccess();
    assertThat(sendToTopic(2, "'body':'refused'").expectProblem(404, "QUEUE_NOT_FOUND"))
        .contains("topic \"" + queue + "\"");
  }

  @Test
  void lateUnsubscriptionDoesNotUndoALaterSubscription() {
    Reply refusal = http.sendRequest("DELETE", subscriptionPath, "").await();
    String lateUrl = ApiDescription.parseJson(refusal.body()).get("retry_url").asText();
    http.put(subscriptionPath, "").expectSuccess();

    http.sendRequest("DELETE", lateUrl, "").await().expectProblem(409, "CONFLICT");

    assertThat(http.get(topicPath).expectSuccess().get("subscription_count").asInt()).isOne();
  }

  @Test
  void subscriptionEndsWithItsQueue() {
    http.sendGuarded("DELETE", queuePath, "").expectSuccess();
    http.sendGuarded("PUT", queuePath, "").expectSuccess();

    sendToTopic(1, "'body':'dropped'").expectSuccess();

    assertThat(readQueueField("stored_total")).isZero();
    assertThat(http.get(topicPath).expectSuccess().get("subscriptions")).isEmpty();
  }

  @Test
  void topicsAreListedInPagesAndAreNoQueues() {
    http.put(topicPath + "-b", "").expectSuccess();
    String query = "?limit=1&prefix=" + queue;

    JsonNode first = http.get("/v1/topics" + query).expectSuccess();
    JsonNode second =
        http.get("/v1/topics" + query + "&after=" + first.get("next_after").asText())
            .expectSuccess();

    assertThat(first.findValuesAsText("name")).containsExactly(queue);
    assertThat(second.findValuesAsText("name")).containsExactly(queue + "-b");
    assertThat(second.get("next_after").isNull()).isTrue();
    assertThat(http.get("/v1/queues?prefix=" + queue).expectSuccess().get("queues")).hasSize(1);
    http.post(queuePath + "-b/receive", "").expectProblem(404, "QUEUE_NOT_FOUND");
    http.get(queuePath + "%23topic/messages").expectProblem(400, "INVALID_REQUEST");
  }

  @Test
  void invalidRequestsAreRefused() {
    sendToTopic(1, "'queue':'other','body':''").expectProblem(400, "INVALID_REQUEST");
    http.put(topicPath + "!", "").expectProblem(400, "INVALID_REQUEST");
    http.put(topicPath, "{'lease_ms':1000}").expectProblem(400, "INVALID_REQUEST");
    http.put(subscriptionPath + "-absent", "").expectProblem(404, "QUEUE_NOT_FOUND");
    http.put(topicPath + "-absent/subscriptions/" + queue, "")
        .expectProblem(404, "QUEUE_NOT_FOUND");
    http.put(subscriptionPath, "{'header_equals':{'a':'" + "b".repeat(1024) + "'}}")
        .expectProblem(400, "INVALID_REQUEST");
    http.post(topicPath + "/messages", "{'idempotency_key':'a','queue':'" + queue + "','body':''}")
        .expectProblem(400, "INVALID_REQUEST");
  }

  private Reply sendToTopic(long sequence, String fields) {
    return http.post(
        producerPath + "/send",
        "{'epoch':%d,'first_sequence':%d,'messages':[{'topic':'%s',%s}]}"
            .formatted(epoch, sequence, queue, fields));
  }
}
