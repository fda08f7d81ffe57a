package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.QueueServiceSettings;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of delivery across keys while messages arrive as fast as they are committed. */
class BacklogOrderTest {
  private static final int STEP_MS = 10;
  private static final int MESSAGES_PER_STEP = 10;
  private static final int BACKLOG_STEPS = 100;
  private static final long BACKLOG_MS = BACKLOG_STEPS * STEP_MS;
  private static final long MEMORY_BYTES = 16 << 20;

  private final LongSummaryStatistics waitsMs = new LongSummaryStatistics();
  private TestCluster cluster;
  private TestProducer producer;
  private TestWorker worker;
  private int sentCount;
  private IntFunction<OutgoingMessage> messageFactory = index -> createTimedMessage("k" + index);

  @ParameterizedTest
  @ValueSource(longs = {2_000, 100_000, MEMORY_BYTES})
  void waitsStayNearTheBacklogBeyondMemory(long memoryBytes) {
    loadBacklog(100, memoryBytes);

    runSteps(4 * BACKLOG_STEPS);

    drainAndCheckWaits();
  }

  @ParameterizedTest
  @CsvSource({
    "100, 3600000, 0",
    "100, 3600000, -3600000",
    "100, -3600000, 0",
    "10000, 3600000, 0",
    "10000, 3600000, -3600000",
    "10000, -3600000, 0"
  })
  void wallClockJumpsStarveNoKey(int maxReadyKeys, long firstJumpMs, long secondJumpMs) {
    loadBacklog(maxReadyKeys, MEMORY_BYTES);
    runSteps(BACKLOG_STEPS);

    cluster.loop.shiftWallClock(firstJumpMs);
    runSteps(BACKLOG_STEPS / 2);
    cluster.loop.shiftWallClock(secondJumpMs);
    runSteps(4 * BACKLOG_STEPS);

    // A cycle after a jump loads keys in key order, so a key can wait for two cycles.
    boolean jumpsBackBeyondMemory = maxReadyKeys == 100 && firstJumpMs < 0;
    drainAndCheckWaits(jumpsBackBeyondMemory ? BACKLOG_MS * 5 / 2 : BACKLOG_MS * 2);
  }

  @Test
  void frequentFailoversDoNotStarveTheEndOfTheKeyRange() {
    loadBacklog(100, MEMORY_BYTES);

    for (int step = 0; step < 4 * BACKLOG_STEPS; step += 10) {
      runSteps(10);
      failOver();
    }

    drainAndCheckWaits();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 10_000})
  void keyWithATenthOfTheMessagesKeepsUp(int maxReadyKeys) {
    messageFactory = index -> createTimedMessage(index % 10 == 0 ? "hot" : "k" + index);
    loadBacklog(maxReadyKeys, MEMORY_BYTES);

    runSteps(4 * BACKLOG_STEPS);

    drainAndCheckWaits();
  }

  @Test
  void unkeyedMessagesThatShareRouteKeysAreDeliveredByAge() {
    messageFactory = index -> createTimedMessage("k" + index / 50).toBuilder().clearKey().build();
    loadBacklog(100, MEMORY_BYTES);

    runSteps(4 * BACKLOG_STEPS);

    drainAndCheckWaits();
  }

  @Test
  void backlogThatFitsReturnsToMemoryAfterAFailover() {
    loadBacklog(10_000, MEMORY_BYTES);
    failOver();

    runSteps(2 * BACKLOG_STEPS);

    drainAndCheckWaits();
    assertThat(cluster.metrics.spilledKeys.count()).isZero();
  }

  @Test
  void workerIsToldTheAgeOfTheBacklog() {
    loadBacklog(100, MEMORY_BYTES);
    cluster.loop.advanceMs(2000);

    worker.addCredit(1);

    assertThat(worker.getLastDeliveries().getBacklogAgeMs()).isBetween(3000L, 3999L);
  }

  private OutgoingMessage createTimedMessage(String key) {
    return createMessage(DISPATCH, key, Long.toString(cluster.loop.getMonotonicMs()));
  }

  private void loadBacklog(int maxReadyKeys, long memoryBytes) {
    cluster =
        new TestCluster(
            new QueueServiceSettings.Sizes(
                8, 1 << 20, maxReadyKeys, 1 << 20, 1 << 20, 8 << 20, 16 << 10, 2),
            memoryBytes);
    producer = cluster.openProducer(DISPATCH);
    worker =
        cluster.subscribeWorker(Subscribe.newBuilder().addQueueIds(DISPATCH).setMaxRunLength(4));
    for (int step = 0; step < BACKLOG_STEPS; step++) {
      sendMessages();
      cluster.loop.advanceMs(STEP_MS);
    }
  }

  private void failOver() {
    cluster.failOver(DISPATCH);
    worker.reconnect();
  }

  private void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      sendMessages();
      commitUntil(sentCount - BACKLOG_STEPS * MESSAGES_PER_STEP);
    }
  }

  private void drainAndCheckWaits() {
    drainAndCheckWaits(BACKLOG_MS * 7 / 4);
  }

  private void drainAndCheckWaits(long maxWaitMs) {
    while (waitsMs.getCount() < sentCount) {
      commitUntil(Math.min(sentCount, waitsMs.getCount() + MESSAGES_PER_STEP));
    }
    assertThat(waitsMs.getMax()).isLessThan(maxWaitMs);
  }

  private void sendMessages() {
    OutgoingMessage[] messages =
        IntStream.range(sentCount, sentCount + MESSAGES_PER_STEP)
            .mapToObj(messageFactory)
            .toArray(OutgoingMessage[]::new);
    assertThat(producer.send(sentCount + 1, messages).getFinalResponse().hasSend()).isTrue();
    sentCount += MESSAGES_PER_STEP;
  }

  /** Commits until {@code totalCount} messages are committed, and advances time by one step. */
  private void commitUntil(long totalCount) {
    while (waitsMs.getCount() < totalCount) {
      worker.addCredit(1);
      Grant grant = worker.takeOnlyGrant();
      for (String sentAtMs : TestWorker.getBodies(List.of(grant))) {
        waitsMs.accept(cluster.loop.getMonotonicMs() - Long.parseLong(sentAtMs));
      }
      assertThat(worker.commit(grant).getFinalResponse().hasCommit()).isTrue();
    }
    cluster.loop.advanceMs(STEP_MS);
  }
}
