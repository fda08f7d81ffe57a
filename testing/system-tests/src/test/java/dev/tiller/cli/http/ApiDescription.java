package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.tiller.gateway.Gateway;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Checks real requests and responses against openapi.json. Thread-safe. */
final class ApiDescription {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final JsonNode DOCUMENT = readDocument();
  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final Map<JsonNode, Schema> COMPILED_SCHEMAS = new ConcurrentHashMap<>();

  private ApiDescription() {}

  /** Asserts that the description allows a request that succeeded, and its response. */
  static void checkSuccess(HttpCaller.Request request, JsonNode response) {
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    if (!uri.rawPath().startsWith("/v1/")) {
      return;
    }
    String subject = request.method() + " " + request.uri();
    JsonNode operation = findOperation(request.method(), uri.rawPath());
    assertThat(uri.parameters().keySet())
        .map(name -> name.toLowerCase(Locale.ROOT))
        .as("openapi.json: query of %s", subject)
        .isSubsetOf(operation.path("parameters").findValuesAsText("name"));
    checkRequestBody(subject, operation.path("requestBody"), parseJson(request.body()));
    JsonNode schema = operation.requiredAt("/responses/200/content/application~1json/schema");
    assertThat(getSchema(schema).validate(response))
        .as("openapi.json: response of %s", subject)
        .isEmpty();
  }

  /** Asserts that the description allows a problem document. */
  static void checkProblem(JsonNode problem) {
    assertThat(getSchema(DOCUMENT.at("/components/schemas/Problem")).validate(problem))
        .as("openapi.json: %s", problem)
        .isEmpty();
  }

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void checkRequestBody(String subject, JsonNode declaration, JsonNode body) {
    if (body.isEmpty()) {
      assertThat(declaration.path("required").asBoolean())
          .as("openapi.json: %s requires a body", subject)
          .isFalse();
      return;
    }
    // The API accepts more types than a generated client needs, such as an object as a body.
    // The request schemas refuse undeclared fields by themselves.
    assertThat(
            getSchema(declaration.requiredAt("/content/application~1json/schema")).validate(body))
        .filteredOn(error -> !error.getKeyword().matches("type|unevaluatedProperties"))
        .as("openapi.json: body of %s", subject)
        .isEmpty();
  }

  private static JsonNode findOperation(String method, String path) {
    return DOCUMENT
        .get("paths")
        .propertyStream()
        .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
        .map(entry -> entry.getValue().path(method.toLowerCase(Locale.ROOT)))
        .filter(JsonNode::isObject)
        .findFirst()
        .orElseThrow(() -> new AssertionError("openapi.json lacks " + method + " " + path));
  }

  private static Schema getSchema(JsonNode declaration) {
    return COMPILED_SCHEMAS.computeIfAbsent(declaration, ApiDescription::compileSchema);
  }

  /**
   * Refuses undeclared fields, which the published schemas allow for the sake of later releases.
   */
  private static Schema compileSchema(JsonNode declaration) {
    ObjectNode schema = declaration.deepCopy();
    schema.set("$defs", DOCUMENT.at("/components/schemas").deepCopy());
    refuseUndeclaredFields(schema);
    return REGISTRY.getSchema(schema);
  }

  private static void refuseUndeclaredFields(JsonNode schema) {
    ((ObjectNode) schema).put("unevaluatedProperties", false);
    schema.findValues("items").forEach(ApiDescription::refuseUndeclaredFields);
  }

  private static JsonNode readDocument() {
    try (InputStream input = Gateway.class.getResourceAsStream("openapi.json")) {
      String text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      return parseJson(text.replace("#/components/schemas/", "#/$defs/"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
