package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.http.HttpCaller;
import dev.tiller.protocol.Limits;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

@UsesSecuredCluster
class UnauthenticatedUploadTest {
  @Test
  void stalledUploadsWithAnInvalidTokenAreRefusedEarlyAndHoldNoMemory(SecuredCluster secured)
      throws IOException {
    HttpCaller http =
        HttpCaller.forSecuredBroker(secured.cluster().getBroker(0), secured.files().getCaFile());
    Buffer body = Buffer.buffer(new byte[Limits.MAX_REQUEST_FRAME_BYTES]);
    List<HttpClientRequest> uploads = new ArrayList<>();
    try {
      for (int count = 0; count < 3; count++) {
        HttpClientRequest upload = http.client().request(HttpMethod.POST, "/v1/commits").await();
        uploads.add(upload);
        upload.putHeader("Authorization", "Bearer invalid").setChunked(true).write(body).await();
      }

      http.withHeader("Authorization", "Bearer " + secured.files().readRootToken())
          .put("/v1/queues/beside-uploads", "{'max_attempts':3}")
          .expectSuccess();
      assertThat(uploads)
          .map(upload -> upload.response().timeout(1, TimeUnit.MINUTES).await().statusCode())
          .containsOnly(401);
    } finally {
      uploads.forEach(upload -> upload.connection().close());
    }
  }
}
