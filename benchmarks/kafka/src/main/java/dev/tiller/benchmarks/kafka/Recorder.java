package dev.tiller.benchmarks.kafka;

import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counters and per-send timestamps that the producer and worker threads share. Times are
 * System.nanoTime values.
 */
final class Recorder {
  final LongAdder acknowledgedCount = new LongAdder();
  final AtomicLong committedCount = new AtomicLong();
  final LongAdder transactionCount = new LongAdder();
  final LongAdder transactionNanos = new LongAdder();
  final LongAdder abortCount = new LongAdder();
  final LongAdder sendErrorCount = new LongAdder();
  final LongAdder orderViolationCount = new LongAdder();
  final LongAdder corruptRecordCount = new LongAdder();
  final long[] acknowledgeTimes;

  /** Indexed by stage - 1, then by sendId. */
  final long[][] commitTimes;

  private final AtomicIntegerArray[] commitCounts;

  Recorder(int maxSendCount) {
    acknowledgeTimes = new long[maxSendCount];
    commitTimes = new long[2][maxSendCount];
    commitCounts =
        new AtomicIntegerArray[] {
          new AtomicIntegerArray(maxSendCount), new AtomicIntegerArray(maxSendCount)
        };
  }

  void recordAcknowledgement(int sendId, Exception exception) {
    if (exception == null) {
      acknowledgeTimes[sendId] = System.nanoTime();
      acknowledgedCount.increment();
    } else {
      sendErrorCount.increment();
    }
  }

  void recordCommit(int stage, List<Integer> sendIds, long beginTime) {
    long commitTime = System.nanoTime();
    for (int sendId : sendIds) {
      commitTimes[stage - 1][sendId] = commitTime;
      commitCounts[stage - 1].incrementAndGet(sendId);
    }
    transactionCount.increment();
    transactionNanos.add(commitTime - beginTime);
    committedCount.addAndGet(sendIds.size());
  }

  boolean isComplete(int sendCount) {
    return committedCount.get() >= 2L * sendCount && acknowledgedCount.sum() >= sendCount;
  }

  /**
   * Counts the (stage, sendId) pairs below {@code sendCount} that were not committed exactly once.
   */
  long countExactlyOnceViolations(int sendCount) {
    long violationCount = 0;
    for (AtomicIntegerArray counts : commitCounts) {
      for (int sendId = 0; sendId < sendCount; sendId++) {
        violationCount += counts.get(sendId) == 1 ? 0 : 1;
      }
    }
    return violationCount;
  }
}
