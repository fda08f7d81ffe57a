package dev.tiller.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tiller.client.ErrorCode;
import dev.tiller.gateway.http.ClientCache;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.netty.TlsContexts;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenApiTest {
  @Test
  void describesExactlyTheRoutes() throws IOException {
    Set<String> described = new TreeSet<>();
    for (Map.Entry<String, JsonNode> path : readDescription().get("paths").properties()) {
      path.getValue()
          .propertyStream()
          .map(Map.Entry::getKey)
          .filter(name -> !name.equals("parameters"))
          .forEach(method -> described.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey()));
    }
    assertThat(described).containsExactlyInAnyOrderElementsOf(listRoutes());
  }

  @Test
  void resolvesEveryReference() throws IOException {
    JsonNode description = readDescription();
    assertThat(description.findValuesAsText("$ref"))
        .isNotEmpty()
        .allMatch(reference -> description.at(reference.substring(1)).isObject());
  }

  @Test
  void listsEveryErrorCode() throws IOException {
    assertThat(readDescription().at("/components/schemas/Problem/properties/code/enum"))
        .map(code -> ErrorCode.valueOf(code.asText()))
        .containsExactlyInAnyOrder(ErrorCode.values());
  }

  /** A generated client sends declared defaults, which would reset the omitted settings. */
  @Test
  void declaresNoDefaultInPartialUpdate() throws IOException {
    JsonNode description = readDescription();
    assertThat(description.get("paths").findValues("put"))
        .map(operation -> operation.at("/requestBody/content/application~1json/schema/$ref"))
        .map(reference -> description.at(reference.asText().substring(1)))
        .isNotEmpty()
        .allSatisfy(schema -> assertThat(schema.findValues("default")).isEmpty());
  }

  /** Generators use 32 bits for an integer without a format. */
  @Test
  void declaresWidthOfEveryInteger() throws IOException {
    assertThat(streamNodes(readDescription()))
        .filteredOn(node -> node.path("type").toString().matches("\\[?\"integer\".*"))
        .isNotEmpty()
        .allMatch(schema -> schema.path("format").asText().matches("int(32|64)"));
  }

  private static Stream<JsonNode> streamNodes(JsonNode node) {
    return Stream.concat(Stream.of(node), node.valueStream().flatMap(OpenApiTest::streamNodes));
  }

  private static List<String> listRoutes() {
    Vertx vertx = Vertx.vertx();
    try (ClientCache clients =
        new ClientCache(
            "unused.invalid:7400", TlsContexts.DISABLED, ClientHeap.createUnlimited())) {
      BrokerProbes probes =
          new BrokerProbes(() -> "", () -> "", CompletableFuture::new, CompletableFuture::new);
      return Gateway.createRouter(vertx, clients, new MemoryPool(0), probes, null, true, api -> {})
          .getRoutes()
          .stream()
          .filter(route -> route.getPath() != null && !route.getPath().startsWith("/console/"))
          .map(
              route ->
                  route.methods().iterator().next()
                      + " "
                      + route.getPath().replaceAll(":(\\w+)", "{$1}"))
          .distinct()
          .toList();
    } finally {
      vertx.close().await();
    }
  }

  private static JsonNode readDescription() throws IOException {
    try (InputStream input = Gateway.class.getResourceAsStream("openapi.json")) {
      return new ObjectMapper().readTree(input);
    }
  }
}
