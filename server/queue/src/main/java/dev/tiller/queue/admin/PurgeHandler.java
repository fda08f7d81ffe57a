package dev.tiller.queue.admin;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.outbox.WaiterList;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.AdminRequestHandler;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.TicketIssuer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Handles the steps of a purge. It visits the delayed messages of all shards before any key, so a
 * message that becomes due meanwhile cannot escape it.
 *
 * <p>A step's cutoff is the shard's counter at an earlier response. Its caller was still waiting
 * then, so no step deletes a message that was saved after the purge had ended.
 */
public final class PurgeHandler implements ShardComponent {
  private static final ByteString RECEIPT_SUFFIX = ByteString.copyFromUtf8("P");

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final Outbox outbox;
  private final QueuePurger purger;
  private final StepReceipts receipts;
  private final TicketIssuer<Integer> tickets;

  /** Creates a handler. */
  public PurgeHandler(
      ShardRuntime runtime, ShardMetadata metadata, Outbox outbox, QueuePurger purger) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.outbox = outbox;
    this.purger = purger;
    receipts = new StepReceipts(runtime, metadata, () -> 0);
    tickets = new TicketIssuer<>(runtime.loop, runtime.random);
  }

  @Override
  public void registerHandlers(RequestHandlers handlers) {
    handlers.addAdminHandler(
        BodyCase.PURGE_QUEUE, new AdminRequestHandler(this::checkPurge, this::purgeQueue));
  }

  /** Returns the refusal if {@code principal} may not now purge the queue, or null. */
  @Nullable Failure checkPurge(Principal principal, int queueId) {
    Failure failure = runtime.checkAccess(principal, Principal.Right.ADMIN, queueId);
    QueueDescriptor queue = runtime.catalog.findQueue(queueId);
    return failure != null || queue == null ? failure : Validation.checkUnprotected(queue);
  }

  void purgeQueue(AdminCall call) {
    // A gateway's caller has only the first ticket, which must outlast the gateway's steps.
    long minRemainingMs = call.cursor.getPurgeToken() == 0 ? Limits.LAST_HTTP_PURGE_STEP_MS : 0;
    Failure failure = tickets.checkTicket(call.ticket, call.getQueueId(), minRemainingMs);
    if (failure != null) {
      call.failImmediately(failure);
      return;
    }
    // A ticket that is issued after a wait would hide another purge's writes during that wait.
    Ticket renewedTicket = tickets.issueTicket();
    RowKey from = getStartKey(call);
    RowKey receiptKey =
        StepReceipts.createKey(call.getRouteKey(), call.cursor.getPurgeToken(), RECEIPT_SUFFIX);
    receipts.runOnce(
        call,
        receiptKey,
        () -> {
          call.logQueueChange("purge_queue", PurgeQueue.getDefaultInstance());
          respondWithNextStep(call, from, renewedTicket);
        },
        receipt -> {
          // A receipt names no deleted key, so the next step starts at the same position.
          call.response.mergeFrom(receipt);
          respondWithNextStep(call, from, renewedTicket);
        },
        () ->
            purger.purgePage(
                from, call.cursor.getPurgeCutoff(), new RequestedStep(call, receiptKey)));
  }

  /** A split may have given the cursor's timer to another shard. */
  private RowKey getStartKey(AdminCall call) {
    AdminCursor cursor = call.cursor;
    if (cursor.getDelayedMessagesPurged()) {
      return call.getCursorKey(Tables.KEY);
    }
    return !cursor.getTimerSuffix().isEmpty()
            && runtime.getQueueRange(call.getQueueId()).contains(cursor.getTimerRouteKey())
        ? new RowKey(Tables.TIMER, cursor.getTimerRouteKey(), cursor.getTimerSuffix())
        : call.getCursorKey(Tables.DELAYED_MESSAGE);
  }

  private void respondWithNextStep(AdminCall call, @Nullable RowKey nextKey, Ticket nextTicket) {
    if (nextKey != null && nextKey.table() == Tables.TIMER) {
      call.response
          .getNextCursorBuilder()
          .setRouteKey(call.getRouteKey())
          .setTimerRouteKey(nextKey.routeKey())
          .setTimerSuffix(nextKey.suffix());
    } else {
      call.setNextCursor(nextKey, RouteKeys.getQueueEnd(call.getQueueId()));
    }
    boolean delayedMessagesPurged = call.cursor.getDelayedMessagesPurged();
    if (!delayedMessagesPurged && !call.response.hasNextCursor()) {
      delayedMessagesPurged = true;
      call.response.getNextCursorBuilder().setRouteKey(RouteKeys.getQueueStart(call.getQueueId()));
    }
    if (call.response.hasNextCursor()) {
      AdminCursor.Builder cursor =
          call.response.getNextCursorBuilder().setDelayedMessagesPurged(delayedMessagesPurged);
      if (runtime.range.contains(cursor.getRouteKey())) {
        cursor
            .setPurgeToken(metadata.allocateTokens(1))
            .setPurgeCutoff(computeNextCutoff(call, nextKey));
      }
      call.response.setNextTicket(nextTicket);
    }
    call.respondAfterCommit();
  }

  /**
   * Keeps the cutoff while the steps stay at one key, or they could follow its arrivals forever.
   */
  private long computeNextCutoff(AdminCall call, @Nullable RowKey nextKey) {
    long cutoff = call.cursor.getPurgeCutoff();
    return cutoff != 0 && call.getCursorKey(Tables.KEY).equals(nextKey)
        ? cutoff
        : metadata.getRow().getNextNumber();
  }

  private final class RequestedStep implements QueuePurger.Step {
    private final AdminCall call;
    private final RowKey receiptKey;

    RequestedStep(AdminCall call, RowKey receiptKey) {
      this.call = call;
      this.receiptKey = receiptKey;
    }

    @Override
    public void awaitDecisions(List<WaiterList> decisions, Runnable action, Runnable cleanup) {
      outbox
          .getWaitingReplies()
          .addReply(
              call.call,
              decisions,
              action,
              FailureCode.UNAVAILABLE,
              () -> {
                cleanup.run();
                receipts.releaseKey(receiptKey);
              });
    }

    @Override
    public boolean tryStartDeleting() {
      Failure failure =
          call.principal.isRevoked()
              ? Failures.TOKEN_REVOKED
              : checkPurge(call.principal, call.getQueueId());
      if (failure == null) {
        failure = tickets.checkTicket(call.ticket, call.getQueueId());
      }
      if (failure != null) {
        receipts.releaseKey(receiptKey);
        runtime.failAfterCommit(call.call, failure);
        return false;
      }
      tickets.recordWrite(call.getQueueId());
      return true;
    }

    @Override
    public void onPurged(long purgedCount, @Nullable RowKey nextKey) {
      call.logMessageCount("purge_step", purgedCount, PurgeQueue.getDefaultInstance());
      call.response.setPurgedCount(purgedCount);
      receipts.insertRow(receiptKey, call.response.build().toByteString());
      respondWithNextStep(call, nextKey, tickets.issueTicket());
    }
  }
}
