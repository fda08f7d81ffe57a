package dev.tiller.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures under "Rotation" in docs/security.md. */
class RotationTest {
  private static final List<String> HOSTS = List.of("127.0.0.1");
  private static final Duration VALIDITY = Duration.ofDays(1);
  private static final String QUEUE = "orders";

  @TempDir private Path directory;

  @Test
  void producerOutlivesANewCertificateAndANewClusterCredential()
      throws GeneralSecurityException, IOException {
    SecurityFiles files = new SecurityFiles(Files.createDirectory(directory.resolve("old")));
    SecurityFiles newFiles = new SecurityFiles(Files.createDirectory(directory.resolve("new")));
    try (LocalCluster cluster =
            SecuredClusters.enableSecurity(LocalCluster.builder(3), files)
                .configureBrokers(broker -> broker.addJvmFlags(SharedCluster.JVM_FLAGS))
                .start();
        TillerClient oldRoot = cluster.createClientBuilder().build();
        TillerClient application =
            cluster.createClientBuilder().token(createToken(oldRoot)).build()) {
      oldRoot.getAdminClient().createQueue(QUEUE, QueueOptions.DEFAULT).join();
      Producer producer = application.openProducer("relay");
      sendMessage(producer, "before");

      assertThat(
              Tiller.createCommandLine()
                  .setOut(new PrintWriter(Writer.nullWriter()))
                  .execute("security", "renew", "--dir", files.directory().toString()))
          .isZero();
      assertThat(files.readHosts()).isEqualTo(HOSTS);
      restartBrokers(List.of(cluster.getBroker(0)));
      cluster.awaitReady();
      sendMessage(producer, "mixed certificates");

      newFiles.createFiles(HOSTS, VALIDITY);
      Files.copy(
          newFiles.getBrokerDirectory().getCredentialFile(),
          files.getBrokerDirectory().getCredentialFile(),
          REPLACE_EXISTING);
      restartBrokers(cluster.getBrokers());
      sendMessage(producer, "after");

      assertThat(Refusals.awaitRefusal(oldRoot.getAdminClient().listTokens()).getCode())
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
      try (TillerClient newRoot =
          cluster.createClientBuilder().token(newFiles.readRootToken()).build()) {
        assertThat(newRoot.getAdminClient().getMessageAdmin().peekMessages(QUEUE, "key", 10).join())
            .map(message -> new String(message.body(), UTF_8))
            .containsExactly("before", "mixed certificates", "after");
      }
      cluster.requireNoCrash();
    }
  }

  private static String createToken(TillerClient root) {
    TokenGrant grant = new TokenGrant(QUEUE, true, false, false);
    return root.getAdminClient().createToken("application", List.of(grant)).join();
  }

  private static void sendMessage(Producer producer, String body) {
    producer.send(QUEUE, "key", body.getBytes(UTF_8)).join();
  }

  private static void restartBrokers(List<LocalBroker> brokers) {
    brokers.forEach(broker -> broker.getProcess().kill());
    brokers.forEach(LocalBroker::start);
  }
}
