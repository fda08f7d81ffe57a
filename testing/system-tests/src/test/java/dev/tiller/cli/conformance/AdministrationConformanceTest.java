package dev.tiller.cli.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.http.HttpCaller;
import dev.tiller.cli.security.SecuredCluster;
import dev.tiller.cli.security.UsesSecuredCluster;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.localcluster.LocalBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Topics, quotas and token rotation in the client libraries that use HTTP. */
@UsesSecuredCluster
class AdministrationConformanceTest {
  /** One more topic makes a second page. */
  private static final int TOPICS_PER_PAGE = 100;

  @ParameterizedTest
  @EnumSource(names = {"PYTHON", "TYPESCRIPT"})
  void administersTopicsQuotasAndTokens(Language language, SecuredCluster secured)
      throws IOException {
    String name = UUID.randomUUID().toString();
    AdminClient admin = secured.root().getAdminClient();
    admin.createQueue(name, QueueOptions.DEFAULT).join();
    IntStream.range(0, TOPICS_PER_PAGE)
        .mapToObj(index -> admin.getTopicAdmin().putTopic(name + index))
        .toList()
        .forEach(CompletableFuture::join);
    String firstSecret = secured.createToken(name, new TokenGrant(name, true, false, false));
    LocalBroker broker = secured.cluster().getBroker(0);
    Path caFile = secured.files().getCaFile();

    List<String> results;
    try (ClientProcess driver = new ClientProcess(language.prepareDriver())) {
      results =
          driver.administerObjects(
              broker.getHttpUrl().replace("http:", "https:"),
              secured.files().readRootToken(),
              caFile,
              name);
    }

    assertThat(results).startsWith(name, "101", "100", "7", "0");
    HttpCaller http = HttpCaller.forSecuredBroker(broker, caFile);
    assertThat(Stream.of(firstSecret, results.get(5), results.get(6)))
        .map(
            secret ->
                http.withHeader("Authorization", "Bearer " + secret)
                    .get("/v1/queues/" + name)
                    .status())
        .containsExactly(401, 401, 200);
  }
}
