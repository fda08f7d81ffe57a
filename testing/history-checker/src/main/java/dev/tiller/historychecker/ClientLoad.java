package dev.tiller.historychecker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a program of {@code clients/}, which loads a pipeline of two queues through the Python or
 * TypeScript client. Like {@link BulkLoad}, its handlers verify each message against the key's
 * state.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The history records the outcomes that matter.
final class ClientLoad {
  private final Context context;
  private final String language;
  private final List<String> command;
  private final CompletableFuture<JsonNode> sentCounts = new CompletableFuture<>();
  private volatile @Nullable Process process;

  ClientLoad(Context context, String language, String interpreter, String script) {
    this.context = context;
    this.language = language;
    List<String> queues = Queues.getClientPipeline(language);
    String scheme = context.config.secured() ? "https://" : "http://";
    command =
        List.of(
            interpreter,
            Path.of(System.getProperty("history.clients"), script).toString(),
            context.cluster.getBrokerIds().stream()
                .map(broker -> scheme + context.cluster.getHttpAddress(broker))
                .collect(joining(",")),
            context.cluster.getCaFile().toString(),
            queues.get(0),
            queues.get(1),
            Integer.toString(context.config.sendsPerSecond() / 2));
  }

  /** Returns once the load has ended and the program's sends are saved. Its workers continue. */
  void runProgram() {
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    if (context.applicationToken != null) {
      builder.environment().put("TILLER_TOKEN", context.applicationToken);
    }
    try {
      Process started = builder.start();
      process = started;
      context.startTask(() -> readEvents(started.inputReader(UTF_8)));
      Context.waitUntil(Integer.MAX_VALUE, () -> !context.generating);
      started.getOutputStream().write('\n');
      started.getOutputStream().flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (!Context.waitUntil(90_000, sentCounts::isDone)) {
      recordAnomaly("unsaved_sends", language);
    }
  }

  private void readEvents(BufferedReader output) {
    try {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        JsonNode event = History.JSON.readTree(line);
        if (event.has("sent_counts")) {
          sentCounts.complete(event.get("sent_counts"));
        } else {
          recordAnomaly(event.get("kind").asText(), line);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Ends the program, and records every key whose final states differ from what it sent. */
  void recordFinalStates() throws IOException {
    Process started = process;
    if (started == null || !sentCounts.isDone()) {
      return;
    }
    started.getOutputStream().close();
    long commitCount = 0;
    for (String queue : Queues.getClientPipeline(language)) {
      Map<String, byte[]> states = Context.readAllStates(context.admin.getMessageAdmin(), queue);
      for (var sent : sentCounts.join().properties()) {
        String state = new String(states.getOrDefault(sent.getKey(), new byte[0]), UTF_8);
        commitCount += sent.getValue().asLong();
        if (!state.equals(sent.getValue().asText())) {
          recordAnomaly("final_state", queue + " has state " + state + " after the sends " + sent);
        }
      }
    }
    context
        .history
        .startEvent("client_total")
        .put("client", language)
        .put("count", commitCount)
        .recordOutcome(null);
  }

  private void recordAnomaly(String kind, String detail) {
    context
        .history
        .startEvent("bulk_anomaly")
        .put("client", language)
        .put("kind", kind)
        .put("detail", detail)
        .recordOutcome(null);
  }
}
