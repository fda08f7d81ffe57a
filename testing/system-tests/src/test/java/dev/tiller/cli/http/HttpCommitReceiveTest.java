package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** A batch of commits that also receives. */
class HttpCommitReceiveTest extends HttpFixture {
  @Test
  void replyHasTheKeysNextMessageWithTheCommittedState() {
    sendMessage("'key':'k','body':'1'");
    sendMessage("'key':'k','body':'2'");

    JsonNode reply =
        commitAndReceive("'state':'s'", "'queue':'" + queue + "','wait_ms':20000").expectSuccess();

    assertJson(reply.get("results"), "[{'duplicate':false}]");
    assertThat(reply.at("/deliveries/0/body").asText()).isEqualTo("2");
    assertThat(reply.at("/deliveries/0/state").asText()).isEqualTo("s");
  }

  @Test
  void failedReceiveLeavesTheCommitsResult() {
    sendMessage("'body':'1'");

    JsonNode reply =
        commitAndReceive("'outputs':[]", "'queue':'missing','wait_ms':20000").expectSuccess();

    assertJson(reply.get("results"), "[{'duplicate':false}]");
    assertThat(reply.get("deliveries")).isEmpty();
    assertThat(reply.at("/receive_error/code").asText()).isEqualTo("QUEUE_NOT_FOUND");
  }

  @Test
  void malformedReceiveRefusesTheRequestBeforeAnyCommit() {
    sendMessage("'body':'1'");

    assertThat(commitAndReceive("'outputs':[]", "'wait_ms':0").status()).isEqualTo(400);
    assertThat(readQueueField("committed_total")).isZero();
  }

  private HttpCaller.Reply commitAndReceive(String commitFields, String receiveFields) {
    return http.post(
        "/v1/commits",
        "{'commits':[{'lease':'%s',%s}],'receive':{%s}}"
            .formatted(receiveMessage().get("lease").asText(), commitFields, receiveFields));
  }
}
