package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.http.HttpCaller;
import dev.tiller.client.Producer;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Checks which names of queues and principals a response contains. */
@UsesSecuredCluster
class DisclosureTest {
  private final String tokenName = "token-" + UUID.randomUUID();
  private final String ownQueue = "own-" + UUID.randomUUID();
  private final String hiddenQueue = "hidden-" + UUID.randomUUID();
  private final AdminClient root;
  private final HttpCaller http;

  DisclosureTest(SecuredCluster secured) {
    root = secured.root().getAdminClient();
    root.createQueue(ownQueue, QueueOptions.DEFAULT).join();
    root.createQueue(hiddenQueue, QueueOptions.DEFAULT.withDeadLetterQueue(ownQueue)).join();
    try (Producer producer = secured.root().openProducer()) {
      producer.send(ownQueue, "key", new byte[1]).join();
      producer.send(hiddenQueue, "key", new byte[1]).join();
    }
    String token = secured.createToken(tokenName, new TokenGrant(ownQueue, false, false, true));
    http =
        HttpCaller.forSecuredBroker(secured.cluster().getBroker(0), secured.files().getCaFile())
            .withHeader("Authorization", "Bearer " + token);
  }

  @Test
  void permissionErrorOmitsNameOfHiddenQueue() {
    String path = "/v1/heads/" + describeKey(hiddenQueue).headReference() + "/retry";
    assertThat(http.post(path, "").expectProblem(403, "PERMISSION_DENIED"))
        .doesNotContain(hiddenQueue);
  }

  @Test
  void deletionConflictOmitsNameOfHiddenQueue() {
    assertThat(
            http.sendRequest("DELETE", "/v1/queues/" + ownQueue, "")
                .await()
                .expectProblem(409, "CONFLICT"))
        .contains("is the dead-letter queue")
        .doesNotContain(hiddenQueue);
  }

  @Test
  void leaseReceivedOverHttpShowsItsPrincipal() {
    http.post("/v1/queues/" + ownQueue + "/receive", "{'wait_ms':20000}").expectSuccess();
    assertThat(describeKey(ownQueue).holderPrincipal()).isEqualTo(tokenName);
  }

  private KeyInfo describeKey(String queue) {
    return root.getMessageAdmin().describeKey(queue, "key").join();
  }
}
