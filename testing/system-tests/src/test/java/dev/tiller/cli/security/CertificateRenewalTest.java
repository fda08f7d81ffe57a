package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.transport.netty.TlsContexts;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRenewalTest {
  private static final Duration VALIDITY = Duration.ofDays(100);

  @Test
  void runningBrokerServesARenewedCertificateOnBothPorts(@TempDir Path directory) throws Exception {
    SecurityFiles files = new SecurityFiles(directory);
    try (LocalCluster cluster =
            SecuredClusters.enableSecurity(LocalCluster.builder(1), files)
                .configureBrokers(broker -> broker.addJvmFlags(SharedCluster.JVM_FLAGS))
                .start();
        TillerClient client = cluster.createClientBuilder().build()) {
      LocalBroker broker = cluster.getBroker(0);
      List<Integer> ports = List.of(broker.getPort(), URI.create(broker.getHttpUrl()).getPort());
      Instant firstExpiry = readExpiry(files, ports.get(0));
      assertThat(readExpiry(files, ports.get(1))).isEqualTo(firstExpiry);

      files.renewCertificate(files.readHosts(), VALIDITY);

      for (int port : ports) {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> readExpiry(files, port).isAfter(firstExpiry));
      }
      assertThat(
              client
                  .getAdminClient()
                  .getBrokerMetrics(broker.getAddress())
                  .join()
                  .values()
                  .get("tiller.certificate.remaining.seconds"))
          .isBetween((double) VALIDITY.minusDays(1).toSeconds(), (double) VALIDITY.toSeconds());
    }
  }

  private static Instant readExpiry(SecurityFiles files, int port) throws IOException {
    JdkSslContext context = (JdkSslContext) TlsContexts.forClient(files.getCaFile()).client();
    try (SSLSocket socket =
        (SSLSocket) context.context().getSocketFactory().createSocket("127.0.0.1", port)) {
      X509Certificate certificate = (X509Certificate) socket.getSession().getPeerCertificates()[0];
      return certificate.getNotAfter().toInstant();
    }
  }
}
