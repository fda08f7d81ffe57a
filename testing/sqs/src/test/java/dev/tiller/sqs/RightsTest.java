package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.cli.security.SecuredClusters;
import dev.tiller.cli.security.SecurityFiles;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.localcluster.LocalCluster;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.TrustManagerFactory;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.SqsException;

class RightsTest {
  private final TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
  private LocalCluster cluster;

  RightsTest() throws Exception {}

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    SecurityFiles files = new SecurityFiles(directory);
    cluster =
        TestBrokers.startCluster(SecuredClusters.enableSecurity(LocalCluster.builder(1), files));
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null);
    try (InputStream pem = Files.newInputStream(files.getCaFile())) {
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    trust.init(authorities);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void sessionTokenHasTheRightsOfItsTillerToken() {
    try (SqsClient admin = connectWithGrant("admin", new TokenGrant("team.", false, false, true));
        SqsClient sender = connectWithGrant("sender", new TokenGrant("team.", true, false, false));
        SqsClient consumer =
            connectWithGrant("consumer", new TokenGrant("team.", false, true, false));
        SqsClient outsider =
            connectWithGrant("outsider", new TokenGrant("other.", true, true, true));
        SqsClient unknown = connect(AwsSessionCredentials.create("unused", "unused", "unknown"));
        SqsClient tokenless = connect(AwsBasicCredentials.create("unused", "unused"))) {
      TestQueue queue = TestQueue.createQueue(admin, "team.orders", Map.of());
      assertThat(queue.url()).startsWith("https://");
      TestQueue asSender = new TestQueue(sender, queue.name(), queue.url());
      TestQueue asConsumer = new TestQueue(consumer, queue.name(), queue.url());
      asSender.sendMessage("a");
      String handle = asConsumer.awaitMessage().receiptHandle();

      List<ThrowingCallable> deniedCalls =
          List.of(
              asSender::pollMessages,
              () -> asSender.setAttributes("DelaySeconds", "1"),
              () -> sender.startMessageMoveTask(start -> start.sourceArn(queue.getArn())),
              () -> asConsumer.sendMessage("b"),
              () -> consumer.purgeQueue(purge -> purge.queueUrl(queue.url())),
              () -> consumer.deleteQueue(delete -> delete.queueUrl(queue.url())),
              () -> consumer.tagQueue(tag -> tag.queueUrl(queue.url()).tags(Map.of("a", "b"))),
              () -> TestQueue.createQueue(admin, "other.orders", Map.of()),
              () -> outsider.getQueueUrl(get -> get.queueName(queue.name())),
              () -> outsider.getQueueUrl(get -> get.queueName("team.missing")),
              () -> outsider.listQueueTags(list -> list.queueUrl(queue.url())),
              () -> outsider.listDeadLetterSourceQueues(list -> list.queueUrl(queue.url())));
      deniedCalls.forEach(call -> assertErrorCode(call, "AccessDenied"));
      assertThat(outsider.listQueues().queueUrls()).isEmpty();
      assertErrorCode(() -> queue.deleteMessage(handle), "ReceiptHandleIsInvalid");
      assertErrorCode(unknown::listQueues, "InvalidClientTokenId");
      assertErrorCode(tokenless::listQueues, "InvalidClientTokenId");

      asConsumer.deleteMessage(handle);
      assertThat(queue.getCounts()).containsExactly(0, 0, 0);
    }
  }

  private static void assertErrorCode(ThrowingCallable call, String code) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SqsException.class,
            error -> assertThat(error.awsErrorDetails().errorCode()).isEqualTo(code));
  }

  private SqsClient connectWithGrant(String name, TokenGrant grant) {
    try (TillerClient root = cluster.createClientBuilder().build()) {
      String token = root.getAdminClient().createToken(name, List.of(grant)).join();
      return connect(AwsSessionCredentials.create("unused", "unused", token));
    }
  }

  private SqsClient connect(AwsCredentials credentials) {
    return TestBrokers.configureSdk(cluster.getBroker(0).getHttpUrl().replace("http:", "https:"))
        .httpClientBuilder(
            Apache5HttpClient.builder().tlsTrustManagersProvider(trust::getTrustManagers))
        .credentialsProvider(() -> credentials)
        .build();
  }
}
