package dev.tiller.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.cli.http.HttpCaller;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.protocol.Limits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@UsesSecuredCluster
class AuthenticationTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

  private final SecuredCluster secured;
  private final LocalCluster cluster;
  private final List<String> secrets = new ArrayList<>();

  AuthenticationTest(SecuredCluster secured) throws IOException {
    this.secured = secured;
    cluster = secured.cluster();
    SecurityDirectory brokerFiles = secured.files().getBrokerDirectory();
    secrets.add(secured.files().readRootToken());
    secrets.add(Files.readString(brokerFiles.getCredentialFile()).strip());
    secrets.add(Files.readAllLines(brokerFiles.getKeyFile()).get(1));
  }

  @AfterEach
  void checkThatLogsHaveNoSecret() {
    for (LocalBroker broker : cluster.getBrokers()) {
      assertThat(broker.getLogFile()).content().contains("Listening").doesNotContain(secrets);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "an-unknown-token"})
  void refusesClientWithoutValidToken(String token) {
    secrets.add("an-unknown-token");
    try (TillerClient client = cluster.createClientBuilder().token(token).build()) {
      assertThat(Refusals.awaitRefusal(client.getAdminClient().getBrokerAddresses()))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED)
          .hasMessageContaining(token.isEmpty() ? "sent none" : "unknown or revoked");
    }
    createCaller(0)
        .withHeader("Authorization", ("Bearer " + token).strip())
        .get("/v1/queues")
        .expectProblem(401, "UNAUTHENTICATED");
  }

  @Test
  void largestMessagesPassThroughTls() {
    secured.root().getAdminClient().createQueue("large", QueueOptions.DEFAULT).join();
    Producer producer = secured.root().openProducer();
    LowLevelClient operations = secured.root().getLowLevelClient();
    byte[] body = new byte[Limits.MAX_BODY_BYTES];
    for (int index = 0; index < 4; index++) {
      new Random(index).nextBytes(body);
      producer.send("large", "key" + index, body).join();

      assertThat(operations.receive("large", ReceiveOptions.DEFAULT).join().get(0).body())
          .isEqualTo(body);
    }
  }

  @Test
  void clientOfHttpPortNamesTheCause() {
    String httpAddress = URI.create(cluster.getBrokers().get(0).getHttpUrl()).getAuthority();
    try (TillerClient client =
        TillerClient.builder(httpAddress)
            .tlsCaFile(secured.files().getCaFile())
            .requestTimeout(SHORT_TIMEOUT)
            .build()) {
      // A slow handshake can be the last failure of a request.
      await()
          .untilAsserted(
              () ->
                  assertThat(Refusals.awaitRefusal(client.getAdminClient().getBrokerAddresses()))
                      .hasMessageContaining("HTTP port"));
    }
  }

  @Test
  void httpActsWithTheRightsOfItsToken() {
    String token = secured.createToken("http", new TokenGrant("http-", false, false, true));
    secrets.add(token);
    HttpCaller anonymous = createCaller(0);
    anonymous.put("/v1/queues/http-1", "").expectProblem(401, "UNAUTHENTICATED");
    assertThat(anonymous.get("/healthz").status()).isEqualTo(200);

    HttpCaller authenticated = anonymous.withHeader("Authorization", "bearer " + token);
    authenticated.put("/v1/queues/http-1", "").expectSuccess();
    authenticated.put("/v1/queues/other", "").expectProblem(403, "PERMISSION_DENIED");
  }

  @Test
  void revokedTokenStopsWorkingOnOpenAndNewConnections() {
    secured.root().getAdminClient().createQueue("revoked", QueueOptions.DEFAULT).join();
    String token = secured.createToken("revoked", new TokenGrant("revoked", true, true, false));
    secrets.add(token);
    HttpCaller connected = createCaller(0).withHeader("Authorization", "Bearer " + token);
    connected.get("/v1/queues/revoked").expectSuccess();
    try (TillerClient client = cluster.createClientBuilder().token(token).build()) {
      Producer producer = client.openProducer("revoked");
      producer.send("revoked", "key", new byte[1]).join();
      LowLevelClient operations = client.getLowLevelClient();
      String lease = operations.receive("revoked", ReceiveOptions.DEFAULT).join().get(0).lease();

      secured.root().getAdminClient().revokeToken("revoked").join();

      assertThat(
              List.of(
                  producer.send("revoked", "key", new byte[1]),
                  operations.openProducer("revoked"),
                  operations.commit(lease, StateChange.KEEP, List.of()),
                  operations.readState("revoked", "key"),
                  client.getAdminClient().getBrokerMetrics(cluster.getBroker(0).getAddress())))
          .map(operation -> Refusals.awaitRefusal(operation).getCode())
          .containsOnly(ErrorCode.UNAUTHENTICATED);
    }
    connected.get("/v1/queues/revoked").expectProblem(401, "UNAUTHENTICATED");
    createCaller(1)
        .withHeader("Authorization", "Bearer " + token)
        .get("/v1/queues/revoked")
        .expectProblem(401, "UNAUTHENTICATED");
  }

  @Test
  void clientWithoutTlsOrWithAnotherAuthorityCannotConnect(@TempDir Path directory)
      throws Exception {
    SecurityFiles otherFiles = new SecurityFiles(directory);
    otherFiles.createFiles(List.of("127.0.0.1"), Duration.ofDays(1));
    try (TillerClient plain =
            TillerClient.builder(cluster.getBootstrap())
                .token(secured.files().readRootToken())
                .requestTimeout(SHORT_TIMEOUT)
                .build();
        TillerClient untrusting =
            cluster
                .createClientBuilder()
                .tlsCaFile(otherFiles.getCaFile())
                .requestTimeout(SHORT_TIMEOUT)
                .build()) {
      CompletableFuture<?> plainRequest = plain.getAdminClient().listTokens();
      assertThat(Refusals.awaitRefusal(untrusting.getAdminClient().listTokens()))
          .hasMessageContaining("PKIX");
      assertThat(Refusals.awaitRefusal(plainRequest)).hasMessageContaining("TLS");
    }
    // Netty describes a record that is not TLS by its bytes in hexadecimal.
    secrets.add(HexFormat.of().formatHex(secured.files().readRootToken().getBytes(UTF_8)));
  }

  @Test
  void brokerWithWrongCredentialCannotJoin() throws IOException {
    Path credentialFile = secured.files().getBrokerDirectory().getCredentialFile();
    String credential = Files.readString(credentialFile);
    String wrongCredential = ClusterCredential.generate().secret();
    secrets.add(wrongCredential);
    Files.writeString(credentialFile, wrongCredential);
    LocalBroker broker = cluster.addBroker();
    try {
      await("the broker's start")
          .atMost(Duration.ofMinutes(3))
          .untilAsserted(() -> assertThat(broker.getLogFile()).content().contains("Listening"));
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThat(broker.getLogFile())
                      .content()
                      .contains("the cluster credential does not match"));
      assertThat(secured.root().getAdminClient().getClusterStatus(false).join().brokers())
          .hasSize(3);
      assertThat(createCaller(broker.getIndex()).get("/readyz").status()).isEqualTo(503);
    } finally {
      broker.getProcess().kill();
      Files.writeString(credentialFile, credential);
    }
  }

  private HttpCaller createCaller(int brokerIndex) {
    return HttpCaller.forSecuredBroker(cluster.getBroker(brokerIndex), secured.files().getCaFile());
  }
}
