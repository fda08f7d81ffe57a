package dev.tiller.verifier.scenario.features;

import dev.tiller.client.Transaction;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Sends one message to each of a million new keys, and then a second. The commits either only
 * acknowledge, or set a timer and then cancel it, so that all timers are pending at once.
 */
public final class TimerScenario implements Scenario {
  private static final int TIMER_COUNT = 1_000_000;
  private static final int ROUND_COUNT = 3;
  private static final String TIMER_NAME = "deadline";

  private final byte[] body = ClosedLoopLoad.createBody(ClosedLoopLoad.BODY_BYTES);
  private final byte[] timerBody = ClosedLoopLoad.createBody(32);
  private volatile Consumer<Transaction> handler = transaction -> {};
  private int trialCount;

  @Override
  public String getName() {
    return "timer-churn";
  }

  @Override
  public String getDescription() {
    return "A million timers are set and cancelled at 70% of the rate of commits that only acknowledge.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    int keyCount = context.applyScale(TIMER_COUNT);
    try (LocalCluster cluster = context.startCluster(3);
        ClosedLoopLoad load = new ClosedLoopLoad(cluster)) {
      String queue = load.createQueue();
      load.startWorkers(queue, true, (message, transaction) -> handler.accept(transaction));
      measureRate(load, queue, keyCount, false);
      measureRate(load, queue, keyCount / 2, true);
      RateComparison rates = new RateComparison(report, "timers");
      for (int round = 0; round < ROUND_COUNT; round++) {
        rates.addRound(
            measureRate(load, queue, keyCount, false), measureRate(load, queue, keyCount, true));
      }
      rates.expectMedianRatio(0.7);
    }
  }

  private double measureRate(ClosedLoopLoad load, String queue, int keyCount, boolean usesTimers) {
    String keyPrefix = ++trialCount + "-";
    ClosedLoopLoad.Sender sender =
        (client, producer, index) -> producer.send(queue, keyPrefix + index, body);
    handler =
        usesTimers
            ? transaction -> transaction.setTimer(TIMER_NAME, Duration.ofHours(1), timerBody)
            : transaction -> {};
    double firstRate = load.measureRate(keyCount, 1, sender);
    verifyTimerCount(load, queue, usesTimers ? keyCount : 0);
    handler = usesTimers ? transaction -> transaction.cancelTimer(TIMER_NAME) : transaction -> {};
    double secondRate = load.measureRate(keyCount, 1, sender);
    verifyTimerCount(load, queue, 0);
    return 2 / (1 / firstRate + 1 / secondRate);
  }

  private static void verifyTimerCount(ClosedLoopLoad load, String queue, int expectedCount) {
    QueueStats stats = load.readStats(queue);
    if (stats.delayed() != expectedCount) {
      throw new IllegalStateException("expected " + expectedCount + " timers, but got " + stats);
    }
  }
}
