package dev.tiller.cli.flood;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.http.HttpCaller;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.protocol.packed.RequestType;
import dev.tiller.protocol.wire.Request;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;

/** Compares a flood with the protocol's schema and the description of the HTTP API. */
final class RequestTypes {
  private RequestTypes() {}

  static void assertAllCovered(List<Flood.Payload> payloads, LocalBroker broker) {
    List<String> routes = new ArrayList<>();
    JsonNode paths = HttpCaller.forBroker(broker).get("/openapi.json").expectSuccess().get("paths");
    for (Map.Entry<String, JsonNode> path : paths.properties()) {
      path.getValue()
          .propertyStream()
          .map(Map.Entry::getKey)
          .filter(name -> !name.equals("parameters"))
          .forEach(method -> routes.add(method + " " + path.getKey()));
    }

    assertThat(payloads)
        .map(Flood.Payload::type)
        .containsAll(FramePayloads.listTypes(Request.getDescriptor()).toList())
        .containsAll(
            EnumSet.complementOf(EnumSet.of(RequestType.PROTOBUF)).stream()
                .map(RequestType::name)
                .toList())
        .usingElementComparator(String.CASE_INSENSITIVE_ORDER)
        .containsAll(routes);
  }
}
