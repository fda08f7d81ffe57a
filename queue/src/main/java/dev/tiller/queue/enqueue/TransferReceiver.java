package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueryWatermark;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.StoreRecords;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.outbox.TransferSources;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import java.util.ArrayList;
import java.util.List;

/** Handles the requests of other shards, and stores each of their records exactly once. */
public final class TransferReceiver {
  private final ShardRuntime runtime;
  private final GrowthLimiter growth;
  private final TransferSources sources;
  private final Outbox outbox;
  private final MessageWriter writer;
  private final SendAdmission admission;
  private final LegacyDelayBarrier legacyDelays;

  /** Creates a receiver. */
  public TransferReceiver(
      ShardRuntime runtime,
      TransferSources sources,
      Outbox outbox,
      MessageWriter writer,
      SendAdmission admission,
      GrowthLimiter growth,
      LegacyDelayBarrier legacyDelays) {
    this.runtime = runtime;
    this.growth = growth;
    this.sources = sources;
    this.outbox = outbox;
    this.writer = writer;
    this.admission = admission;
    this.legacyDelays = legacyDelays;
  }

  /** Handles a broker's {@link TransferRequest} that concerns messages. */
  public void onTransfer(Call call) {
    TransferRequest request = call.getRequest().getTransfer();
    switch (request.getBodyCase()) {
      case STORE_RECORDS -> onStoreRecords(call, request.getStoreRecords());
      case AWAIT_COMPLETION -> outbox.onAwaitCompletion(call, request.getAwaitCompletion());
      case CHECK_QUEUE_ID -> onCheckQueue(call, request.getCheckQueueId());
      case QUERY_WATERMARK -> onQueryWatermark(call, request.getQueryWatermark());
      case AWAIT_OUTBOX -> outbox.runWhenAllStored(() -> call.respond(Response.newBuilder()));
      case CHECK_MIGRATION_KEY ->
          legacyDelays.onCheckMigration(call, request.getCheckMigrationKey());
      default -> call.fail(FailureCode.INVALID_REQUEST, "the transfer has no body");
    }
  }

  private void onCheckQueue(Call call, int queueId) {
    TransferResponse.Builder response = TransferResponse.newBuilder();
    if (runtime.overlapsQueue(queueId)) {
      reportIfRefusing(runtime.getQueueRange(queueId).start(), response);
    }
    // The answer is only a hint, and polls must not grow the log of a full disk.
    call.respond(Response.newBuilder().setTransfer(response));
  }

  private void onQueryWatermark(Call call, QueryWatermark query) {
    TransferSources.Source source = sources.getSource(query.getSourceStartKey());
    if (!runtime.range.contains(query.getMinRouteKey())
        || !runtime.range.contains(query.getMaxRouteKey())) {
      call.fail(runtime.createWrongShard());
    } else if (source.isFenced(query.getSourceEpoch())) {
      refuseEpoch(call, query.getSourceEpoch());
    } else {
      sources.fenceEarlierEpochs(source, query.getSourceEpoch());
      runtime.respondAfterCommit(
          call,
          Response.newBuilder()
              .setTransfer(TransferResponse.newBuilder().setWatermark(source.getWatermark())));
    }
  }

  private static void refuseEpoch(Call call, long epoch) {
    call.fail(FailureCode.FENCED_EPOCH, "source_epoch " + epoch + " belongs to a deposed leader");
  }

  private void onStoreRecords(Call call, StoreRecords transfer) {
    for (TransferRecord record : transfer.getRecordsList()) {
      if (transfer.getEndKey() != runtime.range.end()
          || !runtime.range.contains(record.getMessage().getRouteKey())) {
        call.fail(runtime.createWrongShard());
        return;
      }
    }
    TransferSources.Source source = sources.getSource(transfer.getSourceStartKey());
    source.advanceCompletion(transfer.getCompletedBelow());
    Operation operation = new Operation();
    source.appendOperation(operation);
    List<TransferRecord> records = new ArrayList<>(transfer.getRecordsList());
    List<OutgoingMessage> messages = new ArrayList<>(records.size());
    for (int index = 0; index < records.size(); index++) {
      redirectIfQueueDeleted(records, index, operation);
      messages.add(records.get(index).getMessage());
    }
    KeyPins pins = writer.pinKeysOfCopies(messages, operation);
    operation.start(
        () -> {
          if (source.isFenced(transfer.getSourceEpoch())) {
            // Even a duplicate is refused: its position may be a dropped one below the watermark.
            refuseEpoch(call, transfer.getSourceEpoch());
          } else if (transfer.getAfterPosition() > source.getWatermark()) {
            call.fail(
                FailureCode.SEQUENCE_GAP,
                "after_position %d is above the watermark %d"
                    .formatted(transfer.getAfterPosition(), source.getWatermark()));
          } else if (growth.shouldDeferTransfer(records, source.getWatermark())) {
            call.respond(
                Response.newBuilder().setTransfer(TransferResponse.newBuilder().setDeferred(true)));
          } else {
            runtime.respondAfterCommit(call, storeRecords(transfer, records, source));
          }
          pins.releaseKeys();
        });
  }

  /** Replaces a record for a deleted queue by one for the system's dead-letter queue. */
  private void redirectIfQueueDeleted(
      List<TransferRecord> records, int index, Operation operation) {
    TransferRecord record = records.get(index);
    long routeKey = record.getMessage().getRouteKey();
    if (!runtime.catalog.isDeleted(RouteKeys.getQueueId(routeKey))) {
      return;
    }
    TransferRecord redirected =
        record.toBuilder()
            .setMessage(DeadLetterMessages.createForDeletedQueue(record.getMessage()))
            .clearDelayedNumber()
            .clearStagedBody()
            .build();
    records.set(index, redirected);
    if (record.hasStagedBody()) {
      // LegacyBodyCleaner deletes the body row. It is missing only if the record is a duplicate.
      operation.addDependency();
      runtime.store.get(
          Tables.createKey(Tables.BODY, routeKey, record.getStagedBody().getNumber()),
          body -> {
            if (body != null) {
              records.set(index, RowCodec.replaceBody(redirected, body));
            }
            operation.resolveDependency();
          });
    }
  }

  private Response.Builder storeRecords(
      StoreRecords transfer, List<TransferRecord> records, TransferSources.Source source) {
    TransferResponse.Builder response = TransferResponse.newBuilder();
    long watermark = source.getWatermark();
    for (int index = 0; index < records.size(); index++) {
      TransferRecord record = records.get(index);
      if (record.getPosition() > watermark) {
        watermark = record.getPosition();
        MessageView message = MessageView.copyOf(record.getMessage());
        growth.recordMessage(message);
        writer.storeMessage(message, record);
        runtime.flows.onRecordStored(record, response);
      }
      if (transfer.getHasSends() || growth.isOutOfSpace(record.getMessage().getRouteKey())) {
        reportIfRefusing(record.getMessage().getRouteKey(), response);
      }
    }
    writer.forwardMessages(null);
    sources.advanceWatermark(source, watermark);
    return Response.newBuilder().setTransfer(response);
  }

  private void reportIfRefusing(long routeKey, TransferResponse.Builder response) {
    int queueId = RouteKeys.getQueueId(routeKey);
    if (admission.findRefusalReason(routeKey) != null) {
      response.addRefusingQueueIds(queueId);
    }
    if (growth.isOutOfSpace(routeKey) && !response.getOutOfSpaceQueueIdsList().contains(queueId)) {
      response.addOutOfSpaceQueueIds(queueId);
    }
  }
}
