package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class HttpMonitoringTest extends HttpFixture {
  @Test
  void deliverableKeysOmitTheMessagesOfAParkedKey() {
    sendMessage("'key':'parked','body':''");
    postLease(receiveMessage(), "nack", "{'action':'park'}").expectSuccess();
    for (String key : List.of("parked", "other", "other")) {
      sendMessage("'key':'" + key + "','body':''");
    }

    assertThat(readQueueField("ready")).isEqualTo(4);
    assertThat(readQueueField("deliverable_keys")).isEqualTo(1);
    assertThat(http.get(queuePath).expectSuccess().get("deliverable_keys_exact").asBoolean())
        .isTrue();
    assertThat(http.get("/v1/queue-metrics?prefix=" + queue).body())
        .contains("tiller_queue_deliverable_keys{queue=\"" + queue + "\"} 1\n");
  }

  @Test
  void everyMetricHasAHelpText() {
    for (int index = 0; index < 3; index++) {
      String text = HttpCaller.forBroker(cluster.getBroker(index)).get("/metrics").body();
      List<String> names =
          Pattern.compile("# TYPE (tiller_\\w+)")
              .matcher(text)
              .results()
              .map(match -> match.group(1))
              .toList();

      assertThat(names).contains("tiller_messages_stored_total");
      assertThat(
              names.stream()
                  .filter(
                      name -> !Pattern.compile("# HELP " + name + " +\\S").matcher(text).find()))
          .as(
              "metrics without a help text; add a line for each to metric-help.properties in the broker module")
          .isEmpty();
    }
  }

  @Test
  void ranksQueuesAndExportsABoundedNumberOfThem() {
    http.put(queuePath + "-b", "").expectSuccess();
    sendMessage("'body':'a'");
    sendMessage("'body':'b'");
    http.post(
            producerPath + "/send", formatSend(epoch, 3, "'body':'c'").replace(queue, queue + "-b"))
        .expectSuccess();
    String filter = "?prefix=" + queue;

    assertThat(http.get("/v1/queue-ranking" + filter).expectSuccess().findValuesAsText("ready"))
        .containsExactly("2", "1");
    assertThat(http.get("/v1/queues/" + queue).expectSuccess().findValuesAsText("oldest_age_exact"))
        .containsExactly("true");
    assertThat(http.get("/v1/queue-metrics" + filter).body())
        .contains("tiller_queue_oldest_age_exact{queue=\"" + queue + "\"} 1\n")
        .contains("tiller_queue_stored_total{queue=\"" + queue + "-b\"} 1\n");
    assertThat(http.get("/v1/queue-metrics" + filter + "&limit=1").body())
        .contains("tiller_queue_ready_messages{queue=\"" + queue + "\"} 2\n")
        .doesNotContain(queue + "-b");
    assertThat(http.get("/metrics").body()).doesNotContain(queue);
    assertThat(http.get("/v1/queue-ranking?sort=size").expectProblem(400, "INVALID_REQUEST"))
        .contains("depth, age, parked, rate");
    assertThat(http.get("/v1/queue-metrics?limit=1001").expectProblem(400, "INVALID_REQUEST"))
        .contains("1000");
  }

  @Test
  void listsWorkerAndRetriesItsParkedKey() {
    http.sendGuarded("PUT", queuePath, "{'max_attempts':1}").expectSuccess();
    sendMessage("'key':'..','body':'a'");
    JsonNode delivery = receiveMessage();

    assertThat(http.get(queuePath + "/workers").expectSuccess().findValuesAsText("host"))
        .containsExactly("127.0.0.1");
    postLease(delivery, "nack", "").expectSuccess();
    assertThat(http.get(queuePath + "/keys?key=..").expectSuccess().findValuesAsText("status"))
        .containsExactly("PARKED");
    assertThat(http.get(queuePath + "/keys?after=x").expectProblem(400, "INVALID_REQUEST"))
        .contains("cursor");
    assertJson(
        http.post(queuePath + "/retry", "").expectSuccess(), "{'key_count':1,'next_after':null}");
    assertThat(readQueueField("parked_keys")).isZero();
  }
}
