package dev.tiller.simulator;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on several threads and sums their results. */
public final class Campaign {
  /**
   * The totals of a campaign.
   *
   * @param failures the cause of each failed seed
   * @param counts how often each fault, answer and rare path occurred
   */
  public record Report(
      boolean passed, long seedCount, Map<Long, String> failures, Map<String, Long> counts) {}

  private final AtomicLong nextSeed;
  private final long lastSeed;
  private final Consumer<Simulation.Result> resultListener;
  private final Map<Long, String> failures = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private long seedCount;

  /** Creates a campaign that passes each result, one at a time, to {@code resultListener}. */
  public Campaign(long firstSeed, long lastSeed, Consumer<Simulation.Result> resultListener) {
    this.nextSeed = new AtomicLong(firstSeed);
    this.lastSeed = lastSeed;
    this.resultListener = resultListener;
  }

  /** Runs the seeds, stopping early once {@code maxFailureCount} have failed. */
  public Report runSeeds(
      int threadCount, int maxFailureCount, @Nullable Consumer<String> traceOutput) {
    Runnable worker =
        () -> {
          for (long seed = nextSeed.getAndIncrement();
              seed <= lastSeed;
              seed = nextSeed.getAndIncrement()) {
            addResult(Simulation.runSeed(seed, traceOutput), maxFailureCount);
          }
        };
    Stream.generate(
            () ->
                CompletableFuture.runAsync(worker, task -> new Thread(task, "simulation").start()))
        .limit(threadCount)
        .toList()
        .forEach(CompletableFuture::join);
    return new Report(failures.isEmpty(), seedCount, failures, counts);
  }

  private synchronized void addResult(Simulation.Result result, int maxFailureCount) {
    seedCount++;
    result.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
    Throwable failure = result.failure();
    if (failure != null) {
      failures.put(result.seed(), failure.toString());
    }
    if (failures.size() >= maxFailureCount) {
      nextSeed.set(lastSeed + 1);
    }
    resultListener.accept(result);
  }
}
