package dev.tiller.queue.admin;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.AdminRequestHandler;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * Handles the steps of a redrive.
 *
 * <p>The cutoff is the shard's counter when the cursor enters the shard, and both halves of a split
 * continue that counter. The cursor keeps that cutoff up to the end that the shard had then. A
 * moved message keeps its hash, so if it fails again it returns behind the cursor or above the
 * cutoff. Each shard stores its first token and its cutoff under the redrive's ID, so a repeated
 * cursor leads through the same steps in every later shard.
 */
public final class RedriveHandler implements ShardComponent {
  private static final ByteString RECEIPT_SUFFIX = ByteString.copyFromUtf8("R");

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final Outbox outbox;
  private final RedriveMover mover;
  private final StepReceipts receipts;

  /** Creates a handler. */
  public RedriveHandler(
      ShardRuntime runtime, ShardMetadata metadata, Outbox outbox, RedriveMover mover) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.outbox = outbox;
    this.mover = mover;
    // A cursor may be old, and a new receipt must outlast the next move of the horizon.
    receipts = new StepReceipts(runtime, metadata, metadata.getRow()::getNextTokenHorizon);
  }

  @Override
  public void registerHandlers(RequestHandlers handlers) {
    handlers.addAdminHandler(
        BodyCase.REDRIVE_MESSAGES,
        new AdminRequestHandler(
            request ->
                Validation.checkQueueId(
                    "target_queue_id", request.getRedriveMessages().getTargetQueueId()),
            handlers.requireQueueRight(Principal.Right.CONSUME),
            call -> redriveMessages(call, call.request.getRedriveMessages())));
  }

  void redriveMessages(AdminCall call, RedriveMessages request) {
    RowKey receiptKey = createReceiptKey(call.cursor);
    receipts.runOnce(
        call,
        receiptKey,
        () -> issueToken(call, request),
        receipt -> sendReceipt(call.call, receiptKey, receipt),
        () -> runStep(call, request, receiptKey));
  }

  private void issueToken(AdminCall call, RedriveMessages request) {
    int targetId = request.getTargetQueueId();
    Failure failure =
        targetId == 0 ? null : runtime.checkAccess(call.principal, Principal.Right.SEND, targetId);
    if (failure != null) {
      call.failAfterCommit(failure.getCode(), failure.getDetail());
      return;
    }
    call.logQueueChange("redrive_messages", request);
    if (call.cursor.getRedriveId() != 0) {
      issueStoredToken(call);
    } else {
      setNextCursor(call, call.getCursorKey(Tables.KEY));
      call.respondAfterCommit();
    }
  }

  /** Gives each repetition of a cursor whose token is absent or too old the same new one. */
  private void issueStoredToken(AdminCall call) {
    byte[] suffix =
        Bytes.concat(
            Longs.toByteArray(call.cursor.getRedriveId()),
            Longs.toByteArray(call.cursor.getRedriveToken()));
    RowKey startKey = StepReceipts.createKey(call.getRouteKey(), 0, ByteString.copyFrom(suffix));
    receipts.acquireKey(
        call,
        startKey,
        value -> {
          if (value != null) {
            receipts.releaseKey(startKey);
            call.response.setNextCursor(RowCodec.parseRow(AdminCursor.parser(), value));
          } else if (runtime.store.isDiskFull()) {
            refuseOverloaded(call, startKey);
            return;
          } else {
            setNextCursor(call, call.getCursorKey(Tables.KEY));
            receipts.insertRow(startKey, call.response.getNextCursor().toByteString());
          }
          call.respondAfterCommit();
        });
  }

  private void runStep(AdminCall call, RedriveMessages request, RowKey receiptKey) {
    if (runtime.store.isDiskFull() || runtime.deliveryMemory.isExhausted()) {
      refuseOverloaded(call, receiptKey);
      return;
    }
    long reservedBytes = (long) runtime.sizes.pageBytes() + Limits.MAX_BODY_BYTES;
    runtime.deliveryMemory.addBytes(reservedBytes);
    mover.movePage(
        call,
        request,
        nextKey -> {
          call.logMessageCount(
              "redrive_step", call.response.getRedriveProgress().getMovedCount(), request);
          setNextCursor(call, nextKey);
          runtime.store.afterCommit(() -> runtime.deliveryMemory.releaseBytes(reservedBytes));
          ShardAdminResponse receipt = call.response.build();
          receipts.insertRow(receiptKey, receipt.toByteString());
          sendReceipt(call.call, receiptKey, receipt);
        },
        () -> {
          runtime.deliveryMemory.releaseBytes(reservedBytes);
          receipts.releaseKey(receiptKey);
          call.failAfterCommit(
              FailureCode.OVERLOADED, "the broker's memory for waiting reads is full");
        });
  }

  private void refuseOverloaded(AdminCall call, RowKey acquiredKey) {
    receipts.releaseKey(acquiredKey);
    call.failAfterCommit(
        FailureCode.OVERLOADED,
        runtime.store.isDiskFull()
            ? "a disk of shard " + runtime.shardId + " is full"
            : "the broker's memory for deliveries is full");
  }

  private void setNextCursor(AdminCall call, @Nullable RowKey nextKey) {
    call.setNextCursor(nextKey, RouteKeys.getQueueEnd(call.getQueueId()));
    if (!call.response.hasNextCursor()) {
      return;
    }
    AdminCursor cursor = call.cursor;
    AdminCursor.Builder next =
        call.response.getNextCursorBuilder().setRedriveId(cursor.getRedriveId());
    if (nextKey != null && cursor.getRedriveCutoff() == 0) {
      next.setRedriveCutoff(metadata.allocateNumber());
      if (runtime.catalog.hasFeatureLevel(FeatureLevel.V5)) {
        next.setRedriveEndKey(runtime.range.end());
      }
    } else if (nextKey != null || next.getRouteKey() < cursor.getRedriveEndKey()) {
      next.setRedriveCutoff(cursor.getRedriveCutoff()).setRedriveEndKey(cursor.getRedriveEndKey());
    }
    if (nextKey != null) {
      next.setRedriveToken(metadata.allocateTokens(1));
    }
  }

  private void sendReceipt(Call call, RowKey receiptKey, ShardAdminResponse receipt) {
    outbox.answerWhenCommittedAndStored(
        receiptKey, call, () -> call.respond(Response.newBuilder().setShardAdmin(receipt)));
  }

  /** Returns the key of a step's receipt, which also owns the step's outbox records. */
  static RowKey createReceiptKey(AdminCursor cursor) {
    return StepReceipts.createKey(cursor.getRouteKey(), cursor.getRedriveToken(), RECEIPT_SUFFIX);
  }
}
