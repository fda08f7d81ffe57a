package dev.tiller.queue.outbox;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.EncodedTransfer;
import dev.tiller.protocol.packed.PositionIssuer;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.rows.Issuer;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.WorkBudget;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import dev.tiller.transport.buffer.SharedBuffer;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Sends the records for one destination range in order, with a window of unacknowledged transfers.
 * After a failure it resends from the oldest unacknowledged record. Only {@link DeferredRecords}
 * are overtaken.
 */
final class TransferStream {
  private static final long ADMISSION_POLL_MS = 20;

  /** The size of unacknowledged records from which a full disk takes no more outputs. */
  private static final long MAX_FULL_DISK_BYTES = 1 << 20;

  /** The same size while the reserve is low, and that of one transfer while space is lacking. */
  private static final long MAX_LOW_RESERVE_BYTES = 64 << 10;

  private final ShardRuntime runtime;
  private final Outbox outbox;
  private final ShardLocation destination;
  private final long endKey;
  private final ArrayDeque<OutboxRecord> unsentRecords = new ArrayDeque<>();
  private final ArrayDeque<OutboxRecord> sentRecords = new ArrayDeque<>();
  private final IntSet refusingQueueIds = new IntOpenHashSet();
  private final IntSet outOfSpaceQueueIds = new IntOpenHashSet(0);
  private final DeferredRecords deferredRecords = new DeferredRecords();
  private long lastPosition;

  /** Includes the skipped records. */
  private long unsentBytes;

  private long sentBytes;
  private int failureCount;

  /** Later records have another issuer than the sent ones, and wait until those are stored. */
  private long issuerEndPosition;

  /** The last issuer of the destination's watermark that was later than a transfer's issuer. */
  private OptionalLong successorId = OptionalLong.empty();

  /** Distinguishes the reads, responses and retries that precede a failure or {@link #close}. */
  private int generation;

  /** The skipped records are sent again once no transfer is in flight. */
  private boolean isSkippedRetryDue;

  /** The {@link #generation} after the last deferral. */
  private int deferralGeneration;

  /** A deferred queue that could not be skipped, if records have waited since, or else 0. */
  private int blockingQueueId;

  /** Whether the destination's last refusal of sends named a full disk as its cause. */
  private boolean isDestinationDiskFull;

  /** Waiting for the rows of the next transfer, or for a retry. */
  private boolean paused;

  TransferStream(ShardRuntime runtime, Outbox outbox, ShardLocation destination) {
    this.runtime = runtime;
    this.outbox = outbox;
    this.destination = destination;
    endKey = destination.getEndKey();
  }

  /** Queues a record, and returns whether it is the only unsent one. */
  boolean addRecord(OutboxRecord record) {
    checkState(record.position > lastPosition, "position %s is out of order", record.position);
    lastPosition = record.position;
    unsentRecords.add(record);
    unsentBytes += record.getRowBytes();
    return unsentRecords.size() == 1;
  }

  boolean isRefusingSends(int queueId) {
    return isWindowFull() || hasReportedRefusal(queueId);
  }

  boolean isWindowFull() {
    return unsentBytes >= runtime.sizes.maxWindowBytes();
  }

  boolean hasReportedRefusal(int queueId) {
    return refusingQueueIds.contains(queueId);
  }

  boolean hasReportedFullDisk(int queueId) {
    return isDestinationDiskFull && hasReportedRefusal(queueId);
  }

  boolean isOutOfSpace(int queueId) {
    long maxBytes = runtime.store.isDiskReserveLow() ? MAX_LOW_RESERVE_BYTES : MAX_FULL_DISK_BYTES;
    return blockingQueueId != 0
        || deferredRecords.containsQueue(queueId)
        || outOfSpaceQueueIds.contains(queueId)
        || (runtime.store.isDiskFull()
            && unsentBytes + sentBytes - deferredRecords.getDeferredBytes() >= maxBytes);
  }

  /** A recovered prepare blocks its stream until the destination has answered the query. */
  boolean isStalled() {
    return failureCount > 0
        || (!unsentRecords.isEmpty()
            && unsentRecords.getFirst().group.state == OutputGroup.State.BLOCKING);
  }

  /** Returns the queue whose deferred records block those of all others, or 0. */
  int getBlockingQueueId() {
    return blockingQueueId;
  }

  boolean hasBacklog() {
    return !unsentRecords.isEmpty() || isProbing();
  }

  boolean hasStaleRange() {
    return destination.getEndKey() != endKey;
  }

  /** Ends the stream and returns its unacknowledged records. */
  List<OutboxRecord> close() {
    rewindStream();
    requeueSkippedRecords();
    unsentRecords.forEach(deferredRecords::removeRecord);
    refusingQueueIds.clear();
    return List.copyOf(unsentRecords);
  }

  void sendTransfers() {
    if (isSkippedRetryDue && sentRecords.isEmpty()) {
      isSkippedRetryDue = false;
      requeueSkippedRecords();
    }
    long windowBytes = isProbing() ? 1 : runtime.sizes.maxWindowBytes();
    while (!paused && hasSendableRecord() && sentBytes < windowBytes) {
      long byteCount = estimateTransferBytes(getMaxTransferBytes());
      Reservation reservation = runtime.outgoingTransferMemory.tryReserveBytes(byteCount);
      if (reservation != null) {
        startTransfer(reservation, Long.MAX_VALUE);
      } else if (sentRecords.isEmpty()) {
        awaitMemory();
      } else {
        // The next response continues the stream.
        break;
      }
    }
    endFinishedDeferrals();
  }

  /** Waits for a small transfer if the first record allows, which no large one can delay. */
  private void awaitMemory() {
    paused = true;
    int expectedGeneration = generation;
    runtime.outgoingTransferMemory.reserveBytes(
        estimateTransferBytes(Math.min(WorkBudget.MAX_SMALL_BYTES, getMaxTransferBytes())),
        reservation -> {
          if (generation != expectedGeneration) {
            reservation.release();
          } else if (hasSendableRecord()) {
            paused = false;
            startTransfer(reservation, reservation.getByteCount());
          } else {
            reservation.release();
            resumeStream();
          }
        });
  }

  private long estimateTransferBytes(long maxBytes) {
    return Math.max(unsentRecords.getFirst().getRowBytes(), Math.min(unsentBytes, maxBytes));
  }

  /** A destination takes or defers a transfer as a whole. */
  private long getMaxTransferBytes() {
    return isDeferred() || runtime.store.isDiskFull()
        ? Math.min(MAX_LOW_RESERVE_BYTES, runtime.sizes.maxTransferBytes())
        : runtime.sizes.maxTransferBytes();
  }

  private boolean isDeferred() {
    return blockingQueueId != 0 || !deferredRecords.isEmpty();
  }

  private void endFinishedDeferrals() {
    OutboxRecord nextRecord = sentRecords.isEmpty() ? unsentRecords.peek() : sentRecords.peek();
    deferredRecords.removeStoredQueues(nextRecord == null ? Long.MAX_VALUE : nextRecord.position);
    if (nextRecord == null) {
      blockingQueueId = 0;
    }
  }

  /** A destination that has failed or lacks space gets one transfer at a time. */
  private boolean isProbing() {
    return failureCount > 0 || !deferredRecords.isEmpty();
  }

  private void requeueSkippedRecords() {
    List<OutboxRecord> records = deferredRecords.takeSkippedRecords();
    records.addAll(unsentRecords);
    records.sort(Comparator.comparingLong(record -> record.position));
    unsentRecords.clear();
    unsentRecords.addAll(records);
  }

  /** Skips recovered prepares and deferred records, so no {@code after_position} names them. */
  private boolean hasSendableRecord() {
    while (!unsentRecords.isEmpty()) {
      OutboxRecord record = unsentRecords.getFirst();
      if (record.group.state == OutputGroup.State.BLOCKING) {
        return false;
      }
      if (record.group.state != OutputGroup.State.FINISHED
          && !deferredRecords.trySkipRecord(record)) {
        return sentRecords.isEmpty() || record.position < issuerEndPosition;
      }
      checkState(record.group.state != OutputGroup.State.PREPARED, "a prepared commit was skipped");
      unsentBytes -= unsentRecords.remove().getRowBytes();
    }
    return false;
  }

  private boolean isInsidePreparedGroup() {
    OutboxRecord record = unsentRecords.getFirst();
    return record.group.state == OutputGroup.State.PREPARED && record.previousInGroup != null;
  }

  /** Takes no further record that would make the transfer exceed {@code limitBytes}. */
  private void startTransfer(Reservation reservation, long limitBytes) {
    long afterPosition = sentRecords.isEmpty() ? 0 : sentRecords.getLast().position;
    issuerEndPosition =
        outbox.getIssuers().findIssuerEndPosition(unsentRecords.getFirst().position);
    long earlierBytes = sentBytes;
    List<OutboxRecord> records = takeUnsentRecords(limitBytes);
    reservation.resize(sentBytes - earlierBytes);
    DependentTask operation = new DependentTask();
    // A row is gone only if a stream that replaced this one has transferred it.
    SharedBuffer[] contents = outbox.getRows().readContents(records, operation);
    int expectedGeneration = generation;
    operation.start(
        () -> {
          if (generation == expectedGeneration) {
            sendTransfer(afterPosition, records, contents, reservation);
            resumeStream();
          } else {
            reservation.release();
          }
        });
    paused = !operation.isFinished();
  }

  private List<OutboxRecord> takeUnsentRecords(long limitBytes) {
    List<OutboxRecord> records = new ArrayList<>();
    long byteCount = 0;
    boolean isDeferred = isDeferred();
    long maxBytes = getMaxTransferBytes();
    int groupStartIndex = 0;
    OutputGroup group = unsentRecords.getFirst().group;
    while (hasSendableRecord()) {
      boolean isFull =
          byteCount >= maxBytes || byteCount + unsentRecords.getFirst().getRowBytes() > limitBytes;
      if (isFull && !records.isEmpty() && !isInsidePreparedGroup()) {
        break;
      }
      if (unsentRecords.getFirst().group != group) {
        // The rest of a divided commit must not be deferred together with a later commit.
        if (isDeferred && records.size() - groupStartIndex < group.atomicCount) {
          break;
        }
        group = unsentRecords.getFirst().group;
        groupStartIndex = records.size();
      }
      OutboxRecord record = unsentRecords.remove();
      records.add(record);
      sentRecords.add(record);
      byteCount += record.getRowBytes();
    }
    unsentBytes -= byteCount;
    sentBytes += byteCount;
    return records;
  }

  private void sendTransfer(
      long afterPosition,
      List<OutboxRecord> records,
      SharedBuffer[] contents,
      Reservation reservation) {
    boolean hasSends = false;
    for (OutboxRecord record : records) {
      hasSends |= record.group.atomicCount == 0;
    }
    Issuer issuer = outbox.getIssuers().findPositionIssuer(records.get(0).position);
    TransferHeader header =
        new TransferHeader(
            runtime.range.start(),
            outbox.getEpoch(),
            endKey,
            afterPosition,
            outbox.getCompletedBelow(),
            hasSends,
            new PositionIssuer(
                issuer.getId(), issuer.getFirstValue(), successorId.orElse(issuer.getId())),
            deferredRecords.getSkippedQueueIds(),
            runtime.store.getCutClock().getNumber());
    EncodedTransfer transfer = new EncodedTransfer(header, contents);
    setPositions(records, transfer);
    int expectedGeneration = generation;
    long lastSentPosition = records.get(records.size() - 1).position;
    runtime.sendTransfer(
        destination.getStartKey(),
        transfer,
        response -> {
          reservation.release();
          if (generation != expectedGeneration) {
            return;
          }
          if (response.hasFailure()) {
            outbox.reportRollbackIfFenced(response.getFailure(), header.sourceEpoch());
            onTransferFailed();
          } else if (response.getTransfer().getBelowWatermark()) {
            onTransferBelowWatermark(response.getTransfer());
          } else if (response.getTransfer().getDeferred()) {
            onTransferDeferred(response.getTransfer());
          } else {
            onTransferStored(lastSentPosition, response.getTransfer());
          }
        });
  }

  /** Holds the outputs of each commit that this transfer does not complete by itself. */
  private static void setPositions(List<OutboxRecord> records, EncodedTransfer transfer) {
    int end;
    for (int start = 0; start < records.size(); start = end) {
      OutputGroup group = records.get(start).group;
      end = start + 1;
      while (end < records.size() && records.get(end).group == group) {
        end++;
      }
      boolean held = end - start < group.atomicCount;
      checkState(
          !held || group.state == OutputGroup.State.WRITTEN, "a prepared commit was divided");
      for (int index = start; index < end; index++) {
        transfer.setPositions(index, records.get(index).position, held ? group.position : 0);
      }
    }
  }

  private void onTransferDeferred(TransferResponse response) {
    List<Integer> queueIds = response.getOutOfSpaceQueueIdsList();
    outbox.onDestinationOutOfSpace();
    if (!deferredRecords.addQueues(queueIds, response.getMaxSkippedQueues(), lastPosition)) {
      blockingQueueId = queueIds.get(0);
      onTransferFailed();
      return;
    }
    failureCount = 0;
    rewindStream();
    scheduleSkippedRetry();
    // The next leader would take a skipped prepare below the watermark for a stored one.
    outbox.getPrepares().fallBackAll();
    resumeStream();
  }

  /** Replaces an earlier retry, so that the records of other queues get a turn before the next. */
  private void scheduleSkippedRetry() {
    isSkippedRetryDue = false;
    deferralGeneration = generation;
    int expectedGeneration = generation;
    runtime.scheduleTask(
        runtime.router.getSettings().getRetryDelayMs(deferredRecords.getDeferralCount()),
        () -> {
          if (deferralGeneration == expectedGeneration) {
            isSkippedRetryDue = true;
            sendTransfers();
          }
        });
  }

  private void onTransferBelowWatermark(TransferResponse response) {
    long issuerId = response.getWatermarkIssuerId();
    if (outbox.getIssuers().isUnknownWatermark(response.getWatermark(), issuerId)) {
      outbox.reportUnknownWatermark(response);
    } else {
      successorId = OptionalLong.of(issuerId);
    }
    onTransferFailed();
  }

  private void onTransferStored(long storedPosition, TransferResponse response) {
    failureCount = 0;
    List<OutboxRecord> records = new ArrayList<>();
    while (!sentRecords.isEmpty() && sentRecords.getFirst().position <= storedPosition) {
      OutboxRecord record = sentRecords.remove();
      sentBytes -= record.getRowBytes();
      deferredRecords.removeRecord(record);
      runtime.flows.onRecordTransferred(RouteKeys.getQueueId(record.routeKey), response);
      records.add(record);
    }

    for (int queueId : response.getRefusingQueueIdsList()) {
      if (refusingQueueIds.add(queueId)) {
        scheduleAdmissionPoll(queueId);
      }
      recordSpace(queueId, response);
    }
    sendTransfers();
    outbox.removeRecords(records);
  }

  private void onTransferFailed() {
    runtime.metrics.transferRetries.increment();
    List<OutboxRecord> failedRecords = List.copyOf(sentRecords);
    rewindStream();
    int expectedGeneration = generation;
    runtime.scheduleTask(
        runtime.router.getSettings().getRetryDelayMs(++failureCount),
        () -> {
          if (generation == expectedGeneration) {
            resumeStream();
          }
        });
    for (OutboxRecord record : failedRecords) {
      if (record.group instanceof PreparedGroup group) {
        outbox.getPrepares().fallBack(group);
      }
    }
  }

  private void resumeStream() {
    if (paused) {
      paused = false;
      sendTransfers();
    }
  }

  private void rewindStream() {
    generation++;
    paused = true;
    while (!sentRecords.isEmpty()) {
      unsentRecords.addFirst(sentRecords.removeLast());
    }
    unsentBytes += sentBytes;
    sentBytes = 0;
  }

  private void scheduleAdmissionPoll(int queueId) {
    runtime.scheduleTask(
        ADMISSION_POLL_MS,
        () ->
            runtime.sendTransfer(
                destination.getStartKey(),
                TransferRequest.newBuilder()
                    .setCheckQueueId(queueId)
                    .setSourceStartKey(runtime.range.start()),
                response -> onAdmissionResponse(queueId, response)));
  }

  private void recordSpace(int queueId, TransferResponse response) {
    isDestinationDiskFull = response.getDiskFull();
    if (response.getOutOfSpaceQueueIdsList().contains(queueId)) {
      outOfSpaceQueueIds.add(queueId);
      outbox.onDestinationOutOfSpace();
    } else {
      outOfSpaceQueueIds.remove(queueId);
    }
  }

  private void onAdmissionResponse(int queueId, Response response) {
    recordSpace(queueId, response.getTransfer());
    if (response.getTransfer().getRefusingQueueIdsCount() == 0) {
      refusingQueueIds.remove(queueId);
    } else if (refusingQueueIds.contains(queueId)) {
      scheduleAdmissionPoll(queueId);
    }
  }
}
