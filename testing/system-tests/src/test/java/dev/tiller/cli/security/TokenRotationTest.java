package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.http.HttpCaller;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TokenInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

@UsesSecuredCluster
class TokenRotationTest {
  private final String name = "rotated-" + UUID.randomUUID();
  private final SecuredCluster secured;
  private final AdminClient admin;
  private final String oldSecret;

  TokenRotationTest(SecuredCluster secured) {
    this.secured = secured;
    admin = secured.root().getAdminClient();
    admin.createQueue(name, QueueOptions.DEFAULT).join();
    oldSecret = secured.createToken(name, new TokenGrant(name, true, true, false));
  }

  @Test
  void newSecretContinuesTheProducerAndLeaseOfTheOldOne() {
    try (TillerClient oldClient = connectClient(oldSecret);
        TillerClient newClient = connectClient(admin.rotateToken(name).join())) {
      LowLevelClient oldRequests = oldClient.getLowLevelClient();
      long epoch = oldRequests.openProducer(name).join().epoch();
      oldRequests.send(name, epoch, 1, List.of(Message.of(name, "k", new byte[1]))).join();
      Delivery delivery =
          oldRequests
              .receive(name, ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(20)))
              .join()
              .get(0);
      assertThat(admin.listTokens().join())
          .filteredOn(token -> token.name().equals(name))
          .map(TokenInfo::rotating)
          .containsExactly(true);
      assertThat(Refusals.awaitRefusal(admin.rotateToken(name)).getCode())
          .isEqualTo(ErrorCode.CONFLICT);

      admin.finishTokenRotation(name).join();
      admin.finishTokenRotation(name).join();

      assertRefused(oldClient);
      LowLevelClient newRequests = newClient.getLowLevelClient();
      assertThat(
              newRequests.commit(delivery.lease(), StateChange.KEEP, List.of()).join().duplicate())
          .isFalse();
      assertThat(newRequests.openProducer(name, epoch).join().nextSequence()).isEqualTo(2);
    }
  }

  @Test
  void cancellationRevokesTheNewSecretAndRevocationBoth() {
    try (TillerClient oldClient = connectClient(oldSecret);
        TillerClient cancelledClient = connectClient(admin.rotateToken(name).join())) {
      admin.cancelTokenRotation(name).join();
      assertRefused(cancelledClient);
      assertThat(oldClient.getLowLevelClient().readState(name, "k").join()).isEmpty();

      try (TillerClient newClient = connectClient(admin.rotateToken(name).join())) {
        admin.revokeToken(name).join();
        assertRefused(oldClient);
        assertRefused(newClient);
      }
    }
  }

  @Test
  void lateHttpRequestDoesNotEndALaterRotation() throws IOException {
    HttpCaller http =
        HttpCaller.forSecuredBroker(secured.cluster().getBroker(0), secured.files().getCaFile())
            .withHeader("Authorization", "Bearer " + secured.files().readRootToken());
    String path = "/v1/tokens/" + name;
    http.post(path + "/rotate", "").expectProblem(428, "GUARD_REQUIRED");
    http.sendGuarded("POST", path + "/rotate", "").expectSuccess();
    String finishUrl = http.fetchRetryUrl("POST", path + "/finish-rotation", "");
    http.post(finishUrl, "").expectSuccess();
    http.sendGuarded("POST", path + "/rotate", "").expectSuccess();

    http.post(finishUrl, "").expectProblem(409, "CONFLICT");
    http.post(path + "/cancel-rotation", "").expectProblem(428, "GUARD_REQUIRED");

    assertThat(admin.listTokens().join())
        .filteredOn(token -> token.name().equals(name))
        .map(TokenInfo::rotating)
        .containsExactly(true);
  }

  private TillerClient connectClient(String secret) {
    return secured.cluster().createClientBuilder().token(secret).build();
  }

  private void assertRefused(TillerClient client) {
    assertThat(Refusals.awaitRefusal(client.getLowLevelClient().readState(name, "k")).getCode())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
  }
}
