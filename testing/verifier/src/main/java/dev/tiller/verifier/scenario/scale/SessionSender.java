package dev.tiller.verifier.scenario.scale;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.RequestPipeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * A range of producer sessions that each send their own number once. They run in a child process
 * that is killed afterwards, so that none is ever closed.
 *
 * @param halfNamed whether the sessions with even numbers are named
 */
public record SessionSender(int firstNumber, int count, boolean halfNamed) {
  static final List<String> QUEUES =
      IntStream.range(0, 16).mapToObj(index -> "sessions-" + index).toList();
  static final int MAX_REQUESTS_IN_FLIGHT = 4096;

  /** Odd, so that the sample has both kinds of session. */
  private static final int SAMPLE_INTERVAL = 1001;

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** A send that is kept to be replayed. */
  record Sample(int number, SendReceipt receipt) {}

  /** Runs the sessions in a child process and returns a sample of their sends. */
  List<Sample> runInChildProcess(LocalCluster cluster) {
    Path sampleFile = cluster.getDirectory().resolve("sessions-" + firstNumber + ".json");
    Path logFile = cluster.getDirectory().resolve("sessions.log");
    List<String> command =
        ChildProcess.buildJavaCommand(
            List.of("-Xms2g", "-Xmx3g", "-XX:+UseParallelGC", "-XX:+ExitOnOutOfMemoryError"),
            SessionSender.class.getName(),
            List.of(cluster.getBootstrap(), Json.formatLine(this), sampleFile.toString()));
    try (ChildProcess process = ChildProcess.start(command, Map.of(), logFile)) {
      Waiting.waitUntil(() -> Files.exists(sampleFile) || !process.isAlive(), TIMEOUT);
      if (Files.notExists(sampleFile)) {
        throw new IllegalStateException(this + " failed: " + Files.readString(logFile));
      }
      return List.of(Json.MAPPER.readValue(sampleFile.toFile(), Sample[].class));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes the bootstrap addresses, a sender as JSON, and the file for the sample. */
  public static void main(String[] arguments) throws IOException {
    SessionSender sender = Json.MAPPER.readValue(arguments[1], SessionSender.class);
    try (TillerClient client = TillerClient.builder(arguments[0]).requestTimeout(TIMEOUT).build()) {
      Json.writeFile(Path.of(arguments[2]), sender.runSessions(client));
      // The parent kills this process before it closes the client.
      Waiting.sleep(TIMEOUT);
    }
  }

  static CompletableFuture<SendReceipt> openNameAndSend(LowLevelClient operations, int number) {
    String name = formatName(number);
    return operations
        .openProducer(name)
        .thenCompose(
            session -> operations.send(name, session.epoch(), 1, List.of(createMessage(number))))
        .thenApply(receipts -> receipts.get(0));
  }

  static String formatName(int number) {
    return "session-" + number;
  }

  static Message createMessage(int number) {
    return Message.of(
        QUEUES.get(number / 2 % QUEUES.size()),
        "key-" + number,
        ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }

  private Queue<Sample> runSessions(TillerClient client) {
    Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    RequestPipeline.runAll(
        count,
        MAX_REQUESTS_IN_FLIGHT,
        offset -> {
          int number = firstNumber + (int) offset;
          CompletableFuture<SendReceipt> send =
              halfNamed && number % 2 == 0
                  ? openNameAndSend(client.getLowLevelClient(), number)
                  : client.openProducer().send(createMessage(number));
          return number % SAMPLE_INTERVAL == 0
              ? send.thenAccept(receipt -> samples.add(new Sample(number, receipt)))
              : send;
        });
    return samples;
  }
}
