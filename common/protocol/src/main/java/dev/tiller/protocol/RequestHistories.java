package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.RequestHistory;
import dev.tiller.protocol.wire.RequestStamp;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes a late SQS request by its date, and within one second by its invocation ID. */
public final class RequestHistories {
  private static final int MAX_EARLIER_HASH_COUNT = 8;

  private RequestHistories() {}

  /** Returns the refusal of a request that precedes the last one or has already run, or null. */
  public static @Nullable Failure checkStamp(
      RequestHistory history, RequestStamp stamp, long nowMs) {
    RequestStamp last = history.getLast();
    boolean isLate =
        stamp.getDateMs() == last.getDateMs()
            ? history.getEarlierHashesList().contains(stamp.getInvocationHash())
                || (stamp.getInvocationHash() == last.getInvocationHash() && !stamp.equals(last))
            : stamp.getDateMs() < last.getDateMs()
                && !RequestDate.isFromFastClock(last.getDateMs(), stamp.getDateMs(), nowMs);
    return isLate
        ? RequestDate.createConflict(
            "the request is dated %s, and is a copy or precedes one that is dated %s"
                .formatted(
                    Instant.ofEpochMilli(stamp.getDateMs()),
                    Instant.ofEpochMilli(last.getDateMs())))
        : null;
  }

  /** Returns {@code history} with a stamp that {@link #checkStamp} has accepted. */
  public static RequestHistory addStamp(RequestHistory history, RequestStamp stamp) {
    RequestStamp last = history.getLast();
    if (stamp.equals(last)) {
      return history;
    }
    RequestHistory.Builder updated = RequestHistory.newBuilder().setLast(stamp);
    if (stamp.getDateMs() == last.getDateMs()) {
      List<Integer> hashes = history.getEarlierHashesList();
      updated
          .addEarlierHashes(last.getInvocationHash())
          .addAllEarlierHashes(
              hashes.subList(0, Math.min(hashes.size(), MAX_EARLIER_HASH_COUNT - 1)));
    }
    return updated.build();
  }
}
