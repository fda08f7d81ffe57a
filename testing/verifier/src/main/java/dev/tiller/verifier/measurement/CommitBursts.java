package dev.tiller.verifier.measurement;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When one part committed on a queue that other parts also consume. A gap in its own commits is no
 * stall while another part commits, so stalls are computed from the bursts of all. Thread-safe.
 */
public final class CommitBursts {
  /** Commits closer together than this form one burst, so shorter stalls are not found. */
  private static final int MAX_GAP_MS = 200;

  private final List<Burst> bursts = new ArrayList<>();

  /**
   * Consecutive commits.
   *
   * @param committableMs the earliest time at which one of their messages could have been committed
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Burst(long startMs, long endMs, long committableMs) {}

  /** Returns whether the commit starts a burst. */
  synchronized boolean recordCommit(long committableMs, long nowMs) {
    Burst last = bursts.isEmpty() ? null : bursts.get(bursts.size() - 1);
    int previousCount = bursts.size();
    if (last == null || nowMs - last.endMs > MAX_GAP_MS) {
      bursts.add(new Burst(nowMs, nowMs, committableMs));
    } else {
      bursts.set(
          bursts.size() - 1,
          new Burst(
              last.startMs,
              Math.max(last.endMs, nowMs),
              Math.min(last.committableMs, committableMs)));
    }
    return bursts.size() > previousCount;
  }

  synchronized List<Burst> createSnapshot() {
    return List.copyOf(bursts);
  }

  /** Records the stalls of one queue, given the bursts of all parts in any order. */
  public static void recordStalls(List<Burst> allBursts, StallTracker.Listener listener) {
    List<Burst> sorted = allBursts.stream().sorted(Comparator.comparing(Burst::startMs)).toList();
    long[] waitingSinceMs = new long[sorted.size()];
    long earliestMs = Long.MAX_VALUE;
    for (int index = sorted.size() - 1; index >= 0; index--) {
      earliestMs = Math.min(earliestMs, sorted.get(index).committableMs);
      waitingSinceMs[index] = earliestMs;
    }
    long lastCommitMs = 0;
    for (int index = 0; index < sorted.size(); index++) {
      Burst burst = sorted.get(index);
      long stallStartMs = Math.max(lastCommitMs, waitingSinceMs[index]);
      if (stallStartMs < burst.startMs) {
        listener.recordStall(stallStartMs * 1000, burst.startMs * 1000);
      }
      lastCommitMs = Math.max(lastCommitMs, burst.endMs);
    }
  }
}
