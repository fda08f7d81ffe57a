package dev.tiller.cli.queue;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.tiller.cli.common.InputFiles;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.gateway.json.SettingsJson;
import dev.tiller.gateway.json.SettingsJson.Named;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The queues, topics and quotas that a file declares, by name and in its order. */
record CatalogFile(
    Map<String, QueueOptions> queues, Map<String, Topic> topics, Map<String, QuotaLimits> quotas) {
  /** {@code subscriptions} is by the name of the queue. */
  record Topic(@Nullable Duration idempotencyWindow, Map<String, Subscription> subscriptions) {}

  /** {@code headerEquals} is null if the file omits it. */
  record Subscription(@Nullable Map<String, String> headerEquals) {}

  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final int MAX_ELEMENT_COUNT = 250_000;

  /** Throws {@link IllegalArgumentException}, with the line, for a malformed file. */
  static CatalogFile readFile(Path file) throws IOException {
    try (JsonParser parser =
        JsonInput.FACTORY.createParser(InputFiles.readBytes(file, MAX_FILE_BYTES))) {
      JsonInput input =
          new JsonInput(
              parser,
              (code, cause) ->
                  new IllegalArgumentException(
                      "%s, line %d: %s"
                          .formatted(
                              InputFiles.describeFile(file),
                              parser.currentLocation().getLineNr(),
                              cause)));
      try {
        return parseCatalog(input);
      } catch (JsonProcessingException exception) {
        throw input.createError("invalid JSON: " + exception.getOriginalMessage());
      }
    }
  }

  private static CatalogFile parseCatalog(JsonInput input) throws IOException {
    if (input.readToken() != JsonToken.START_OBJECT) {
      throw input.createError("expected a JSON object with queues, topics or quotas");
    }
    Map<String, QueueOptions> queues = Map.of();
    Map<String, Topic> topics = Map.of();
    Map<String, QuotaLimits> quotas = Map.of();
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "queues" -> queues = parseElements(input, "queue", "name", SettingsJson::parseQueue);
        case "topics" -> topics = parseElements(input, "topic", "name", CatalogFile::parseTopic);
        case "quotas" -> quotas = parseElements(input, "quota", "prefix", SettingsJson::parseQuota);
        default -> throw input.createUnknownFieldError("queues, topics, quotas");
      }
    }
    if (input.readToken() != null) {
      throw input.createError("the file has text after its JSON object");
    }
    return new CatalogFile(queues, topics, quotas);
  }

  private static <T> Map<String, T> parseElements(
      JsonInput input, String kind, String nameField, JsonInput.ObjectParser<Named<T>> parser)
      throws IOException {
    Map<String, T> elements = new LinkedHashMap<>();
    input.readObjects(
        MAX_ELEMENT_COUNT,
        fields -> {
          Named<T> element = parser.parseFields(fields);
          String name = element.name();
          if (name == null) {
            throw input.createError("a %s has no \"%s\" field".formatted(kind, nameField));
          }
          Failure invalidName = Validation.checkName(kind, name);
          if (invalidName != null) {
            throw input.createError(invalidName.getDetail());
          }
          if (elements.put(name, element.settings()) != null) {
            throw input.createError("%s \"%s\" occurs twice".formatted(kind, name));
          }
          return name;
        });
    return elements;
  }

  private static Named<Topic> parseTopic(JsonInput input) throws IOException {
    String name = null;
    Duration window = null;
    Map<String, Subscription> subscriptions = Map.of();
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "name" -> name = input.readText();
        case "idempotency_window_ms" -> window = input.readMilliseconds();
        case "subscriptions" ->
            subscriptions =
                parseElements(input, "subscription", "queue", CatalogFile::parseSubscription);
        case "id", "created_at", "subscription_count" -> input.skipScalar();
        default ->
            throw input.createUnknownFieldError("name, idempotency_window_ms, subscriptions");
      }
    }
    return new Named<>(name, new Topic(window, subscriptions));
  }

  private static Named<Subscription> parseSubscription(JsonInput input) throws IOException {
    String queue = null;
    Map<String, String> filter = null;
    for (String field = input.readNonNullFieldName();
        field != null;
        field = input.readNonNullFieldName()) {
      switch (field) {
        case "queue" -> queue = input.readText();
        case "header_equals" -> filter = input.readHeaders();
        case "topic" -> input.skipScalar();
        default -> throw input.createUnknownFieldError("queue, header_equals");
      }
    }
    return new Named<>(queue, new Subscription(filter));
  }
}
