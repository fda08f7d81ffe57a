package dev.tiller.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.Delivery;
import dev.tiller.gateway.json.JsonOutput;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The receive and the commits of one request do not wait for each other's unavailable shards. */
class ReceivesTest {
  private final List<String> releasedLeases = new CopyOnWriteArrayList<>();

  @Test
  void slowReceiveIsCancelled() {
    CompletableFuture<List<Delivery>> receive = new CompletableFuture<>();

    assertThat(formatReply(receive, completedFuture(List.of()))).isEqualTo("{\"deliveries\":[]}");
    assertThat(receive).isCancelled();
  }

  @Test
  void deliveriesAreReleasedWhileTheCommitsAreSlow() {
    List<Delivery> deliveries =
        List.of(
            createDelivery("unkeyed 1", null),
            createDelivery("unkeyed 2", null),
            createDelivery("first of k", "k"),
            createDelivery("second of k", "k"));

    assertThat(formatReply(completedFuture(deliveries), new CompletableFuture<>()))
        .isEqualTo("{\"deliveries\":[]}");
    assertThat(releasedLeases).containsExactly("unkeyed 1", "unkeyed 2", "first of k");
  }

  private String formatReply(
      CompletableFuture<List<Delivery>> receive, CompletableFuture<?> commits) {
    CompletableFuture<ObjectNode> reply =
        Receives.joinCommits(
            receive,
            Duration.ZERO,
            commits,
            lease -> {
              releasedLeases.add(lease);
              return completedFuture(null);
            });
    return JsonOutput.formatLine(reply.orTimeout(30, TimeUnit.SECONDS).join());
  }

  private static Delivery createDelivery(String lease, String key) {
    return (Delivery)
        Proxy.newProxyInstance(
            Delivery.class.getClassLoader(),
            new Class<?>[] {Delivery.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "lease" -> lease;
                  case "key" -> key;
                  case "leaseDuration" -> Duration.ofSeconds(30);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
