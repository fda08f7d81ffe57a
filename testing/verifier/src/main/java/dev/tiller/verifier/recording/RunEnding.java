package dev.tiller.verifier.recording;

import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.RequestPipeline;
import dev.tiller.verifier.load.MessageFactory;
import dev.tiller.verifier.load.RunContext;
import dev.tiller.verifier.recording.RecordedEvent.Delivered;
import dev.tiller.verifier.recording.RecordedEvent.FinalState;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.workload.TrafficModel;
import dev.tiller.verifier.workload.Workload.Stage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps after the last send of a recording. */
record RunEnding(TillerClient client, RunContext context, Path directory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunEnding.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_REQUESTS_IN_FLIGHT = 2048;

  /** Counts are not read at one instant, and omit outputs that are being transferred. */
  private static final int REQUIRED_EMPTY_POLL_COUNT = 3;

  /** Returns without an error if progress stops; the check then reports the messages as lost. */
  void awaitEmptyQueues() {
    long maxLeaseMs =
        context.getWorkload().stages().stream().mapToLong(Stage::leaseMs).max().orElseThrow();
    long maxUnchangedPollCount = PROGRESS_TIMEOUT.plusMillis(maxLeaseMs).dividedBy(POLL_INTERVAL);
    long minRemainingCount = Long.MAX_VALUE;
    int unchangedPollCount = 0;
    int emptyPollCount = 0;
    while (emptyPollCount < REQUIRED_EMPTY_POLL_COUNT) {
      Waiting.sleep(POLL_INTERVAL);
      long remainingCount = countRemainingCommits();
      emptyPollCount = remainingCount == 0 ? emptyPollCount + 1 : 0;
      unchangedPollCount = remainingCount < minRemainingCount ? 0 : unchangedPollCount + 1;
      minRemainingCount = Math.min(minRemainingCount, remainingCount);
      if (unchangedPollCount > maxUnchangedPollCount) {
        LOGGER.warn("The queues have stopped draining with {} commits remaining", remainingCount);
        return;
      }
    }
  }

  /** Reads the state of every key that had a delivery. All workers must have exited. */
  void recordFinalStates() throws IOException {
    LongSet addressSet = new LongOpenHashSet();
    HistoryReader.readEvents(
        directory,
        (event, timeNanos) -> {
          if (event instanceof Delivered delivery
              && Item.decodeKey(delivery.message().address()) != TrafficModel.UNKEYED) {
            addressSet.add(delivery.message().address());
          }
        });
    long[] addresses = addressSet.toLongArray();
    LOGGER.info("Reading back the state of {} keys", addresses.length);
    try (HistoryWriter history = new HistoryWriter(directory, "final-states", System::nanoTime)) {
      RequestPipeline.runAll(
          addresses.length,
          MAX_REQUESTS_IN_FLIGHT,
          index -> recordState(addresses[(int) index], history));
    }
  }

  private CompletableFuture<?> recordState(long address, HistoryWriter history) {
    int stateBytes = context.getWorkload().stages().get(Item.decodeStage(address)).stateBytes();
    return client
        .getLowLevelClient()
        .readState(context.messages().getQueueName(address), MessageFactory.formatKey(address))
        .thenApply(state -> StateBytes.decodeStateId(state.orElse(null), stateBytes))
        .thenAccept(stateId -> history.appendEvent(new FinalState(address, stateId)));
  }

  /** Counts the stored messages and the outputs that they will cause. */
  private long countRemainingCommits() {
    List<Stage> stages = context.getWorkload().stages();
    long totalCount = 0;
    long outputCount = 0;
    for (int index = 0; index < stages.size(); index++) {
      long stageCount = outputCount + countMessages(index);
      totalCount += stageCount;
      outputCount = stageCount * stages.get(index).outputs();
    }
    return totalCount;
  }

  private long countMessages(int stageIndex) {
    LongAdder messageCount = new LongAdder();
    RequestPipeline.runAll(
        context.getWorkload().queues().count(),
        MAX_REQUESTS_IN_FLIGHT,
        queue ->
            client
                .getAdminClient()
                .getMessageAdmin()
                .getQueueStats(context.plan().formatQueueName(stageIndex, (int) queue))
                .thenAccept(
                    stats -> messageCount.add(stats.ready() + stats.leased() + stats.delayed())));
    return messageCount.sum();
  }
}
