package dev.tiller.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The processes of one {@code tiller dev} cluster. It signals no other process. */
final class Cluster {

  private final Path directory;
  private final Process launcher;
  private final JsonNode brokers;
  private final List<ProcessHandle> processes = new ArrayList<>();
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  Cluster(Path directory, int basePort, List<String> options) throws IOException {
    this.directory = directory;
    List<String> command =
        new ArrayList<>(
            List.of(
                "./tiller",
                "dev",
                "--data-dir=" + directory,
                "--base-port=" + basePort,
                "--broker-jvm-flags=-Xmx1g"));
    command.addAll(options);
    launcher = startProcess(command, "dev.log");
    Path description = directory.resolve("cluster.json");
    Requests.waitUntil(
        description + " exists", () -> Files.exists(description) || !launcher.isAlive());
    if (!launcher.isAlive()) {
      throw new IOException("tiller dev exited: " + Files.readString(directory.resolve("dev.log")));
    }
    brokers = new ObjectMapper().readTree(description.toFile()).path("brokers");
    for (JsonNode broker : brokers) {
      processes.add(ProcessHandle.of(broker.path("pid").asLong()).orElseThrow());
    }
  }

  int getBrokerCount() {
    return processes.size();
  }

  String getBootstrap() {
    return String.join(",", brokers.findValuesAsText("address"));
  }

  List<String> listHttpUrls() {
    return brokers.findValuesAsText("http_url");
  }

  String getAddress(int index) {
    return brokers.path(index).path("address").asText();
  }

  String getDataDirectory(int index) {
    return brokers.path(index).path("data_dir").asText();
  }

  void waitForExit(int index) {
    Requests.waitUntil("broker " + index + " exits", () -> !processes.get(index).isAlive());
  }

  void restartBroker(int index) {
    List<String> command = new ArrayList<>();
    brokers.path(index).path("command").forEach(argument -> command.add(argument.asText()));
    processes.set(index, startProcess(command, "restarted-" + index + ".log").toHandle());
  }

  void signalBroker(int index, String signal) {
    runCommand("bash", "-c", "kill -" + signal + " " + processes.get(index).pid());
  }

  void waitUntilReady() {
    Requests.waitUntil(
        "every /safe-to-stop returns 200", () -> listHttpUrls().stream().allMatch(this::isReady));
  }

  void runCommand(String... command) {
    int exitCode = startProcess(List.of(command), "commands.log").onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IllegalStateException(List.of(command) + " exited with " + exitCode);
    }
  }

  private boolean isReady(String url) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url).resolve("/safe-to-stop"))
            .timeout(Duration.ofSeconds(2))
            .build();
    return httpClient
        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }

  private Process startProcess(List<String> command, String logName) {
    try {
      return new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(logName).toFile()))
          .start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
