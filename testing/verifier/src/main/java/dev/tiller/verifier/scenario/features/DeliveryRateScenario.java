package dev.tiller.verifier.scenario.features;

import com.google.common.base.Suppliers;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Counts the handler calls of each second, while workers drain a backlog that spans shards. */
public final class DeliveryRateScenario implements Scenario {
  private static final List<Integer> LIMITS_PER_SECOND = List.of(100, 5000);
  private static final int MEASURED_SECONDS = 12;

  @Override
  public String getName() {
    return "delivery-rate";
  }

  @Override
  public String getDescription() {
    return "A queue on many shards delivers within 10% of its rate limit in every second.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    byte[] body = ClosedLoopLoad.createBody(ClosedLoopLoad.BODY_BYTES);
    try (LocalCluster cluster = context.startCluster(3);
        ClosedLoopLoad load = new ClosedLoopLoad(cluster)) {
      String warmUpQueue = load.createQueue();
      load.startWorkers(warmUpQueue, true, (message, transaction) -> {});
      load.measureRate(
          context.applyScale(500_000),
          1,
          (client, producer, index) -> producer.send(warmUpQueue, "key-" + index, body));
      for (int limit : LIMITS_PER_SECOND) {
        String queue = load.createQueue();
        load.getAdmin().updateQueue(queue, QueueOptions.DEFAULT.withMaxDeliveryRate(limit)).join();
        load.measureRate(
            limit * (MEASURED_SECONDS + 1),
            0,
            (client, producer, index) -> producer.send(queue, "key-" + index, body));
        IntSummaryStatistics counts = countDeliveries(load, queue);
        report.expectAtLeast(
            "delivery_rate.limit_" + limit + ".lowest_second", counts.getMin(), 0.9 * limit);
        report.expectAtMost(
            "delivery_rate.limit_" + limit + ".highest_second", counts.getMax(), 1.1 * limit);
      }
    }
  }

  /** The first second starts with the first delivery. */
  private static IntSummaryStatistics countDeliveries(ClosedLoopLoad load, String queue) {
    AtomicIntegerArray counts = new AtomicIntegerArray(MEASURED_SECONDS + 1);
    Supplier<Long> startNs = Suppliers.memoize(System::nanoTime);
    load.startWorkers(
        queue,
        false,
        (message, transaction) -> {
          long firstNs = startNs.get();
          long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - firstNs);
          counts.incrementAndGet((int) Math.min(second, MEASURED_SECONDS));
        });
    Waiting.requireWithin(
        "the end of the measurement",
        Duration.ofMinutes(1),
        () -> counts.get(MEASURED_SECONDS) > 0);
    return IntStream.range(0, MEASURED_SECONDS).map(counts::get).summaryStatistics();
  }
}
