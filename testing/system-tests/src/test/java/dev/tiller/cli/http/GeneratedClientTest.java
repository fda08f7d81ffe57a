package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.protocol.Limits;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Sends what clients generated from openapi.json send. {@link ApiDescription} checks the replies.
 */
class GeneratedClientTest extends HttpFixture {
  @Test
  void updateWithDeclaredDefaultsKeepsOtherSettings() {
    http.sendGuarded("PUT", queuePath, "{'max_attempts':3,'max_depth':5000000000}").expectSuccess();
    ObjectNode update = JsonNodeFactory.instance.objectNode();
    http.get("/openapi.json")
        .expectSuccess()
        .at("/components/schemas/QueueOptions/properties")
        .forEachEntry(
            (name, schema) ->
                schema.optional("default").ifPresent(value -> update.set(name, value)));

    JsonNode settings =
        http.sendGuarded("PUT", queuePath, update.put("lease_ms", 700).toString()).expectSuccess();

    assertThat(settings.get("lease_ms").asInt()).isEqualTo(700);
    assertThat(settings.get("max_attempts").asInt()).isEqualTo(3);
    assertThat(settings.get("max_depth").asLong()).isEqualTo(5_000_000_000L);
  }

  @Test
  void acceptsNullAsOptionalBody() {
    http.put(queuePath, "null").expectSuccess();
    sendMessage("'key':'k','body':''");
    JsonNode delivery = receiveMessage();
    assertThat(receiveMessages(queuePath, "null\n")).isEmpty();
    postLease(delivery, "renew", "null").expectSuccess();
    postLease(delivery, "commit", "null {'state':'s'}").expectProblem(400, "INVALID_REQUEST");
    postLease(delivery, "commit", "null").expectSuccess();
    http.sendGuarded("POST", queuePath + "/purge", "null").expectSuccess();
    http.post(producerPath + "/send", "null").expectProblem(400, "INVALID_REQUEST");
  }

  /** A generated client cannot always distinguish an omitted field from a null one. */
  @Test
  void deletesStateWithoutNull() {
    sendMessage("'key':'k','body':''");
    sendMessage("'key':'k','body':''");
    postLease(receiveMessage(), "commit", "{'state':'s','delete_state':false}").expectSuccess();
    JsonNode delivery = receiveMessage();
    assertJson(delivery.get("state"), "'s'");

    postLease(delivery, "commit", "{'state':'t','delete_state':true}")
        .expectProblem(400, "INVALID_REQUEST");
    postLease(delivery, "commit", "{'delete_state':true}").expectSuccess();
    assertJson(readState("k"), "{'state':null}");
  }

  @Test
  void refusesEmptyPathParameter() {
    for (String path :
        List.of(queuePath + "/keys//state", queuePath + "/keys/", "/v1/queues//keys")) {
      assertThat(http.get(path).expectProblem(400, "INVALID_REQUEST")).contains("empty");
    }
  }

  @Test
  void describesDeadLetterWithAddedHeaders() {
    String deadLetterPath = queuePath + "-dead";
    http.put(deadLetterPath, "").expectSuccess();
    http.sendGuarded(
            "PUT", queuePath, "{'max_attempts':1,'dead_letter_queue':'" + queue + "-dead'}")
        .expectSuccess();
    sendMessage(
        IntStream.range(0, Limits.MAX_HEADER_COUNT)
            .mapToObj(index -> "'h" + index + "':''")
            .collect(Collectors.joining(",", "'body_base64':'/w==','headers':{", "}")));
    postLease(receiveMessage(), "nack", "{}").expectSuccess();

    JsonNode deadLetter = receiveMessages(deadLetterPath, "{'wait_ms':20000}").get(0);
    JsonNode peeked = http.get(deadLetterPath + "/messages").expectSuccess().at("/messages/0");

    assertThat(deadLetter.get("headers")).hasSizeGreaterThan(Limits.MAX_HEADER_COUNT);
    assertThat(peeked.get("headers")).isEqualTo(deadLetter.get("headers"));
  }

  @Test
  void describesInspectionAndRepair() {
    http.sendGuarded("PUT", queuePath, "{'max_attempts':1}").expectSuccess();
    sendMessage("'key':'k','body':''");
    for (String action : List.of("retry", "discard")) {
      JsonNode delivery = receiveMessage();
      assertJson(http.get(queuePath + "/keys/k").expectSuccess().get("status"), "'LEASED'");
      postLease(delivery, "nack", "{'error':'failed'}").expectSuccess();
      JsonNode key = http.get(queuePath + "/keys?stuck=true").expectSuccess().at("/keys/0");
      http.post("/v1/heads/" + key.get("head_reference").asText() + "/" + action, "")
          .expectSuccess();
    }
    assertJson(http.get(queuePath + "/keys/k").expectSuccess().get("status"), "'EMPTY'");
    assertJson(http.get(producerPath).expectSuccess().get("next_sequence"), "2");
    http.get("/v1/cluster/metrics").expectSuccess();
  }
}
