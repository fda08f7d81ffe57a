package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.http.HttpCaller.Reply;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HttpQuotaTest extends HttpFixture {
  @Test
  void quotaRefusesSendsAndQueuesUntilItIsDeleted() {
    String path = "/v1/quotas/" + queue;
    http.put(path, "{'max_bytes':1}").expectProblem(428, "GUARD_REQUIRED");
    http.put(path, "{'max_depth':1}").expectProblem(400, "INVALID_REQUEST");
    sendMessage("'key':'k','body':'first'");
    http.sendGuarded("PUT", path, "{'max_bytes':1}").expectSuccess();
    assertThat(
            http.sendGuarded("PUT", path, "{'max_queues':1}")
                .expectSuccess()
                .get("max_bytes")
                .asLong())
        .isEqualTo(1);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                http.get("/v1/queue-metrics")
                    .body()
                    .matches("(?s).*tiller_quota_used_bytes\\{prefix=\"" + queue + "\"} [1-9].*"));
    assertThat(http.get("/v1/quotas").expectSuccess().findValuesAsText("prefix")).contains(queue);
    http.put(queuePath + "-2", "{}").expectProblem(409, "QUOTA_EXCEEDED");
    Reply refusal =
        http.post(queuePath + "/messages", "{'key':'k','body':'second','idempotency_key':'2'}");
    refusal.expectProblem(409, "QUOTA_EXCEEDED");
    assertThat(refusal.body()).contains(queue, "max_bytes");

    http.sendGuarded("DELETE", path, "").expectSuccess();
    sendMessage("'key':'k','body':'second'");
    assertThat(readQueueField("ready")).isEqualTo(2);
  }
}
