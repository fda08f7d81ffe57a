package dev.tiller.cli.demo;

import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;

/**
 * A dispatch worker in its own process, which blocks between its work on one order and the commit.
 */
public final class BlockingWorker {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private BlockingWorker() {}

  /** Starts the process and returns when it has handled {@code order} without committing it. */
  static ChildProcess startAndAwaitOrder(LocalCluster cluster, int order) {
    Path signalFile = cluster.getDirectory().resolve("worker-blocked");
    List<String> command =
        ChildProcess.buildJavaCommand(
            List.of("-Xmx128m"),
            BlockingWorker.class.getName(),
            List.of(cluster.getBootstrap(), Integer.toString(order), signalFile.toString()));
    ChildProcess process =
        ChildProcess.start(command, Map.of(), cluster.getDirectory().resolve("worker.log"));
    if (!Waiting.waitUntil(() -> Files.exists(signalFile), TIMEOUT)) {
      process.kill();
      throw new IllegalStateException(
          "the worker did not receive order " + order + " within " + TIMEOUT.toSeconds() + " s");
    }
    return process;
  }

  /** Takes the bootstrap addresses, the order at which to block, and the file that signals it. */
  public static void main(String[] arguments) throws InterruptedException {
    CountDownLatch neverReleased = new CountDownLatch(1);
    TillerClient.connect(arguments[0])
        .newWorker(FreightPipeline.DISPATCH_QUEUE)
        .start(
            (message, transaction) -> {
              FreightPipeline.dispatchOrder(message, transaction);
              if (FreightPipeline.parseOrder(message) == Integer.parseInt(arguments[1])) {
                Files.createFile(Path.of(arguments[2]));
                neverReleased.await();
              }
            });
    neverReleased.await();
  }
}
