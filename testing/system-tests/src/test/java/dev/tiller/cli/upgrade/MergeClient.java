package dev.tiller.cli.upgrade;

import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Uses a range of keys before and after its shard merges, on the previous release's client library.
 *
 * <p>Arguments: the bootstrap addresses, a producer name in that range, and a file that is created
 * after the merge, with the name of a new queue in that range.
 */
public final class MergeClient {
  static final String READY_LINE = "The client has the routes";

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int POLL_INTERVAL_MS = 50;

  private MergeClient() {}

  /** Ends normally once a message of the new queue is committed. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (TillerClient client = TillerClient.builder(arguments[0]).requestTimeout(TIMEOUT).build();
        Producer producer = client.openProducer()) {
      client.getLowLevelClient().openProducer(arguments[1], 0).join();
      System.out.println(READY_LINE);
      Path queueFile = Path.of(arguments[2]);
      while (Files.notExists(queueFile)) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
      String queue = Files.readString(queueFile);
      CompletableFuture<Void> handled = new CompletableFuture<>();
      try (Worker unused =
          client.newWorker(queue).start((message, transaction) -> handled.complete(null))) {
        producer.send(queue, "key", new byte[0]).join();
        handled.join();
      }
      client.getLowLevelClient().openProducer(arguments[1], 0).join();
    }
  }
}
