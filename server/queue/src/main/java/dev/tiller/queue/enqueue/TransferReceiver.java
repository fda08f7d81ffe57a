package dev.tiller.queue.enqueue;

import com.google.common.collect.Lists;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueryWatermark;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.outbox.HoldTracker;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.outbox.TransferSources;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import dev.tiller.shard.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Handles the requests of other shards, and stores each of their records exactly once. */
public final class TransferReceiver {
  /** The heap that a record's key needs while its transfer waits. */
  private static final long PINNED_KEY_BYTES = 250;

  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final TransferSources sources;
  private final Outbox outbox;
  private final HoldTracker holds;
  private final MessageWriter writer;
  private final SendAdmission admission;

  /** Creates a receiver. */
  public TransferReceiver(
      ShardRuntime runtime,
      TransferSources sources,
      Outbox outbox,
      HoldTracker holds,
      MessageWriter writer,
      SendAdmission admission,
      GrowthLimiter growth) {
    this.runtime = runtime;
    this.growth = growth;
    this.sources = sources;
    this.outbox = outbox;
    this.holds = holds;
    this.writer = writer;
    this.admission = admission;
  }

  /** Handles a broker's {@link TransferRequest} that concerns messages. */
  public void onTransfer(Call call) {
    TransferRequest request = call.getRequest().getTransfer();
    switch (request.getBodyCase()) {
      case AWAIT_COMPLETION -> holds.onAwaitCompletion(call, request.getAwaitCompletion());
      case CHECK_QUEUE_ID ->
          onCheckQueue(call, request.getCheckQueueId(), request.getSourceStartKey());
      case QUERY_DEPTH_KEY -> admission.onQueryDepth(call, request.getQueryDepthKey());
      case RESERVE_DEPTH -> admission.onReserveDepth(call, request.getReserveDepth());
      case RELEASE_DEPTH_ID -> admission.onReleaseDepth(call, request.getReleaseDepthId());
      case QUERY_WATERMARK -> onQueryWatermark(call, request.getQueryWatermark());
      case AWAIT_OUTBOX ->
          outbox.answerWhenAllStored(call, () -> call.respond(Response.newBuilder()));
      default -> call.fail(FailureCode.INVALID_REQUEST, "the transfer has no body");
    }
  }

  /** Handles a broker's {@link TransferView}. */
  public void onStoreRecords(Call call, TransferView transfer) {
    List<RecordView> records = transfer.records();
    for (int index = 0; index < records.size(); index++) {
      if (transfer.header().endKey() != runtime.range.end()
          || !runtime.range.contains(records.get(index).message().routeKey())) {
        call.fail(runtime.createWrongShard());
        return;
      }
    }
    TransferSources.Source source = sources.getSource(transfer.header().sourceStartKey());
    source.advanceCompletion(transfer.header().completedBelow());
    boolean isReady =
        !source.hasWaitingOperation() && runtime.batchGate.isOpen() && canStoreNow(records);
    Reservation reservation =
        runtime.incomingTransferMemory.tryReserveBytes(
            transfer.getSizeBytes() + (isReady ? 0 : PINNED_KEY_BYTES * records.size()));
    if (reservation == null) {
      call.fail(FailureCode.OVERLOADED, "the broker's memory for incoming transfers is full");
    } else if (isReady) {
      executeTransfer(call, transfer, records, source, reservation);
    } else {
      executeAfterReads(call, transfer, source, reservation);
    }
  }

  private void onCheckQueue(Call call, int queueId, long sourceStartKey) {
    TransferResponse.Builder response = TransferResponse.newBuilder();
    if (runtime.overlapsQueue(queueId)) {
      reportIfRefusing(runtime.getQueueRange(queueId).start(), sourceStartKey, response);
    }
    // The answer is only a hint, and polls must not grow the log of a full disk.
    call.respond(Response.newBuilder().setTransfer(response));
  }

  private void onQueryWatermark(Call call, QueryWatermark query) {
    TransferSources.Source source = sources.getSource(query.getSourceStartKey());
    if (!runtime.range.contains(query.getMinRouteKey())
        || !runtime.range.contains(query.getMaxRouteKey())) {
      call.fail(runtime.createWrongShard());
    } else if (source.isFenced(query) || sources.isObsolete(query.getSourceEpoch())) {
      refuseEpoch(call, query.getSourceEpoch());
    } else {
      sources.fenceEarlierEpochs(source, query);
      runtime.respondAfterCommit(
          call, Response.newBuilder().setTransfer(source.describeWatermark()));
    }
  }

  private static void refuseEpoch(Call call, long epoch) {
    call.fail(FailureCode.FENCED_EPOCH, "source_epoch " + epoch + " belongs to a deposed leader");
  }

  private boolean canStoreNow(List<RecordView> records) {
    for (int index = 0; index < records.size(); index++) {
      if (isQueueDeleted(records.get(index).message())) {
        return false;
      }
    }
    return writer.canStoreNow(Lists.transform(records, RecordView::message));
  }

  private void executeAfterReads(
      Call call, TransferView transfer, TransferSources.Source source, Reservation reservation) {
    DependentTask operation = new DependentTask(runtime.batchGate);
    source.appendOperation(operation);
    List<RecordView> records = new ArrayList<>(transfer.records());
    List<MessageView> messages = new ArrayList<>(records.size());
    for (int index = 0; index < records.size(); index++) {
      if (isQueueDeleted(records.get(index).message())) {
        redirectRecord(records, index, operation);
      }
      messages.add(records.get(index).message());
    }
    KeyPins pins = writer.pinKeys(messages, operation);
    operation.start(
        () -> {
          if (messages.stream().anyMatch(this::isQueueDeleted)) {
            // The redirected record may need other reads. The source repeats the transfer.
            call.fail(FailureCode.UNAVAILABLE, "a queue was deleted while its records waited");
            reservation.release();
          } else {
            executeTransfer(call, transfer, records, source, reservation);
          }
          pins.releaseKeys();
        });
  }

  /** {@code records} are those of {@code transfer}, with any for a deleted queue redirected. */
  private void executeTransfer(
      Call call,
      TransferView transfer,
      List<RecordView> records,
      TransferSources.Source source,
      Reservation reservation) {
    TransferHeader header = transfer.header();
    long watermark = source.getMinWatermark(header);
    if (source.isFenced(header.sourceEpoch()) || sources.isObsolete(header.sourceEpoch())) {
      // Even a duplicate is refused: its position may be a dropped one below the watermark.
      refuseEpoch(call, header.sourceEpoch());
    } else if (source.isOverlapping(header.issuer())) {
      runtime.respondAfterCommit(
          call,
          Response.newBuilder().setTransfer(source.describeWatermark().setBelowWatermark(true)));
    } else if (header.afterPosition() > watermark) {
      call.fail(
          FailureCode.SEQUENCE_GAP,
          "afterPosition %d is above the watermark %d"
              .formatted(header.afterPosition(), watermark));
    } else if (!tryDeferTransfer(call, transfer, records, source)) {
      reservation.resize(transfer.getSizeBytes());
      runtime.store.afterCommit(reservation::release);
      runtime.respondAfterCommit(call, storeRecords(transfer, records, source));
      return;
    }
    reservation.release();
  }

  /** Answers {@code call} and returns true if a new record must wait for disk space. */
  private boolean tryDeferTransfer(
      Call call, TransferView transfer, List<RecordView> records, TransferSources.Source source) {
    if (!growth.isDeferringRecords()) {
      return false;
    }
    Predicate<RecordView> mustWait =
        growth.createDeferralFilter(transfer.header().sourceStartKey());
    List<Integer> queueIds =
        IntStream.range(0, records.size())
            .filter(index -> mustWait.test(records.get(index)))
            .mapToObj(transfer.records()::get)
            .filter(record -> !source.isStored(record))
            .map(record -> RouteKeys.getQueueId(record.message().routeKey()))
            .distinct()
            .toList();
    if (!queueIds.isEmpty()) {
      call.respond(
          Response.newBuilder()
              .setTransfer(
                  TransferResponse.newBuilder()
                      .setDeferred(true)
                      .setMaxSkippedQueues(TransferHeader.MAX_SKIPPED_QUEUES)
                      .addAllOutOfSpaceQueueIds(queueIds)));
    }
    return !queueIds.isEmpty();
  }

  private boolean isQueueDeleted(MessageView message) {
    return runtime.catalog.isDeleted(RouteKeys.getQueueId(message.routeKey()));
  }

  /** Replaces a record for a deleted queue by one for the system's dead-letter queue. */
  private void redirectRecord(List<RecordView> records, int index, DependentTask operation) {
    RecordView view = records.get(index);
    TransferRecord record = RecordView.mergeExtras(view.message(), view.extras()).build();
    TransferRecord redirected =
        record.toBuilder()
            .setMessage(DeadLetterMessages.createForDeletedQueue(record.getMessage()))
            .clearDelayedNumber()
            .clearStagedBody()
            .build();
    records.set(index, view.withContent(redirected));
    if (record.hasStagedBody()) {
      // LegacyBodyCleaner deletes the body row. It is missing only if the record is a duplicate.
      operation.addDependency();
      runtime.store.get(
          Tables.createKey(
              Tables.BODY, view.message().routeKey(), record.getStagedBody().getNumber()),
          body -> {
            if (body != null) {
              records.set(index, view.withContent(RowCodec.replaceBody(redirected, body)));
            }
            operation.resolveDependency();
          });
    }
  }

  private Response.Builder storeRecords(
      TransferView transfer, List<RecordView> records, TransferSources.Source source) {
    TransferHeader header = transfer.header();
    TransferResponse.Builder response = TransferResponse.newBuilder();
    long lastPosition = 0;
    for (int index = 0; index < records.size(); index++) {
      RecordView record = records.get(index);
      MessageView message = record.message();
      if (record.position() > lastPosition && !source.isStored(transfer.records().get(index))) {
        TransferRecord extras = addHold(header, record);
        growth.recordMessage(message, extras);
        runtime.flows.onRecordStored(message, response);
        writer.storeMessage(message, extras);
      }
      lastPosition = Math.max(lastPosition, record.position());
      if (header.hasSends() || growth.isOutOfSpace(message.routeKey(), header.sourceStartKey())) {
        reportIfRefusing(message.routeKey(), header.sourceStartKey(), response);
      }
    }
    runtime.flows.reportBacklogDelay(response);
    writer.forwardMessages(null);
    sources.advanceWatermark(source, header, lastPosition);
    return Response.newBuilder().setTransfer(response);
  }

  /** Returns the record's extras with the hold that its transfer gives it, if any. */
  private static @Nullable TransferRecord addHold(TransferHeader header, RecordView record) {
    TransferRecord extras = record.extras();
    if (record.holdPosition() == 0) {
      return extras;
    }
    TransferRecord.Builder held = extras == null ? TransferRecord.newBuilder() : extras.toBuilder();
    held.getHoldBuilder()
        .setSourceStartKey(header.sourceStartKey())
        .setPosition(record.holdPosition());
    return held.build();
  }

  private void reportIfRefusing(
      long routeKey, long sourceStartKey, TransferResponse.Builder response) {
    int queueId = RouteKeys.getQueueId(routeKey);
    if (admission.isRefusingSends(routeKey)) {
      response.addRefusingQueueIds(queueId).setDiskFull(runtime.store.isDiskFull());
    }
    if (growth.isOutOfSpace(routeKey, sourceStartKey)
        && !response.getOutOfSpaceQueueIdsList().contains(queueId)) {
      response.addOutOfSpaceQueueIds(queueId);
    }
  }
}
