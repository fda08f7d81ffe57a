package dev.tiller.verifier.workload;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.localcluster.Json;
import dev.tiller.protocol.Limits;
import dev.tiller.verifier.workload.Workload.Burst;
import dev.tiller.verifier.workload.Workload.HandlerTime;
import dev.tiller.verifier.workload.Workload.Keys;
import dev.tiller.verifier.workload.Workload.PayloadBytes;
import dev.tiller.verifier.workload.Workload.Producers;
import dev.tiller.verifier.workload.Workload.Queues;
import dev.tiller.verifier.workload.Workload.Stage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Parses workload files. An unknown, missing or invalid field is an error that names the field. */
public final class WorkloadParser {
  /** The most messages of one stage that may descend from one send. */
  public static final int MAX_FAN_OUT = 1 << 20;

  static final double MAX_SECONDS = 86_400;
  static final double MAX_SENDS_PER_SECOND = 1e8;

  private static final double DEFAULT_WARMUP_SECONDS = 10;
  private static final int MAX_STAGE_COUNT = 16;
  private static final int MAX_BURST_COUNT = 1000;
  private static final double MAX_BURST_MULTIPLIER = 1000;
  private static final int MAX_QUEUE_COUNT = 1_000_000;
  private static final int MAX_KEY_COUNT = 2_000_000_000;
  private static final double MAX_ZIPF = 10;
  private static final int MAX_CLIENT_COUNT = 1_000_000;
  private static final long MAX_BACKLOG_MESSAGES = 100_000_000_000L;
  private static final int MAX_LAG_MS = 86_400_000;
  private static final double MAX_HANDLER_MS = 3_600_000;

  private WorkloadParser() {}

  /** Parses {@code file}, or throws an {@link IllegalArgumentException} that names the cause. */
  public static Workload parseFile(Path file) {
    try {
      return parseTree(Json.MAPPER.readTree(file.toFile()));
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation() == null ? JsonLocation.NA : e.getLocation();
      throw new IllegalArgumentException(
          "%s: invalid JSON in line %d: %s"
              .formatted(file, location.getLineNr(), e.getOriginalMessage()),
          e);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the workload file " + e.getMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  public static Workload parseTree(JsonNode tree) {
    JsonFields root =
        new JsonFields(
            tree,
            "",
            "name",
            "seed",
            "warmup_s",
            "duration_s",
            "rate",
            "queues",
            "keys",
            "payload_bytes",
            "producers",
            "backlog_messages",
            "stages");
    JsonFields rate = root.getObject("rate", "sends_per_s", "bursts");
    JsonFields queues = root.getObject("queues", "count", "zipf");
    JsonFields keys = root.getObject("keys", "count", "zipf", "unkeyed_fraction");
    return new Workload(
        root.getString("name"),
        root.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE),
        root.hasField("warmup_s")
            ? root.getNumber("warmup_s", 0, MAX_SECONDS)
            : DEFAULT_WARMUP_SECONDS,
        root.getNumber("duration_s", Schedule.MIN_DURATION_SECONDS, MAX_SECONDS),
        rate.getNumber("sends_per_s", 0, MAX_SENDS_PER_SECOND),
        rate.hasField("bursts") ? parseBursts(rate) : List.of(),
        new Queues(
            queues.getInt("count", 1, MAX_QUEUE_COUNT), queues.getNumber("zipf", 0, MAX_ZIPF)),
        new Keys(
            keys.getInt("count", 1, MAX_KEY_COUNT),
            keys.getNumber("zipf", 0, MAX_ZIPF),
            keys.getFraction("unkeyed_fraction")),
        parsePayloadBytes(root.getObject("payload_bytes", "min", "max")),
        parseProducers(root),
        root.hasField("backlog_messages")
            ? root.getLong("backlog_messages", 0, MAX_BACKLOG_MESSAGES)
            : 0,
        parseStages(root));
  }

  private static List<Burst> parseBursts(JsonFields rate) {
    return rate
        .getObjects("bursts", 0, MAX_BURST_COUNT, "start_s", "duration_s", "multiplier")
        .stream()
        .map(
            burst ->
                new Burst(
                    burst.getNumber("start_s", 0, MAX_SECONDS),
                    burst.getNumber("duration_s", 0, MAX_SECONDS),
                    burst.getNumber("multiplier", 0, MAX_BURST_MULTIPLIER)))
        .toList();
  }

  private static PayloadBytes parsePayloadBytes(JsonFields fields) {
    int min = fields.getInt("min", 0, Limits.MAX_BODY_BYTES);
    return new PayloadBytes(min, fields.getInt("max", min, Limits.MAX_BODY_BYTES));
  }

  private static Producers parseProducers(JsonFields root) {
    JsonFields fields =
        root.getObject(
            "producers", "count", "named_fraction", "sends_per_session", "resend_fraction");
    return new Producers(
        fields.getInt("count", 1, MAX_CLIENT_COUNT),
        fields.getFraction("named_fraction"),
        fields.hasField("sends_per_session")
            ? fields.getInt("sends_per_session", 0, Integer.MAX_VALUE)
            : 0,
        fields.getFraction("resend_fraction"));
  }

  private static List<Stage> parseStages(JsonFields root) {
    List<JsonFields> elements =
        root.getObjects(
            "stages",
            1,
            MAX_STAGE_COUNT,
            "workers",
            "concurrency",
            "lease_ms",
            "handler_ms",
            "lag_ms",
            "state_bytes",
            "outputs",
            "rekey",
            "fail_fraction",
            "abandon_fraction");
    List<Stage> stages = new ArrayList<>();
    long fanOut = 1;
    for (JsonFields fields : elements) {
      Stage stage = parseStage(fields);
      stages.add(stage);
      fanOut *= stage.outputs();
      if (stages.size() == elements.size() && stage.outputs() != 0) {
        throw fields.createError("outputs", "must be 0 in the last stage");
      }
      if (fanOut > MAX_FAN_OUT) {
        throw fields.createError(
            "outputs", "yields " + fanOut + " messages per send; the limit is " + MAX_FAN_OUT);
      }
    }
    return List.copyOf(stages);
  }

  private static Stage parseStage(JsonFields fields) {
    Stage stage =
        new Stage(
            fields.getInt("workers", 1, MAX_CLIENT_COUNT),
            fields.getInt("concurrency", 1, Limits.MAX_CREDIT),
            fields.getInt("lease_ms", Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS),
            parseHandlerTime(fields.getObject("handler_ms", "p50", "p99")),
            fields.hasField("lag_ms") ? fields.getInt("lag_ms", 0, MAX_LAG_MS) : 0,
            fields.getInt("state_bytes", 0, Limits.MAX_STATE_BYTES),
            fields.getInt("outputs", 0, Limits.MAX_OUTPUTS_PER_COMMIT),
            fields.getBoolean("rekey"),
            fields.getFraction("fail_fraction"),
            fields.getFraction("abandon_fraction"));
    if (stage.failFraction() + stage.abandonFraction() >= 1) {
      throw fields.createError(
          "fail_fraction", "plus abandon_fraction must be below 1, or no message is committed");
    }
    return stage;
  }

  private static HandlerTime parseHandlerTime(JsonFields fields) {
    double p50 = fields.getNumber("p50", 0, MAX_HANDLER_MS);
    double p99 = fields.getNumber("p99", p50, MAX_HANDLER_MS);
    if (p50 == 0 && p99 > 0) {
      throw fields.createError("p50", "must be positive if p99 is: the time is log-normal");
    }
    return new HandlerTime(p50, p99);
  }
}
