package dev.tiller.verifier.load;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.verifier.RequestPipeline;
import dev.tiller.verifier.workload.Workload.Stage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Creates and deletes the queues of a run. */
public final class RunQueues {
  private static final int MAX_REQUESTS_IN_FLIGHT = 1000;

  private final AdminClient admin;
  private final RunContext context;
  private final List<Stage> stages;
  private final long queueCount;

  public RunQueues(AdminClient admin, RunContext context) {
    this.admin = admin;
    this.context = context;
    stages = context.getWorkload().stages();
    queueCount = (long) stages.size() * context.getWorkload().queues().count();
  }

  /** Creates this part's share of the queues. */
  public void createQueues() {
    createQueues(RequestPipeline::runAll);
  }

  /** Creates this part's share of the queues with {@code runner}. */
  public void createQueues(RequestPipeline.Runner runner) {
    long first = context.part().computeRangeStart(queueCount);
    runner.runAll(
        context.part().computeRangeEnd(queueCount) - first,
        Math.max(1, MAX_REQUESTS_IN_FLIGHT / context.part().count()),
        offset -> putQueue(first + offset));
    if (context.part().count() > 1 && context.getWorkload().backlogMessages() > 0) {
      createBacklogQueues(runner);
    }
  }

  /** The backlog is sent before the common start, when other parts' queues may not exist yet. */
  private void createBacklogQueues(RequestPipeline.Runner runner) {
    int producerCount = context.getWorkload().producers().count();
    double trafficStart = (double) context.part().computeRangeStart(producerCount) / producerCount;
    double trafficEnd = (double) context.part().computeRangeEnd(producerCount) / producerCount;
    int[] queues =
        IntStream.range(0, context.getWorkload().queues().count())
            .filter(queue -> context.traffic().getQueueStart(queue) <= trafficEnd)
            .filter(queue -> context.traffic().getQueueStart(queue + 1) >= trafficStart)
            .toArray();
    runner.runAll(
        queues.length,
        Math.max(1, MAX_REQUESTS_IN_FLIGHT / context.part().count()),
        index -> putQueue((long) queues[(int) index] * stages.size()));
  }

  private CompletableFuture<?> putQueue(long index) {
    return admin.putQueue(formatName(index), createOptions(index));
  }

  void deleteQueues() {
    RequestPipeline.runAll(
        queueCount, MAX_REQUESTS_IN_FLIGHT, index -> admin.deleteQueue(formatName(index)));
  }

  private String formatName(long index) {
    return context
        .plan()
        .formatQueueName((int) (index % stages.size()), (int) (index / stages.size()));
  }

  private QueueOptions createOptions(long index) {
    int stage = (int) (index % stages.size());
    int queue = (int) (index / stages.size());
    QueueOptions options =
        QueueOptions.DEFAULT
            .withLeaseDuration(Duration.ofMillis(stages.get(stage).leaseMs()))
            .withMaxAttempts(0);
    if (!context.plan().declareRates()) {
      return options;
    }
    double rate =
        context.plan().schedule().computePeakRate()
            * (context.traffic().getQueueStart(queue + 1) - context.traffic().getQueueStart(queue));
    for (Stage upstream : stages.subList(0, stage)) {
      rate *= upstream.outputs();
    }
    return options.withExpectedRate((int) rate);
  }
}
