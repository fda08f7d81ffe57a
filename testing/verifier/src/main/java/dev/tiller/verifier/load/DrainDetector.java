package dev.tiller.verifier.load;

import java.util.BitSet;

/**
 * Decides from the parts' reports when no message of a run remains. Not thread-safe.
 *
 * <p>Reports are made at different times, so equal totals alone prove nothing. The run has drained
 * when the totals are equal and every part has repeated its report since the last change of any.
 */
final class DrainDetector {
  private final Report[] reports;
  private final BitSet confirmedParts = new BitSet();
  private long remainingCount;
  private long changeCount;

  /**
   * A part's counts after it started its last send.
   *
   * @param storedCount its saved and unresolved sends, and its committed outputs
   * @param seenChangeCount the last result of {@link #getChangeCount} that the part knew when it
   *     read the counts
   */
  record Report(long storedCount, long commitCount, long seenChangeCount) {}

  DrainDetector(int partCount) {
    reports = new Report[partCount];
  }

  void addReport(int part, Report report) {
    Report previous = reports[part];
    reports[part] = report;
    if (previous != null
        && previous.storedCount == report.storedCount
        && previous.commitCount == report.commitCount) {
      if (report.seenChangeCount == changeCount) {
        confirmedParts.set(part);
      }
      return;
    }
    remainingCount += report.storedCount - report.commitCount;
    remainingCount -= previous == null ? 0 : previous.storedCount - previous.commitCount;
    changeCount++;
    confirmedParts.clear();
  }

  /** Returns a number that increases as long as any part makes progress. */
  long getChangeCount() {
    return changeCount;
  }

  boolean isDrained() {
    return remainingCount == 0 && confirmedParts.cardinality() == reports.length;
  }
}
