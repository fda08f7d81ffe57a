package dev.tiller.queue.idempotency;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Idempotency;
import dev.tiller.protocol.wire.IdempotentResult;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SendResult;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.enqueue.KeyPins;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.enqueue.SendAdmission;
import dev.tiller.queue.ordering.QueueTable;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.rows.IdempotencyRecordRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowFilter;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.topic.TopicExpander;
import dev.tiller.queue.topic.TopicExpander.Expansion;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores each message of an idempotent send with its record, unless that record exists. */
public final class IdempotentSendHandler {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final MessageWriter writer;
  private final SendAdmission admission;
  private final RecordTrimmer trimmer;
  private final TopicExpander topics;
  private final QueueTable queues;
  private final Outbox outbox;
  private final RecordCache records;
  private final ContentHasher hasher = new ContentHasher();

  /** Creates a handler. */
  public IdempotentSendHandler(
      ShardRuntime runtime,
      ShardMetadata metadata,
      MessageWriter writer,
      SendAdmission admission,
      RecordTrimmer trimmer,
      TopicExpander topics,
      QueueTable queues,
      Outbox outbox,
      RowFilter filter) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.writer = writer;
    this.admission = admission;
    this.trimmer = trimmer;
    this.topics = topics;
    this.queues = queues;
    this.outbox = outbox;
    records = new RecordCache(runtime, filter);
  }

  /** Handles a send, and runs {@code onReleased} once its messages have left memory. */
  public void onSend(Call call, boolean throttled, Runnable onReleased) {
    SendView send = call.getSend();
    SendView plainSend = IdempotentSends.removeIdempotency(send);
    Failure failure = checkRequest(call.getPrincipal(), send, plainSend);
    if (failure != null) {
      call.fail(failure);
      onReleased.run();
      return;
    }
    new Execution(call, plainSend.messages(), throttled, onReleased).startReads();
  }

  private @Nullable Failure checkRequest(Principal principal, SendView send, SendView plainSend) {
    Failure failure = runtime.catalog.checkFeatureLevel(FeatureLevel.V4, IdempotentSends.FEATURE);
    if (failure == null) {
      failure = IdempotentSends.checkSend(send, plainSend);
    }
    for (int index = 0; failure == null && index < send.messages().size(); index++) {
      failure = runtime.checkRouteKey(send.messages().get(index).routeKey());
    }
    return failure != null
        ? failure
        : runtime.checkSendAccess(principal, getQueueId(send.messages()));
  }

  private static int getQueueId(List<MessageView> messages) {
    return RouteKeys.getQueueId(messages.get(0).routeKey());
  }

  /** One valid request. */
  private final class Execution {
    private final Call call;
    private final List<MessageView> messages;
    private final int queueId;

    /** Null unless the destination is a topic. */
    private final @Nullable Expansion expansion;

    /** Owns the outbox records of all idempotent sends to that topic. */
    private final RowKey outboxOwner;

    private final Runnable onReleased;
    private final List<RecordCache.Entry> entries;
    private final SendResult.Builder result = SendResult.newBuilder();

    /** The route key of the last stored message, or -1. */
    private long admittedRouteKey = -1;

    /** Refuses all further new messages, so that none overtakes a refused one. */
    private @Nullable Failure overload;

    /** The quota decides once, so that it never stores only a part of a batch. */
    private boolean isQuotaChecked;

    private @Nullable Failure quotaRefusal;

    Execution(Call call, List<MessageView> messages, boolean throttled, Runnable onReleased) {
      this.call = call;
      this.messages = messages;
      this.onReleased = onReleased;
      queueId = getQueueId(messages);
      expansion = topics.expandMessages(messages, 0);
      outboxOwner =
          RowKey.of(IdempotencyTables.QUEUES.id(), runtime.getQueueRange(queueId).start());
      entries = new ArrayList<>(messages.size());
      result.setThrottled(throttled);
    }

    void startReads() {
      DependentTask task = new DependentTask(runtime.batchGate);
      for (int index = 0; index < messages.size(); index++) {
        entries.add(
            records.acquireRecord(
                IdempotencyTables.createRecordKey(messages.get(index), getIdempotency(index)),
                task));
      }
      queues.acquireQueue(queueId, task);
      KeyPins pins = writer.pinKeys(expansion == null ? messages : expansion.getMessages(), task);
      task.start(
          () -> {
            runtime.store.afterCommit(this::releaseResources);
            executeSend();
            pins.releaseKeys();
          });
    }

    private Idempotency getIdempotency(int index) {
      return call.getSend().messages().get(index).options().getIdempotency();
    }

    private void releaseResources() {
      entries.forEach(records::releaseRecord);
      if (expansion != null) {
        expansion.releaseMemory();
      }
      onReleased.run();
    }

    private void executeSend() {
      if (ShardRuntime.failIfRevoked(call)) {
        return;
      }
      QueueDescriptor queue = runtime.catalog.findDestination(queueId);
      if (queue == null) {
        runtime.failAfterCommit(call, runtime.createUnknownQueue(queueId));
        return;
      }
      for (int index = 0; index < messages.size(); index++) {
        result.addIdempotentResults(executeMessage(queue, index));
      }
      entries.forEach(records::writeIfChanged);
      if (admittedRouteKey >= 0) {
        trimmer.onRecordsStored(queueId);
        // The records of a deleted topic are found through this row too.
        queues.editCounts(queues.getQueue(queueId));
      }
      Response response = Response.newBuilder().setSend(result).build();
      outbox.answerWhenCommittedAndStored(outboxOwner, call, () -> call.respond(response));
    }

    private IdempotentResult.Builder executeMessage(QueueDescriptor queue, int index) {
      Idempotency idempotency = getIdempotency(index);
      RecordCache.Entry entry = entries.get(index);
      boolean isBatchEntry = IdempotentSends.isBatchEntry(idempotency);
      // A repeat within an exact window may have any content, so the field is free for this hash.
      long contentHash =
          isBatchEntry || idempotency.getExactWindowMs() != 0
              ? idempotency.getInvocationHash()
              : hasher.computeHash(messages.get(index));
      int entryBit = isBatchEntry ? 1 << idempotency.getEntryIndex() : 0;
      IdempotencyRecordRow record = entry.row;
      IdempotencyRecordRow liveRecord =
          record == null || isReplaceable(record, idempotency) ? null : record;
      if (liveRecord != null && (liveRecord.getStoredEntryBits() & entryBit) == entryBit) {
        return answerRepeat(liveRecord, idempotency, contentHash);
      }
      long windowMs = IdempotentSends.getWindowMs(queue.getSettings());
      Failure failure =
          checkCreationTime(
              idempotency.getCreatedAtMs(), Math.max(windowMs, idempotency.getExactWindowMs()));
      if (failure == null && runtime.refusedAttempts.isRefusedCopy(idempotency)) {
        failure =
            Failures.create(FailureCode.CONFLICT, "another copy of this request has been refused");
      }
      if (failure == null && expansion != null) {
        failure = expansion.checkSize();
      }
      if (failure == null) {
        failure = checkQuota();
      }
      if (failure == null) {
        failure = checkAdmission(index);
      }
      if (failure != null) {
        runtime.refusedAttempts.recordRefusal(idempotency);
        return IdempotentResult.newBuilder().setFailure(failure);
      }
      admission.getQuotas().recordSend(queueId);
      if (record != null) {
        trimmer.onRecordReplaced(entry.rowKey);
      } else {
        admission.getQuotas().recordRow(entry.rowKey);
      }
      long previousTimeMs = record == null ? 0 : record.getTimeMs();
      IdempotencyRecordRow.Builder row =
          liveRecord == null ? createRecord(isBatchEntry) : liveRecord.toBuilder();
      row.setTimeMs(Math.max(previousTimeMs, computeTimeMs(idempotency, windowMs)));
      setCreationLead(row, record, idempotency.getCreatedAtMs());
      entry.setRow(
          row.setStoredEntryBits(row.getStoredEntryBits() | entryBit)
              .setContentHash(contentHash)
              .setStoredTickClockMs(metadata.getTickClockMs())
              .setExactWindowMs(idempotency.getExactWindowMs())
              .build());
      return storeMessage(index, describeMessage(requireNonNull(entry.row), idempotency));
    }

    private void setCreationLead(
        IdempotencyRecordRow.Builder row,
        @Nullable IdempotencyRecordRow previous,
        long createdAtMs) {
      if (runtime.catalog.hasFeatureLevel(FeatureLevel.V5)) {
        long minTimeMs = createdAtMs != 0 ? createdAtMs : row.getTimeMs();
        if (previous != null) {
          minTimeMs = Math.min(minTimeMs, HorizonGaps.getMinCreationTimeMs(previous));
        }
        row.setCreationLeadMs(row.getTimeMs() - minTimeMs);
      }
    }

    private IdempotencyRecordRow.Builder createRecord(boolean isBatch) {
      return IdempotencyRecordRow.newBuilder()
          .setShardId(runtime.shardId)
          .setNumber(metadata.allocateNumbers(isBatch ? IdempotentSends.MAX_BATCH_ENTRY_COUNT : 1));
    }

    /** A late copy of the send that made {@code record} is a duplicate at any age. */
    private boolean isReplaceable(IdempotencyRecordRow record, Idempotency idempotency) {
      long createdAtMs = idempotency.getCreatedAtMs();
      long windowMs = idempotency.getExactWindowMs();
      boolean isRetry =
          idempotency.getInvocationHash() != 0
              && idempotency.getInvocationHash() == record.getContentHash();
      if (windowMs == 0 || isRetry || (createdAtMs != 0 && createdAtMs <= record.getTimeMs())) {
        return false;
      }
      return trimmer.hasExactWindowEnded(record, windowMs, createdAtMs);
    }

    private IdempotentResult.Builder answerRepeat(
        IdempotencyRecordRow record, Idempotency idempotency, long contentHash) {
      if (idempotency.getExactWindowMs() == 0 && contentHash != record.getContentHash()) {
        runtime.metrics.idempotencyConflicts.increment();
        return IdempotentResult.newBuilder()
            .setFailure(
                Failures.create(
                    FailureCode.CONFLICT,
                    "idempotency_key was used for a message with another body, headers, delay_ms or"
                        + " ttl_ms"));
      }
      runtime.metrics.duplicateMessages.increment();
      return describeMessage(record, idempotency).setDuplicate(true);
    }

    private @Nullable Failure checkCreationTime(long createdAtMs, long windowMs) {
      if (createdAtMs != 0 && trimmer.mayBeTrimmed(queueId, createdAtMs)) {
        runtime.metrics.expiredIdempotencyKeys.increment();
        return Failures.create(
            FailureCode.IDEMPOTENCY_KEY_EXPIRED,
            ("created_at_ms is %d but the records before %d are trimmed; this request stored"
                    + " nothing, but an earlier one may have")
                .formatted(createdAtMs, trimmer.getHorizonMs(queueId)));
      }
      long nowMs = runtime.loop.getWallClockMs();
      return createdAtMs - nowMs <= windowMs
          ? null
          : Failures.create(
              FailureCode.INVALID_REQUEST,
              "created_at_ms is %d, which is more than idempotency_window_ms (%d) after the broker's time %d"
                  .formatted(createdAtMs, windowMs, nowMs));
    }

    private @Nullable Failure checkQuota() {
      if (!isQuotaChecked) {
        isQuotaChecked = true;
        quotaRefusal = admission.getQuotas().checkSend(queueId);
      }
      return quotaRefusal;
    }

    /** Admits a queue's consecutive messages of one key together. */
    private @Nullable Failure checkAdmission(int index) {
      long routeKey = messages.get(index).routeKey();
      if (overload == null && (expansion != null || routeKey != admittedRouteKey)) {
        overload =
            expansion == null
                ? admission.checkSend(routeKey)
                : expansion.checkCopies(outboxOwner, index);
        if (overload == null) {
          admittedRouteKey = routeKey;
        } else {
          runtime.metrics.overloadedSends.increment();
          result.setThrottled(true);
        }
      }
      return overload;
    }

    /**
     * Returns the later of the store time and the creation time. The store time counts up to one
     * window after the creation time, so a leader's fast clock cannot move the horizon, which never
     * falls, into the future.
     */
    private long computeTimeMs(Idempotency idempotency, long windowMs) {
      long nowMs = Math.max(0, runtime.loop.getWallClockMs());
      long createdAtMs = idempotency.getCreatedAtMs();
      return createdAtMs == 0
          ? nowMs
          : Longs.constrainToRange(
              nowMs, createdAtMs, createdAtMs + Math.max(windowMs, idempotency.getExactWindowMs()));
    }

    private IdempotentResult.Builder storeMessage(int index, IdempotentResult.Builder receipt) {
      // The receipt has the ID, also of a topic's copies, which other shards store later.
      TransferRecord.Builder extras = TransferRecord.newBuilder();
      extras
          .getMessageBuilder()
          .getOriginBuilder()
          .setShardId(receipt.getShardId())
          .setNumber(receipt.getNumber());
      if (expansion != null) {
        expansion.storeCopies(outboxOwner, index, index + 1, extras.build());
      } else if (!isFifoMessage(index)
          || !writer.getDelayedMessages().tryAddFifoMessage(messages.get(index), extras.build())) {
        writer.storeMessage(messages.get(index), extras.build());
      }
      return receipt;
    }

    private boolean isFifoMessage(int index) {
      return getIdempotency(index).getNamespace() == Idempotency.Namespace.SQS_DEDUPLICATION
          && runtime.catalog.hasFeatureLevel(FeatureLevel.V5);
    }
  }

  private static IdempotentResult.Builder describeMessage(
      IdempotencyRecordRow record, Idempotency idempotency) {
    return IdempotentResult.newBuilder()
        .setShardId(record.getShardId())
        .setNumber(record.getNumber() + idempotency.getEntryIndex());
  }
}
