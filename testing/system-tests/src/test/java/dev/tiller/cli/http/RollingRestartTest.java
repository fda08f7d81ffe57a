package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.http.HttpCaller.Reply;
import dev.tiller.localcluster.LocalBroker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Follows "Restart and upgrade" in docs/operations.md for one broker. ProbeScenarioTest does so for
 * all.
 */
class RollingRestartTest extends HttpFixture {
  @Test
  void everyMessageTakesEffectOnceAcrossRestart() {
    LocalBroker broker = cluster.getBroker(1);
    appendToState("a");

    waitUntilProbePasses(broker, "/safe-to-stop");
    broker.getProcess().terminate().join();
    assertThat(http.get("/readyz").status()).isEqualTo(200);
    Reply refusal = http.get("/safe-to-stop");
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.body()).contains("would have no quorum", "is unreachable");
    appendToState("b");

    broker.start();
    waitUntilProbePasses(broker, "/readyz");
    http = HttpCaller.forBroker(broker);
    appendToState("c");
    waitUntilProbePasses(cluster.getBroker(2), "/safe-to-stop");

    assertJson(readState("k"), "{'state':'abc'}");
    assertThat(readQueueField("stored_total")).isEqualTo(3);
    assertThat(readQueueField("committed_total")).isEqualTo(3);
  }

  private void appendToState(String body) {
    sendMessage("'key':'k','body':'" + body + "'");
    JsonNode delivery = receiveMessage();
    String state = delivery.get("state").asText("") + delivery.get("body").asText();
    postLease(delivery, "commit", "{'state':'" + state + "'}").expectSuccess();
  }

  private static void waitUntilProbePasses(LocalBroker broker, String path) {
    HttpCaller caller = HttpCaller.forBroker(broker);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> caller.get(path).status() == 200);
  }
}
