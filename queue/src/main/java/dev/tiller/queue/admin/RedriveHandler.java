package dev.tiller.queue.admin;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Performs each step of a redrive once. A step writes its response as a receipt, which answers
 * repeated requests and is trimmed with the revocations.
 *
 * <p>The cutoff is the shard's counter when the cursor enters the shard, and both halves of a split
 * continue that counter. A moved message keeps its hash, so if it fails again it returns behind the
 * cursor or above the cutoff.
 */
public final class RedriveHandler {
  /** Keeps a receipt apart from the revocation of a lease, whatever token a request names. */
  private static final ByteString RECEIPT_SUFFIX = ByteString.copyFromUtf8("R");

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final Outbox outbox;
  private final RedriveMover mover;

  /** The receipts that are being read, or whose steps have not yet committed. */
  private final Set<RowKey> pendingReceipts = new HashSet<>();

  /** Creates a handler. */
  public RedriveHandler(
      ShardRuntime runtime, ShardMetadata metadata, Outbox outbox, RedriveMover mover) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.outbox = outbox;
    this.mover = mover;
  }

  void redriveMessages(AdminCall call, RedriveMessages request) {
    if (call.cursor.getRedriveToken() == 0) {
      issueToken(call, request);
      return;
    }
    RowKey receiptKey = createReceiptKey(call.cursor);
    if (!pendingReceipts.add(receiptKey)) {
      call.fail(FailureCode.OUTCOME_UNKNOWN, "an earlier request for this step is in progress");
      return;
    }
    runtime.store.get(receiptKey, receipt -> onReceiptRead(call, request, receiptKey, receipt));
  }

  private void onReceiptRead(
      AdminCall call, RedriveMessages request, RowKey receiptKey, @Nullable ByteString receipt) {
    long token = call.cursor.getRedriveToken();
    if (receipt != null) {
      sendReceipt(call.call, receiptKey, RowCodec.parseRow(ShardAdminResponse.parser(), receipt));
    } else if (token < metadata.getRow().getTokenHorizon()
        || token >= metadata.getRow().getNextToken()) {
      issueToken(call, request);
    } else if (runtime.store.isDiskFull()) {
      call.fail(FailureCode.OVERLOADED, "a disk of shard " + runtime.shardId + " is full");
    } else if (runtime.deliveryMemory.isExhausted() || runtime.pinnedMemory.isExhausted()) {
      call.fail(FailureCode.OVERLOADED, "the broker's memory for deliveries is full");
    } else {
      runStep(call, request, receiptKey);
      return;
    }
    pendingReceipts.remove(receiptKey);
  }

  private void issueToken(AdminCall call, RedriveMessages request) {
    int targetId = request.getTargetQueueId();
    Failure failure =
        targetId == 0 ? null : runtime.checkAccess(call.principal, Principal.Right.SEND, targetId);
    if (failure != null) {
      call.fail(failure.getCode(), failure.getDetail());
    } else {
      call.logQueueChange("redrive_messages", request);
      setNextCursor(call, call.getCursorKey(Tables.KEY));
      call.respond();
    }
  }

  private void runStep(AdminCall call, RedriveMessages request, RowKey receiptKey) {
    long reservedBytes = (long) runtime.sizes.pageBytes() + Limits.MAX_BODY_BYTES;
    runtime.deliveryMemory.addBytes(reservedBytes);
    mover.movePage(
        call,
        request,
        nextKey -> {
          setNextCursor(call, nextKey);
          ShardAdminResponse receipt = call.response.build();
          runtime.store.insert(receiptKey, receipt.toByteString());
          runtime.store.afterCommit(
              () -> {
                pendingReceipts.remove(receiptKey);
                runtime.deliveryMemory.releaseBytes(reservedBytes);
              });
          sendReceipt(call.call, receiptKey, receipt);
        });
  }

  private void setNextCursor(AdminCall call, @Nullable RowKey nextKey) {
    call.setNextCursor(nextKey, RouteKeys.getQueueEnd(call.getQueueId()));
    if (nextKey != null) {
      long cutoff = call.cursor.getRedriveCutoff();
      call.response
          .getNextCursorBuilder()
          .setRedriveCutoff(cutoff != 0 ? cutoff : metadata.allocateNumber())
          .setRedriveToken(metadata.allocateTokens(1));
    }
  }

  private void sendReceipt(Call call, RowKey receiptKey, ShardAdminResponse receipt) {
    outbox.answerWhenCommittedAndStored(
        receiptKey, call, () -> call.respond(Response.newBuilder().setShardAdmin(receipt)));
  }

  /** Returns the key of a step's receipt, which also owns the step's outbox records. */
  static RowKey createReceiptKey(AdminCursor cursor) {
    RowKey tokenKey =
        Tables.createKey(Tables.REVOCATION, cursor.getRouteKey(), cursor.getRedriveToken());
    return new RowKey(
        tokenKey.table(), tokenKey.routeKey(), tokenKey.suffix().concat(RECEIPT_SUFFIX));
  }
}
