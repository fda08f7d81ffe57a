package dev.tiller.simulator.runtime;

import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The virtual time, event queue and randomness of one simulation. Everything runs on one thread.
 */
public final class Scheduler {
  public static final long NANOS_PER_MS = 1_000_000;

  /** Far above any healthy run, so reaching it means that tasks repeat without progress. */
  private static final long DEFAULT_MAX_EVENT_COUNT = 20_000_000;

  private record Event(long dueNanos, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> traceOutput;
  private long nowNanos;
  private long eventCount;
  private long maxEventCount = DEFAULT_MAX_EVENT_COUNT;
  private @Nullable ThreadCosts runningThreadCosts;
  private @Nullable Throwable failure;

  public Scheduler(long seed, @Nullable Consumer<String> traceOutput) {
    random = new SplittableRandom(seed);
    this.traceOutput = traceOutput;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns true with the given probability. */
  public boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  public int drawValue(int... values) {
    return values[random.nextInt(values.length)];
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getNowMs() {
    return nowNanos / NANOS_PER_MS;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Sets the number of events at which the run fails as a livelock. */
  public void setMaxEventCount(long count) {
    maxEventCount = count;
  }

  /** Adds to the duration of the running task, if its process has {@link Hardware}. */
  public void chargeWork(Work work, long count) {
    if (runningThreadCosts != null) {
      runningThreadCosts.chargeWork(work, count);
    }
  }

  /** Runs {@code effect} when the running task's duration has passed, or now if it has none. */
  public void runAfterTask(Runnable effect) {
    if (runningThreadCosts == null) {
      effect.run();
    } else {
      runningThreadCosts.holdEffect(effect);
    }
  }

  void setRunningThreadCosts(@Nullable ThreadCosts costs) {
    runningThreadCosts = costs;
  }

  /** Runs an action at a time. Actions for one time run in the order of the calls. */
  public void scheduleAt(long dueNanos, Runnable action) {
    events.add(new Event(Math.max(dueNanos, nowNanos), eventCount++, action));
  }

  public void scheduleAfterMs(long delayMs, Runnable action) {
    scheduleAt(nowNanos + delayMs * NANOS_PER_MS, action);
  }

  /** Runs the events of the next {@code durationMs}, and throws the first reported failure. */
  public void runForMs(long durationMs) {
    long endNanos = nowNanos + durationMs * NANOS_PER_MS;
    while (!events.isEmpty() && events.element().dueNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.dueNanos();
      event.action().run();
      if (failure != null) {
        throw new AssertionError(failure.toString(), failure);
      }
      if (eventCount > maxEventCount) {
        throw new AssertionError("livelock: more than " + maxEventCount + " events");
      }
    }
    nowNanos = endNanos;
  }

  /** Runs until a condition holds, and fails with {@code problem} after {@code timeoutMs}. */
  public void runUntil(BooleanSupplier condition, long timeoutMs, Supplier<String> problem) {
    long deadlineMs = getNowMs() + timeoutMs;
    while (!condition.getAsBoolean()) {
      if (getNowMs() >= deadlineMs) {
        throw new AssertionError("no progress: " + problem.get());
      }
      runForMs(20);
    }
  }

  /** Fails the run. Unlike an exception, a report cannot be swallowed by a future. */
  public void reportFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** Fails the run because a guarantee does not hold. */
  public void reportViolation(String description) {
    reportFailure(new AssertionError(description));
  }

  /** Records that a fault or a rare path occurred. */
  public void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  public Map<String, Long> getCounts() {
    return counts;
  }

  public void writeTrace(Supplier<String> line) {
    if (traceOutput != null) {
      traceOutput.accept("%10.3f %s".formatted((double) nowNanos / NANOS_PER_MS, line.get()));
    }
  }
}
