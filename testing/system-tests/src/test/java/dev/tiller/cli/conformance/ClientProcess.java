package dev.tiller.cli.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tiller.gateway.json.JsonOutput;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A driver: a process that uses one client library. It reads lines of {@code [command, arguments]}
 * in JSON, and answers each with an array, which holds the error code if the command fails.
 */
final class ClientProcess implements AutoCloseable {
  /** A message whose headers tell the handler what to do; see {@link #startWorker}. */
  record Input(String queue, @Nullable String key, String body, Map<String, String> headers) {
    static Input create(
        String queue, @Nullable String key, byte[] body, Map<String, String> headers) {
      return new Input(queue, key, Base64.getEncoder().encodeToString(body), headers);
    }
  }

  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final File LOG_FILE = new File("target/conformance-drivers.log");

  private final ProcessBuilder builder;
  private final Process process;

  ClientProcess(ProcessBuilder builder) {
    this.builder = builder;
    try {
      process = builder.redirectError(ProcessBuilder.Redirect.appendTo(LOG_FILE)).start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  ClientProcess startCopy() {
    return new ClientProcess(builder);
  }

  /** Creates a client with trace propagation and an anonymous producer. */
  void connectClient(List<String> urls, String bootstrap, Duration sendTimeout) {
    executeCommand(
        "connect",
        Map.of("urls", urls, "bootstrap", bootstrap, "send_timeout_ms", sendTimeout.toMillis()));
  }

  /** Replaces the producer by a named one, and returns its epoch and initial sequence. */
  List<String> openProducer(String name, long previousEpoch) {
    return executeCommand("open", Map.of("name", name, "previous_epoch", previousEpoch));
  }

  void startSends(List<Input> messages) {
    executeCommand("send", Map.of("messages", messages));
  }

  /** Returns "SAVED" or the error code for each send since the last flush. */
  List<String> flushSends() {
    return executeCommand("flush", Map.of());
  }

  /** Returns the message ID and whether it is a duplicate, or the error code. */
  List<String> sendIdempotent(Input message, String idempotencyKey) {
    return executeCommand(
        "send_idempotent", Map.of("message", message, "idempotency_key", idempotencyKey));
  }

  /**
   * Administers the topic, quota and token {@code name} with a client of its own. Returns the
   * topic's subscriber, the topic count before and after its deletion, the quota's {@code
   * max_queues}, the quota count after its deletion, a cancelled secret and the final secret.
   */
  List<String> administerObjects(String url, String token, Path caFile, String name) {
    return executeCommand(
        "administer",
        Map.of("urls", List.of(url), "token", token, "ca_file", caFile.toString(), "name", name));
  }

  /** Creates a topic and a subscription. A message names the topic with "#" before its name. */
  void subscribeQueue(String topic, String queue, Map<String, String> filter) {
    assertThat(
            executeCommand(
                "subscribe", Map.of("topic", topic, "queue", queue, "header_equals", filter)))
        .isEmpty();
  }

  void unsubscribeQueue(String topic, String queue) {
    assertThat(executeCommand("unsubscribe", Map.of("topic", topic, "queue", queue))).isEmpty();
  }

  List<String> sendMessages(Input... messages) {
    startSends(List.of(messages));
    return flushSends();
  }

  /**
   * Starts a worker that counts each key's messages in its state, and forwards each with the
   * headers {@code count} and {@code attempt}. It obeys the headers {@code output_queue} and {@code
   * delete_state}, and on a first attempt {@code sleep_ms}, {@code send_idempotent}, {@code throw},
   * {@code nack}, {@code dead_letter} and {@code park}. For the header {@code timers} it sets two
   * timers and cancels one. It defers a timer once, and then forwards it beside an output that
   * expires.
   */
  void startWorker(String queue, String outputQueue) {
    executeCommand("work", Map.of("queue", queue, "output_queue", outputQueue));
  }

  void closeClient(Duration timeout) {
    executeCommand("close", Map.of("timeout_ms", timeout.toMillis()));
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private List<String> executeCommand(String name, Map<String, Object> arguments) {
    try {
      process
          .outputWriter()
          .append(JsonOutput.formatLine(List.of(name, arguments)))
          .append('\n')
          .flush();
      String reply = process.inputReader().readLine();
      assertThat(reply).as("the reply to %s; see %s", name, LOG_FILE).isNotNull();
      return MAPPER.readTree(reply).valueStream().map(JsonNode::asText).toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
