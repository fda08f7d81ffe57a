package dev.tiller.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;

@UsesSecuredCluster
class TlsPipeliningTest {
  private static final byte[] REQUEST =
      "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8);

  @Test
  void limitOnPipeliningAppliesAcrossTlsRecords(SecuredCluster secured) throws Exception {
    int port = URI.create(secured.cluster().getBroker(0).getHttpUrl()).getPort();
    SSLSocketFactory factory = createSocketFactory(secured.files().getCaFile());
    try (BatchingSocket tcp = new BatchingSocket(port);
        SSLSocket tls = (SSLSocket) factory.createSocket(tcp, "127.0.0.1", port, true)) {
      tls.setSoTimeout(60_000);
      tls.startHandshake();
      // These also enlarge the server's read buffer beyond 32 records.
      for (int round = 0; round < 10; round++) {
        assertThat(exchangeRequests(tcp, tls, 32)).isEqualTo(32);
      }

      assertThat(exchangeRequests(tcp, tls, 300)).isLessThan(300);
    }
  }

  /** Sends one TLS record per request in one TCP write, and returns the number of responses. */
  private static int exchangeRequests(BatchingSocket tcp, Socket tls, int requestCount)
      throws IOException {
    tcp.isBatching = true;
    for (int index = 0; index < requestCount; index++) {
      tls.getOutputStream().write(REQUEST);
    }
    tcp.sendBatch();
    BufferedReader reader = new BufferedReader(new InputStreamReader(tls.getInputStream(), UTF_8));
    int responseCount = 0;
    try {
      String line;
      while (responseCount < requestCount && (line = reader.readLine()) != null) {
        responseCount += line.contains("HTTP/1.1 200") ? 1 : 0;
      }
    } catch (SocketException exception) {
      // A close with unread requests resets the connection.
    }
    return responseCount;
  }

  private static SSLSocketFactory createSocketFactory(Path caFile) throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }

  /** Buffers its output while {@code isBatching} is true. */
  private static final class BatchingSocket extends Socket {
    private final ByteArrayOutputStream batch = new ByteArrayOutputStream();
    private boolean isBatching;

    BatchingSocket(int port) throws IOException {
      super(InetAddress.getLoopbackAddress(), port);
    }

    void sendBatch() throws IOException {
      isBatching = false;
      batch.writeTo(super.getOutputStream());
      batch.reset();
    }

    @Override
    public OutputStream getOutputStream() {
      return new FilterOutputStream(batch) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          batch.write(bytes, offset, length);
          if (!isBatching) {
            sendBatch();
          }
        }
      };
    }
  }
}
