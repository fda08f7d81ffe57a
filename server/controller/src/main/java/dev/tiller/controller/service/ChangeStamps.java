package dev.tiller.controller.service;

import com.google.common.hash.Hashing;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.RequestDate;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.RequestStamp;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognizes the copy of an SQS change that {@link RequestDates} accepts, since it has the second
 * of the queue's last change or comes from a fast clock. A stamp has the hash of the change's
 * content, so equal declarations share one, and a caller needs no invocation ID.
 */
final class ChangeStamps {
  private static final int MAX_STAMP_COUNT = 64;

  private ChangeStamps() {}

  /** Returns whether a copy of {@code request} would pass both its date's check and this one. */
  static boolean needsStamp(QueueRecord queue, PutQueue request, long nowMs) {
    return request.getRequestDateMs() / 1000 >= RequestDates.getChangedAtMs(queue) / 1000
        && !isRecorded(queue, request, nowMs);
  }

  /** Returns the stamps of {@code queue} after {@code request}, or throws its refusal. */
  static List<RequestStamp> addStamp(QueueRecord queue, PutQueue request, long nowMs) {
    if (isRecorded(queue, request, nowMs)) {
      throw new RefusalException(
          RequestDate.createConflict(
              "the request may be a copy of an equal change that another has followed"));
    }
    long dateMs = request.getRequestDateMs();
    long changeTimeMs = RequestDates.getChangeTimeMs(dateMs, nowMs);
    List<RequestStamp> stamps = new ArrayList<>(queue.getChangeStampsList());
    stamps.removeIf(
        stamp ->
            stamp.getDateMs() / 1000 < changeTimeMs / 1000
                || RequestDate.isFromFastClock(stamp.getDateMs(), dateMs, nowMs));
    if (stamps.size() >= MAX_STAMP_COUNT) {
      throw new RefusalException(
          RequestDate.createConflict(
              "the queue has its limit of %d changes that are dated in this second or later"
                  .formatted(MAX_STAMP_COUNT)));
    }
    stamps.add(
        RequestStamp.newBuilder()
            .setDateMs(dateMs)
            .setInvocationHash(hashChanges(request))
            .build());
    return stamps;
  }

  private static boolean isRecorded(QueueRecord queue, PutQueue request, long nowMs) {
    int hash = hashChanges(request);
    long dateMs = request.getRequestDateMs();
    return queue.getChangeStampsList().stream()
        .anyMatch(
            stamp ->
                stamp.getInvocationHash() == hash
                    && dateMs <= stamp.getDateMs()
                    && !RequestDate.isFromFastClock(stamp.getDateMs(), dateMs, nowMs));
  }

  private static int hashChanges(PutQueue request) {
    return Hashing.crc32c().hashBytes(request.getChanges().toByteArray()).asInt();
  }
}
