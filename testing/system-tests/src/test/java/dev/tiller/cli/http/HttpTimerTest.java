package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class HttpTimerTest extends HttpFixture {
  @Test
  void deliversOnlyTheTimerThatWasNotCancelled() {
    sendMessage("'key':'k','body':'book'");
    sendMessage("'key':'k','body':'confirm'");
    postLease(
            receiveMessage(),
            "commit",
            "{'set_timers':[{'name':'deadline','delay_ms':0},{'name':'review','delay_ms':'1s','body':'due'}]}")
        .expectSuccess();
    JsonNode confirmation = receiveMessage();
    assertThat(confirmation.has("timer_name")).isFalse();
    postLease(confirmation, "commit", "{'cancel_timers':['deadline','unknown']}").expectSuccess();

    JsonNode timer = receiveMessage();

    assertThat(timer.get("timer_name").asText()).isEqualTo("review");
    assertThat(timer.get("body").asText()).isEqualTo("due");
    assertThat(Instant.parse(timer.get("stored_at").asText()))
        .isAfter(Instant.parse(confirmation.get("stored_at").asText()));
  }

  @Test
  void workerThatDoesNotDeclareTimersIsRefused() {
    sendMessage("'key':'k','body':'book'");
    postLease(receiveMessage(), "commit", "{'set_timers':[{'name':'deadline','delay_ms':0}]}")
        .expectSuccess();

    http.post(queuePath + "/receive", "{'wait_ms':20000,'confirms_isolation':true}")
        .expectProblem(503, "UNSUPPORTED_VERSION");

    assertThat(receiveMessage().get("attempt").asInt()).isEqualTo(1);
  }

  @Test
  void invalidTimersAndDeferralsLeaveTheLeaseValid() {
    sendMessage("'key':'k','body':'book'");
    JsonNode delivery = receiveMessage();

    for (String body :
        List.of(
            "{'set_timers':[{'name':'a'}]}",
            "{'set_timers':[{'name':'a','delay_ms':-1}]}",
            "{'set_timers':[{'name':'a','delay_ms':1,'key':'other'}]}",
            "{'set_timers':[{'name':'a','delay_ms':1}],'cancel_timers':['a']}",
            "{'cancel_timers':['']}",
            "{'cancel_timers':[{}]}",
            "{'cancel_timers':'a'}")) {
      postLease(delivery, "commit", body).expectProblem(400, "INVALID_REQUEST");
    }
    postLease(delivery, "nack", "{'action':'defer'}").expectProblem(400, "INVALID_REQUEST");

    postLease(delivery, "nack", "{'action':'defer','delay_ms':10}").expectSuccess();
    assertThat(receiveMessage().get("attempt").asInt()).isEqualTo(1);
  }

  @Test
  void expiredMessagesMoveToTheDeadLetterQueue() {
    http.put(queuePath + "-dead", "{}").expectSuccess();
    JsonNode settings =
        http.sendGuarded(
                "PUT",
                queuePath,
                "{'message_ttl_ms':'1h','max_deliveries_per_s':5,'dead_letter_queue':'"
                    + queue
                    + "-dead'}")
            .expectSuccess();
    assertThat(settings.get("message_ttl_ms").asLong()).isEqualTo(3_600_000);
    assertThat(settings.get("max_deliveries_per_s").asLong()).isEqualTo(5);
    postSend(epoch, 1, "'body':'quote','ttl_ms':-1").expectProblem(400, "INVALID_REQUEST");

    sendMessage("'body':'quote','ttl_ms':100");

    JsonNode deadLetter = receiveMessages(queuePath + "-dead", "{'wait_ms':20000}").get(0);
    assertThat(deadLetter.at("/headers/tiller-error").asText()).contains("expired");
    assertThat(readQueueField("expired_total")).isEqualTo(1);
  }
}
