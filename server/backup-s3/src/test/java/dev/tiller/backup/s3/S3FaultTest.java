package dev.tiller.backup.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.backup.ArchivedBackupException;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.FileUpload;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.protocol.wire.S3Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls a server on loopback whose responses each test scripts. */
@Timeout(120)
class S3FaultTest {
  private static final int PART_BYTES = 8 << 20;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private final Queue<HttpHandler> responses = new ConcurrentLinkedQueue<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CountDownLatch stalledRequests = new CountDownLatch(1);
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", exchange -> responses.remove().handle(exchange));
    server.setExecutor(threads);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
    threads.shutdownNow();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Down for maintenance</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void incompletePageOfAListingIsRequestedAgain(String incompletePage) throws IOException {
    addResponse(
        200,
        formatPage(
            "old",
            "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>"));
    addResponse(200, incompletePage);
    addResponse(200, formatPage("new", "<IsTruncated>false</IsTruncated>"));

    try (BackupLocation location = openLocation(LONG_TIMEOUT)) {
      assertThat(location.listDirectories()).containsExactly("old", "new");
    }
  }

  @Test
  void listingWhoseConnectionClosesAfterTheHeadersIsRequestedAgain() throws IOException {
    responses.add(
        exchange -> {
          exchange.sendResponseHeaders(200, 500);
          exchange.getResponseBody().flush();
          exchange.getResponseBody().close();
        });
    addResponse(200, formatPage("new", "<IsTruncated>false</IsTruncated>"));

    try (BackupLocation location = openLocation(LONG_TIMEOUT)) {
      assertThat(location.listDirectories()).containsExactly("new");
    }
  }

  @Test
  void uploadOutlastsErrorsAndASuccessWithoutAnEntityTag() throws IOException {
    for (int status : List.of(200, 500, 503, 500, 502)) {
      addResponse(status, "");
    }
    responses.add(S3FaultTest::acceptUpload);

    try (BackupLocation location = openLocation(LONG_TIMEOUT)) {
      writeFile(location, 10);
    }

    assertThat(responses).isEmpty();
  }

  @Test
  void everyPartHasItsDigestAndAnEmptyCompletionIsRepeated() throws Exception {
    List<String> digests = new CopyOnWriteArrayList<>();
    addResponse(200, "<Result><UploadId>u</UploadId></Result>");
    for (int part = 0; part < 2; part++) {
      responses.add(
          exchange -> {
            digests.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
            acceptUpload(exchange);
          });
    }
    addResponse(200, "");
    addResponse(200, "<Result><ETag>e</ETag></Result>");

    try (BackupLocation location = openLocation(LONG_TIMEOUT)) {
      writeFile(location, PART_BYTES + 1);
    }

    MessageDigest md5 = MessageDigest.getInstance("MD5");
    assertThat(digests)
        .map(Base64.getDecoder()::decode)
        .containsExactly(md5.digest(new byte[PART_BYTES]), md5.digest(new byte[1]));
    assertThat(responses).isEmpty();
  }

  @Test
  void stalledUploadEnds() {
    for (int attempt = 0; attempt < 3; attempt++) {
      responses.add(exchange -> stalledRequests.countDown());
    }

    try (BackupLocation location = openLocation(Duration.ofMillis(300))) {
      assertThatThrownBy(() -> writeFile(location, PART_BYTES)).hasMessageContaining("timeout");
    }
  }

  @Test
  void cancelledUploadEndsAndIsDeleted() throws InterruptedException {
    addResponse(200, "<Result><UploadId>u</UploadId></Result>");
    responses.add(exchange -> stalledRequests.countDown());
    addResponse(204, "");

    try (BackupLocation location = openLocation(LONG_TIMEOUT)) {
      Future<?> upload =
          threads.submit(
              () -> {
                writeFile(location, PART_BYTES + 1);
                return null;
              });
      stalledRequests.await();
      location.cancelRequests();

      assertThatThrownBy(upload::get).hasMessageContaining("cancelled");
    }
    assertThat(responses).isEmpty();
  }

  /** The attempt count shows which retries applied. */
  @Test
  void firstReadFailsWithItsCauseAfterTheShortRetries() {
    for (int attempt = 0; attempt < 9; attempt++) {
      addResponse(200, "");
    }

    try (BackupLocation location = openLocation(LONG_TIMEOUT)) {
      assertThatThrownBy(location::listDirectories).hasMessageContaining("lacks IsTruncated");
    }
    assertThat(responses).isEmpty();
  }

  @Test
  void archivedFileIsReportedAsSuch() {
    addResponse(403, "<Error><Code>InvalidObjectState</Code></Error>");

    try (BackupLocation location = openLocation(LONG_TIMEOUT)) {
      assertThatThrownBy(() -> location.openFile("old/manifest"))
          .isInstanceOf(ArchivedBackupException.class);
    }
  }

  private static String formatPage(String directory, String elements) {
    return "<ListBucketResult>%s<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes></ListBucketResult>"
        .formatted(elements, directory);
  }

  private static void writeFile(BackupLocation location, int sizeBytes) throws IOException {
    try (FileUpload upload = location.createFile("directory/file")) {
      upload.write(new byte[sizeBytes], sizeBytes);
      upload.commit();
    }
  }

  private static void acceptUpload(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().add("ETag", "\"e\"");
    sendResponse(exchange, 200, "");
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    exchange.getRequestBody().readAllBytes();
    byte[] bytes = body.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
    exchange.getResponseBody().write(bytes);
    exchange.close();
  }

  private void addResponse(int status, String body) {
    responses.add(exchange -> sendResponse(exchange, status, body));
  }

  private BackupLocation openLocation(Duration attemptTimeout) {
    return new S3LocationOpener(attemptTimeout)
        .openLocation(
            BackupStorage.newBuilder()
                .setUrl("s3://bucket")
                .setS3Endpoint("http://127.0.0.1:" + server.getAddress().getPort())
                .setS3Region("test")
                .setS3Credentials(
                    S3Credentials.newBuilder().setAccessKeyId("id").setSecretAccessKey("secret"))
                .build());
  }
}
