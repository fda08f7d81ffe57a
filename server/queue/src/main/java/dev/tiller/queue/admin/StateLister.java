package dev.tiller.queue.admin;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ListStates;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.AdminRequestHandler;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;

/** Lists a queue's states. Like a read of one state, it reveals no commit that is incomplete. */
public final class StateLister implements ShardComponent {
  private final ShardRuntime runtime;
  private final Outbox outbox;

  /** Creates a lister. */
  public StateLister(ShardRuntime runtime, Outbox outbox) {
    this.runtime = runtime;
    this.outbox = outbox;
  }

  @Override
  public void registerHandlers(RequestHandlers handlers) {
    handlers.addAdminHandler(
        BodyCase.LIST_STATES,
        new AdminRequestHandler(
            runtime::checkStateAccess, call -> listStates(call, call.request.getListStates())));
  }

  void listStates(AdminCall call, ListStates request) {
    outbox
        .getPrepares()
        .answerWhenQueueDecided(call.getQueueId(), call.call, () -> readPage(call, request));
  }

  private void readPage(AdminCall call, ListStates request) {
    runtime.store.afterCommit(
        () ->
            TableScan.scanPage(
                runtime,
                call.getCursorKey(Tables.STATE),
                runtime.getQueueRange(call.getQueueId()).end(),
                call.getPageCount(request.getMaxCount()),
                page -> onPage(call, page)));
  }

  private void onPage(AdminCall call, ScanResult page) {
    // The rows of a deleted queue disappear gradually, which must not look like the listing's end.
    if (runtime.catalog.isDeleted(call.getQueueId())) {
      call.failImmediately(ShardRuntime.createQueueNotFound(call.getQueueId()));
      return;
    }
    for (Row row : page.rows()) {
      call.response.addStatesBuilder().setKey(row.key().suffix()).setState(row.value());
    }
    call.setNextCursor(page.nextKey(), RouteKeys.getQueueEnd(call.getQueueId()));
    // A key without a row counts too: an incomplete commit may have deleted its state.
    RowKey nextKey = page.nextKey();
    outbox.answerWhenRangeStored(
        call.getCursorKey(Tables.KEY),
        nextKey == null
            ? RowKey.of(Tables.KEY, runtime.getQueueRange(call.getQueueId()).end())
            : nextKey.withTable(Tables.KEY),
        call.call,
        call::respondAfterCommit);
  }
}
