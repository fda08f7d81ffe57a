package dev.tiller.verifier.measurement;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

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

  private final @Nullable CommitBursts[] sharedQueueBursts;

  private record Gap(long startUs, long endUs) {}

  /** Receives the intervals throughout which the message of a commit waited. */
  public interface Listener {
    void recordStall(long startUs, long endUs);

    /** Reports a gap in this part's commits on a shared queue, which may be a stall. */
    default void recordGap(long startUs, long endUs) {}
  }

  public StallTracker(int queueCount) {
    this(queueCount, List.of());
  }

  /** Creates a tracker that only collects the {@link CommitBursts} of {@code sharedQueues}. */
  public StallTracker(int queueCount, List<Integer> sharedQueues) {
    sharedQueueBursts = new CommitBursts[queueCount];
    sharedQueues.forEach(queue -> sharedQueueBursts[queue] = new CommitBursts());
    lastCommitsUs = new AtomicLongArray(queueCount);
    recentGaps = new AtomicReferenceArray<>(queueCount);
  }

  /** Passes the index and the bursts of each shared queue to {@code consumer}. */
  public void forEachSharedQueue(BiConsumer<Integer, List<CommitBursts.Burst>> consumer) {
    for (int queue = 0; queue < sharedQueueBursts.length; queue++) {
      CommitBursts bursts = sharedQueueBursts[queue];
      if (bursts != null) {
        consumer.accept(queue, bursts.createSnapshot());
      }
    }
  }

  /**
   * Records a commit.
   *
   * @param committableUs when the message was sent, plus the time that its handler took
   */
  public void recordCommit(int queue, long committableUs, long nowUs, Listener listener) {
    CommitBursts bursts = sharedQueueBursts[queue];
    if (bursts != null) {
      if (bursts.recordCommit(committableUs / 1000, nowUs / 1000)) {
        listener.recordGap(committableUs, nowUs);
      }
      return;
    }
    Gap gap = recentGaps.get(queue);
    if (gap != null && committableUs < gap.endUs) {
      listener.recordStall(Math.max(gap.startUs, committableUs), gap.endUs);
    }
    long previousUs = lastCommitsUs.get(queue);
    if (nowUs - previousUs < RESOLUTION_US
        || !lastCommitsUs.compareAndSet(queue, previousUs, nowUs)) {
      return;
    }
    listener.recordStall(Math.max(previousUs, committableUs), nowUs);
    if (gap == null
        || nowUs - previousUs > gap.endUs - gap.startUs
        || nowUs - gap.endUs > GAP_RETENTION_US) {
      recentGaps.set(queue, new Gap(previousUs, nowUs));
    }
  }
}
