package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.RequestHistory;
import dev.tiller.protocol.wire.RequestStamp;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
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
            : precedes(stamp, last, nowMs);
    return isLate ? createRefusal(stamp, last) : null;
  }

  /**
   * Returns the refusal of a late change of a lease, or null. An unknown invocation with an earlier
   * date may be late or come from a slower clock, so it is refused only if it {@code shortens} the
   * lease.
   */
  public static @Nullable Failure checkLeaseStamp(
      RequestHistory history, RequestStamp stamp, boolean shortens, long nowMs) {
    RequestStamp last = history.getLast();
    boolean isCopy =
        stamp.getDateMs() <= last.getDateMs()
            && history.getEarlierHashesList().contains(stamp.getInvocationHash());
    return isCopy || (shortens && precedes(stamp, last, nowMs)) ? createRefusal(stamp, last) : null;
  }

  /**
   * Returns {@code history} with a stamp that {@link #checkLeaseStamp} has accepted. It keeps the
   * latest date, and the hashes of any date.
   */
  public static RequestHistory addLeaseStamp(RequestHistory history, RequestStamp stamp) {
    RequestStamp last = history.getLast();
    Stream<Integer> lastHash =
        history.hasLast() ? Stream.of(last.getInvocationHash()) : Stream.empty();
    return RequestHistory.newBuilder()
        .setLast(stamp.toBuilder().setDateMs(Math.max(stamp.getDateMs(), last.getDateMs())))
        .addAllEarlierHashes(
            Stream.concat(lastHash, history.getEarlierHashesList().stream())
                .filter(hash -> hash != stamp.getInvocationHash())
                .limit(MAX_EARLIER_HASH_COUNT)
                .toList())
        .build();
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

  private static boolean precedes(RequestStamp stamp, RequestStamp last, long nowMs) {
    return stamp.getDateMs() < last.getDateMs()
        && !RequestDate.isFromFastClock(last.getDateMs(), stamp.getDateMs(), nowMs);
  }

  private static Failure createRefusal(RequestStamp stamp, RequestStamp last) {
    return RequestDate.createConflict(
        "the request is dated %s, and is a copy or precedes one that is dated %s"
            .formatted(
                Instant.ofEpochMilli(stamp.getDateMs()), Instant.ofEpochMilli(last.getDateMs())));
  }
}
