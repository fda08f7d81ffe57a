package dev.tiller.verifier.measurement;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Finds the intervals in which a queue had deliverable work but no commit. Thread-safe.
 *
 * <p>A gap between two commits is a stall only from the time at which some message could have been
 * committed. The commit that ends a gap may be that of a new message, so the gap is kept and is
 * compared with the messages that follow.
 */
public final class StallTracker {
  /** Commits closer together than this do not write to shared memory. */
  private static final long RESOLUTION_US = 1000;

  /** How long a gap is kept in preference to a shorter, later one. */
  private static final long GAP_RETENTION_US = 1_000_000;

  private final AtomicLongArray lastCommitsUs;
  private final AtomicReferenceArray<Gap> recentGaps;

  private record Gap(long startUs, long endUs) {}

  public StallTracker(int queueCount) {
    lastCommitsUs = new AtomicLongArray(queueCount);
    recentGaps = new AtomicReferenceArray<>(queueCount);
  }

  /**
   * Records a commit.
   *
   * @param committableUs when the message was sent, plus the time that its handler took
   */
  public void recordCommit(int queue, long committableUs, long nowUs, Recorder recorder) {
    Gap gap = recentGaps.get(queue);
    if (gap != null && committableUs < gap.endUs) {
      recorder.recordStall(Math.max(gap.startUs, committableUs), gap.endUs);
    }
    long previousUs = lastCommitsUs.get(queue);
    if (nowUs - previousUs < RESOLUTION_US
        || !lastCommitsUs.compareAndSet(queue, previousUs, nowUs)) {
      return;
    }
    recorder.recordStall(Math.max(previousUs, committableUs), nowUs);
    if (gap == null
        || nowUs - previousUs > gap.endUs - gap.startUs
        || nowUs - gap.endUs > GAP_RETENTION_US) {
      recentGaps.set(queue, new Gap(previousUs, nowUs));
    }
  }
}
