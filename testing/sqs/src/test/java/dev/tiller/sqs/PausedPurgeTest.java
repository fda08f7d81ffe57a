package dev.tiller.sqs;

import static java.util.concurrent.CompletableFuture.runAsync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.sqs.SqsClient;

/** A purge whose gateway was paused deletes nothing that was sent after a later purge. */
class PausedPurgeTest {
  private static final int QUEUE_COUNT = 24;

  /** The purges start this far apart, so the pause interrupts each in another phase. */
  private static final long START_INTERVAL_MS = 8;

  @AutoClose private final LocalCluster cluster = TestBrokers.startCluster(LocalCluster.builder(3));

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @AutoClose
  private final SqsClient sqs = TestBrokers.configureSdk(cluster.getBroker(0).getHttpUrl()).build();

  private final LocalBroker gateway = cluster.getBroker(1);

  @Test
  void resumedPurgeKeepsAMessageThatFollowsALaterPurge() throws InterruptedException {
    List<TestQueue> queues =
        Stream.generate(() -> TestQueue.createStandard(sqs)).limit(QUEUE_COUNT).toList();
    try (TillerClient client = cluster.createClientBuilder().build()) {
      Leaders.moveAllLeaders(client, cluster.getBroker(0));
    }
    // The gateway opens its connections and loads its classes.
    awaitAll(queues.stream().map(this::startPurge).toList());

    List<CompletableFuture<Void>> firstPurges = new ArrayList<>();
    CompletableFuture<Void> pause = new CompletableFuture<>();
    for (TestQueue queue : queues) {
      firstPurges.add(startPurge(queue));
      if (firstPurges.size() == QUEUE_COUNT * 2 / 3) {
        pause = runAsync(gateway.getProcess()::pause, threads);
      }
      Thread.sleep(START_INTERVAL_MS);
    }
    pause.join();
    try {
      // Dates have whole seconds.
      Thread.sleep(1000);
      awaitAll(queues.stream().map(queue -> runAsync(() -> purgeAndSend(queue), threads)).toList());
    } finally {
      gateway.getProcess().resume();
    }
    awaitAll(firstPurges);

    assertThat(queues.stream().map(TestQueue::getCounts)).containsOnly(List.of(1, 0, 0));
  }

  /** Makes one attempt through {@link #gateway}, and ignores its status. */
  private CompletableFuture<Void> startPurge(TestQueue queue) {
    String body = "{'QueueUrl': '%s'}".formatted(queue.url());
    String date = RawCaller.formatDate(Instant.now());
    return runAsync(
        () ->
            RawCaller.callActionAt(
                gateway.getHttpUrl() + "/", "PurgeQueue", body, "X-Amz-Date", date),
        threads);
  }

  private void purgeAndSend(TestQueue queue) {
    sqs.purgeQueue(request -> request.queueUrl(queue.url()));
    queue.sendMessage("later");
  }

  private static void awaitAll(List<CompletableFuture<Void>> futures) {
    futures.forEach(CompletableFuture::join);
  }
}
