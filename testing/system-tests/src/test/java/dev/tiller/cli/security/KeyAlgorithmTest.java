package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.gateway.BrokerProbes;
import dev.tiller.gateway.Gateway;
import dev.tiller.gateway.GatewayConfiguration;
import dev.tiller.localcluster.Ports;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.netty.ServerCertificate;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyAlgorithmTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"Ed25519", "EC", "RSA"})
  void httpPortServesAPkcs8Key(String algorithm) throws Exception {
    CertificateAuthority authority = CertificateAuthority.generateAuthority();
    KeyPair keys = KeyPairGenerator.getInstance(algorithm).generateKeyPair();
    byte[] certificate =
        authority
            .issueCertificate(keys.getPublic(), List.of("127.0.0.1"), Duration.ofDays(1))
            .getEncoded();
    GatewayConfiguration.Tls files =
        new GatewayConfiguration.Tls(
            writePem("CERTIFICATE", authority.certificate().getEncoded()),
            new ServerCertificate(
                writePem("CERTIFICATE", certificate),
                writePem("PRIVATE KEY", keys.getPrivate().getEncoded())));
    int port = Ports.reserveFreePair();
    HttpClientOptions options =
        new HttpClientOptions()
            .setSsl(true)
            .setTrustOptions(new PemTrustOptions().addCertPath(files.caFile().toString()));
    Vertx vertx = Vertx.vertx();
    HttpClient client = vertx.createHttpClient(options);

    try (Gateway unused =
        new Gateway(
            new GatewayConfiguration("127.0.0.1:" + port, "127.0.0.1:" + (port + 1), files),
            new BrokerProbes(() -> "", () -> "", CompletableFuture::new, CompletableFuture::new),
            token -> new CompletableFuture<>(),
            ClientHeap.createUnlimited())) {
      assertThat(
              client
                  .request(HttpMethod.GET, port, "127.0.0.1", "/healthz")
                  .compose(HttpClientRequest::send)
                  .map(HttpClientResponse::statusCode)
                  .await())
          .isEqualTo(200);
    } finally {
      // Vert.x closes an unreachable client, even during a request.
      client.close().await();
      vertx.close().await();
    }
  }

  private Path writePem(String type, byte[] content) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "", ".pem"),
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(type, Base64.getMimeEncoder().encodeToString(content), type));
  }
}
