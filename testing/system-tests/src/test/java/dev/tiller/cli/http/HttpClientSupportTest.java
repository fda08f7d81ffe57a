package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The requests with which a client library settles a failed send and keeps its leases. */
class HttpClientSupportTest extends HttpFixture {
  private static final String BODY = "'body':'order'";

  @Test
  void closeTellsWhetherASequenceIsStored() {
    JsonNode session = http.post("/v1/producers", "").expectSuccess();
    String path = "/v1/producers/" + session.get("id").asText();
    http.post(path + "/send", formatSend(1, 1, BODY)).expectSuccess();

    http.post(path + "/close", "{'unstored_sequence':-1}").expectProblem(400, "INVALID_REQUEST");
    http.post(path + "/close", "{'unstored_sequence':1}").expectProblem(409, "CONFLICT");
    http.post(path + "/send", formatSend(1, 2, BODY)).expectSuccess();
    http.post(path + "/close", "{'unstored_sequence':3}").expectSuccess();
    http.post(path + "/close", "{'unstored_sequence':3}").expectSuccess();

    http.post(path + "/send", formatSend(1, 3, BODY)).expectProblem(409, "FENCED_EPOCH");
    http.post(path + "/close", "").expectSuccess();
    http.post(path + "/close", "{'unstored_sequence':1}").expectProblem(409, "SESSION_EXPIRED");
  }

  @Test
  void expiredSessionReportsItsMinimumIdleTime() {
    String path =
        "/v1/producers/" + http.post("/v1/producers", "").expectSuccess().get("id").asText();
    http.post(path + "/close", "").expectSuccess();

    assertThat(
            List.of(
                http.post(path + "/send", formatSend(1, 1, BODY)),
                http.post(path + "/close", "{'unstored_sequence':1}")))
        .map(reply -> ApiDescription.parseJson(reply.body()).path("min_idle_ms").asLong())
        .containsOnly(3_600_000L);
  }

  @Test
  void renewalsOfABatchSucceedOrFailSeparately() {
    sendMessage(BODY);
    sendMessage(BODY);
    JsonNode committed = receiveMessage();
    postLease(committed, "commit", "").expectSuccess();
    String body =
        "{'renewals':[{'lease':'%s'},{'lease':'%s','lease_ms':90000}]}"
            .formatted(committed.get("lease").asText(), receiveMessage().get("lease").asText());

    JsonNode results = http.post("/v1/renewals", body).expectSuccess().get("results");

    assertThat(results.at("/0/code").asText()).isEqualTo("LEASE_EXPIRED");
    assertJson(results.get(1), "{'remaining_ms':90000}");
    http.post("/v1/renewals", "{'renewals':[{}]}").expectProblem(400, "INVALID_REQUEST");
  }

  @Test
  void isolatedDeliveryThatWasNotConfirmedCostsNoAttempt() {
    http.sendGuarded("PUT", queuePath, "{'max_attempts':2}").expectSuccess();
    sendMessage(BODY);
    String options = "{'wait_ms':20000,'lease_ms':1000,'confirms_isolation':true}";
    assertThat(receiveMessages(queuePath, options)).hasSize(1);
    assertThat(receiveMessages(queuePath, options).at("/0/isolated").asBoolean()).isTrue();

    JsonNode delivery = receiveMessage();

    assertThat(delivery.get("attempt").asInt()).isEqualTo(2);
    postLease(delivery, "commit", "").expectSuccess();
  }
}
