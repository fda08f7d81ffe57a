package dev.tiller.simulator.workload;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@code max_deliveries_per_s}: a series of receives gets no more messages than the rate
 * allows between its first request and its last response.
 */
final class DeliveryRateActor implements DrainedActor {
  private static final String QUEUE = "paced";
  private static final int RATE = 20;
  private static final int BATCH_COUNT = 60;
  private static final int MAX_STEP_GAP_MS = 1500;

  /** Each shard and each new leader may have a permit of its own. */
  private static final int TOLERANCE_COUNT = 15;

  private record Receive(long startMs, int count) {}

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final TillerClient client;
  private final List<Receive> receives = new ArrayList<>();
  private boolean limited;
  private long backlogCount;

  DeliveryRateActor(Traffic traffic, TillerClient client) {
    this.traffic = traffic;
    this.client = client;
    scheduler = traffic.getScheduler();
  }

  @Override
  public List<String> listQueues() {
    return List.of(QUEUE);
  }

  @Override
  public void startSteps() {
    Producer producer = client.openProducer();
    traffic.repeatStep("send-paced", MAX_STEP_GAP_MS, () -> sendMessages(producer));
    traffic.repeatStep("receive-paced", MAX_STEP_GAP_MS, this::receiveMessages);
  }

  @Override
  public @Nullable String findMissingEffect() {
    return null;
  }

  private CompletableFuture<?> sendMessages(Producer producer) {
    if (traffic.isStopped() || backlogCount > 0) {
      return CompletableFuture.completedFuture(0);
    }
    if (!limited) {
      return client
          .getAdminClient()
          .updateQueue(QUEUE, QueueOptions.DEFAULT.withMaxDeliveryRate(RATE))
          .thenRun(() -> limited = true);
    }
    backlogCount += BATCH_COUNT;
    return CompletableFuture.allOf(
        IntStream.range(0, BATCH_COUNT)
            .mapToObj(index -> producer.send(Message.of(QUEUE, "key" + index % 12, new byte[0])))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> receiveMessages() {
    long startMs = scheduler.getNowMs();
    ReceiveOptions options =
        new ReceiveOptions(
            BATCH_COUNT,
            Duration.ofMillis(scheduler.drawValue(0, 300)),
            Duration.ZERO,
            scheduler.drawValue(1, 5));
    return client
        .getLowLevelClient()
        .receive(QUEUE, options)
        .thenCompose(
            deliveries -> {
              checkRate(new Receive(startMs, deliveries.size()));
              backlogCount -= deliveries.size();
              return CompletableFuture.allOf(
                      deliveries.stream()
                          .map(
                              delivery ->
                                  client
                                      .getLowLevelClient()
                                      .commit(delivery.lease(), StateChange.KEEP, List.of()))
                          .toArray(CompletableFuture<?>[]::new))
                  .thenCompose(
                      committed ->
                          deliveries.isEmpty()
                              ? CompletableFuture.completedFuture(null)
                              : receiveMessages());
            });
  }

  private void checkRate(Receive last) {
    receives.add(last);
    int count = 0;
    for (int index = receives.size() - 1; index >= 0; index--) {
      count += receives.get(index).count();
      long durationMs = scheduler.getNowMs() - receives.get(index).startMs();
      if (count > RATE * durationMs * 11 / 10_000 + TOLERANCE_COUNT) {
        scheduler.reportFailure(
            new AssertionError(
                "%s delivered %d messages in %d ms but its limit is %d/s"
                    .formatted(QUEUE, count, durationMs, RATE)));
      }
    }
    scheduler.addCount("client.paced-delivery", last.count());
  }
}
