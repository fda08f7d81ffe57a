package dev.tiller.backup.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.backup.BackupLocation;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.protocol.wire.S3Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads from a server on loopback that closes each connection in the middle of its response. */
class ResumingStreamTest {
  private final byte[] content = new byte[100_000];
  private volatile int bytesPerResponse;
  private HttpServer server;
  private BackupLocation location;

  @BeforeEach
  void startServer() throws IOException {
    new Random(1).nextBytes(content);
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/bucket/directory/file", this::sendPart);
    server.start();
    location =
        new S3LocationOpener()
            .openLocation(
                BackupStorage.newBuilder()
                    .setUrl("s3://bucket")
                    .setS3Endpoint("http://127.0.0.1:" + server.getAddress().getPort())
                    .setS3Region("test")
                    .setS3Credentials(
                        S3Credentials.newBuilder()
                            .setAccessKeyId("id")
                            .setSecretAccessKey("secret"))
                    .build());
  }

  @AfterEach
  void stopServer() {
    location.close();
    server.stop(0);
  }

  @Test
  void continuesAtTheFirstMissingByte() throws IOException {
    bytesPerResponse = 15_000;

    try (InputStream input = location.openFile("directory/file")) {
      assertThat(input.readAllBytes()).isEqualTo(content);
    }
  }

  @Test
  void failsInsteadOfEndingEarlyWithoutProgress() throws IOException {
    try (InputStream input = location.openFile("directory/file")) {
      assertThatThrownBy(input::readAllBytes).isInstanceOf(IOException.class);
    }
  }

  private void sendPart(HttpExchange exchange) throws IOException {
    String range = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Range"), "0");
    int offset = Integer.parseInt(range.replaceAll("\\D", ""));
    exchange.sendResponseHeaders(offset == 0 ? 200 : 206, content.length - offset);
    exchange
        .getResponseBody()
        .write(content, offset, Math.min(bytesPerResponse, content.length - offset));
    exchange.getResponseBody().flush();
    exchange.getResponseBody().close();
  }
}
