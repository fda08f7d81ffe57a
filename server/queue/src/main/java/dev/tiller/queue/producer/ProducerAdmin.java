package dev.tiller.queue.producer;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.DeleteProducer;
import dev.tiller.protocol.wire.DescribeProducer;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ListProducers;
import dev.tiller.protocol.wire.ProducerDescription;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.TicketIssuer;
import java.util.function.BiConsumer;

/** Lists, describes and deletes named producers. The caller has checked the admin right. */
public final class ProducerAdmin {
  private final ShardRuntime runtime;
  private final NameLifecycle names;
  private final SessionTable sessions;
  private final Outbox outbox;
  private final TicketIssuer<Long> tickets;

  ProducerAdmin(
      ShardRuntime runtime,
      SessionTable sessions,
      NameLifecycle names,
      Outbox outbox,
      TicketIssuer<Long> tickets) {
    this.runtime = runtime;
    this.sessions = sessions;
    this.outbox = outbox;
    this.tickets = tickets;
    this.names = names;
  }

  /** Answers with one page of producers. */
  public void listProducers(AdminCall call, ListProducers request) {
    TableScan.scanPage(
        runtime,
        call.getCursorKey(Tables.NAMED_SESSION),
        runtime.range.end(),
        call.getPageCount(request.getMaxCount()),
        page -> {
          for (Row row : page.rows()) {
            SessionRow session = RowCodec.parseRow(SessionRow.parser(), row.value());
            call.response.addProducers(describeSession(row.key(), session));
          }
          call.setNextCursor(page.nextKey(), RouteKeys.END_KEY);
          call.respond();
        });
  }

  /** Answers with one producer. */
  public void describeProducer(AdminCall call, DescribeProducer request) {
    runWithProducer(
        call,
        request.getName(),
        (session, row) -> {
          call.response.addProducers(describeSession(session.rowKey, row));
          outbox.answerWhenStored(session.rowKey, call.call, call::respond);
        });
  }

  /** Deletes a producer. No later producer of this shard gets one of its epochs. */
  public void deleteProducer(AdminCall call, DeleteProducer request) {
    runWithProducer(
        call,
        request.getName(),
        (session, row) -> {
          if (row.getEpoch() != request.getEpoch()) {
            call.fail(
                FailureCode.CONFLICT,
                "epoch is %d but the producer has been opened with epoch %d"
                    .formatted(request.getEpoch(), row.getEpoch()));
            return;
          }
          Failure failure = tickets.checkTicket(call.ticket, call.getRouteKey());
          if (failure != null) {
            call.call.fail(failure);
            return;
          }
          sessions.deleteRow(session);
          names.recordDeletion(row);
          tickets.recordWrite(call.getRouteKey());
          call.logChange("delete_producer", request);
          call.respond();
        });
  }

  private void runWithProducer(AdminCall call, String name, BiConsumer<Session, SessionRow> body) {
    sessions.runOperation(
        new RowKey(Tables.NAMED_SESSION, call.getRouteKey(), ByteString.copyFromUtf8(name)),
        new DependentTask(),
        session -> {
          if (ShardRuntime.failIfRevoked(call.call)) {
            return;
          }
          if (session.row == null) {
            call.fail(FailureCode.NOT_FOUND, "producer \"" + name + "\" does not exist");
          } else {
            body.accept(session, session.row);
          }
        });
  }

  private static ProducerDescription describeSession(RowKey key, SessionRow row) {
    return ProducerDescription.newBuilder()
        .setName(key.suffix().toStringUtf8())
        .setOwner(row.getOwner())
        .setEpoch(row.getEpoch())
        .setNextSequence(row.getLastSequence() + 1)
        .setLastUsedAtMs(row.getLastUsedAtMs())
        .build();
  }
}
