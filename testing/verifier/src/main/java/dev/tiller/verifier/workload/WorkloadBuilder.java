package dev.tiller.verifier.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.localcluster.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Derives a workload from a file, by default freight.json, by overriding fields by name. */
public final class WorkloadBuilder {
  private final ObjectNode root;

  public WorkloadBuilder(String name) {
    this(name, "/freight.json");
  }

  /** Starts from the workload file at {@code resourcePath} in the class path. */
  public WorkloadBuilder(String name, String resourcePath) {
    try (InputStream resource = WorkloadBuilder.class.getResourceAsStream(resourcePath)) {
      root = Json.MAPPER.readValue(resource, ObjectNode.class).put("name", name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sets a field outside the stages, such as {@code keys.count}. */
  public WorkloadBuilder setField(String path, Object value) {
    putValue(root, path, value);
    return this;
  }

  /** Sets a field of every stage, such as {@code handler_ms.p50}. */
  public WorkloadBuilder setStageField(String path, Object value) {
    root.get("stages").forEach(stage -> putValue(stage, path, value));
    return this;
  }

  /** Sets the number of messages that each commit of the first stage sends to the second. */
  public WorkloadBuilder setOutputCount(int outputCount) {
    putValue(root.get("stages").get(0), "outputs", outputCount);
    return this;
  }

  /** Also extends the leases, because the first handlers wait for the whole lag. */
  public WorkloadBuilder setLastStageLag(int lagMs) {
    JsonNode stage = root.get("stages").get(root.get("stages").size() - 1);
    putValue(stage, "lag_ms", lagMs);
    putValue(stage, "lease_ms", stage.get("lease_ms").asInt() + lagMs);
    return this;
  }

  public WorkloadBuilder setLoad(double sendsPerSecond, double warmupSeconds, double seconds) {
    return setField("rate.sends_per_s", sendsPerSecond)
        .setField("warmup_s", warmupSeconds)
        .setField("duration_s", seconds);
  }

  public WorkloadBuilder setPayloadBytes(int payloadBytes) {
    return setField("payload_bytes.min", payloadBytes).setField("payload_bytes.max", payloadBytes);
  }

  public WorkloadBuilder setHandlerTime(double p50Ms, double p99Ms) {
    return setStageField("handler_ms.p50", p50Ms).setStageField("handler_ms.p99", p99Ms);
  }

  /** Leaves one stage, which has no outputs. */
  public WorkloadBuilder removeFirstStage() {
    root.withArrayProperty("stages").remove(0);
    return this;
  }

  public Workload build() {
    return WorkloadParser.parseTree(root);
  }

  public void writeFile(Path file) throws IOException {
    Json.writeFile(file, root);
  }

  private static void putValue(JsonNode object, String path, Object value) {
    int separator = path.indexOf('.');
    JsonNode parent = separator < 0 ? object : object.required(path.substring(0, separator));
    ((ObjectNode) parent).set(path.substring(separator + 1), Json.MAPPER.valueToTree(value));
  }
}
