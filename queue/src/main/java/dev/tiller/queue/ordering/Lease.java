package dev.tiller.queue.ordering;

import com.google.common.primitives.Longs;
import dev.tiller.queue.rows.LeaseRow;
import org.jspecify.annotations.Nullable;

/** A live grant of a run of one key's first messages. Times are on the shard clock. */
public final class Lease {
  public final long firstToken;
  public final int tokenCount;
  public final long workerId;
  public final long grantedAtMs;
  int committedCount;
  long deadlineMs;

  /** Lets a commit delete body rows without a read. Null if the key has none. */
  long @Nullable [] bodyNumbers;

  /** Creates a lease with no committed message. */
  public Lease(long firstToken, int tokenCount, long workerId, long grantedAtMs, long deadlineMs) {
    this.firstToken = firstToken;
    this.tokenCount = tokenCount;
    this.workerId = workerId;
    this.grantedAtMs = grantedAtMs;
    this.deadlineMs = deadlineMs;
  }

  Lease(LeaseRow row) {
    this(
        row.getFirstToken(),
        row.getTokenCount(),
        row.getWorkerId(),
        row.getGrantedAtMs(),
        row.getDeadlineMs());
    committedCount = row.getCommittedCount();
    bodyNumbers = row.getBodyNumbersCount() == 0 ? null : Longs.toArray(row.getBodyNumbersList());
  }

  public int getCommittedCount() {
    return committedCount;
  }

  /** Returns the number of messages that are still leased. */
  public int getUncommittedCount() {
    return tokenCount - committedCount;
  }

  public long getDeadlineMs() {
    return deadlineMs;
  }

  LeaseRow toRow() {
    LeaseRow.Builder row = LeaseRow.newBuilder();
    if (bodyNumbers != null) {
      for (long bodyNumber : bodyNumbers) {
        row.addBodyNumbers(bodyNumber);
      }
    }
    return row.setFirstToken(firstToken)
        .setTokenCount(tokenCount)
        .setCommittedCount(committedCount)
        .setWorkerId(workerId)
        .setGrantedAtMs(grantedAtMs)
        .setDeadlineMs(deadlineMs)
        .build();
  }
}
