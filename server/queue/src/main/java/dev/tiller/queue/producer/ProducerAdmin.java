package dev.tiller.queue.producer;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.DeleteProducer;
import dev.tiller.protocol.wire.DescribeProducer;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ListProducers;
import dev.tiller.protocol.wire.ProducerDescription;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.AdminRequestHandler;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Principal;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.TicketIssuer;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Lists, describes and deletes named producers. The caller has checked the admin right. */
public final class ProducerAdmin implements ShardComponent {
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

  @Override
  public void registerHandlers(RequestHandlers handlers) {
    handlers.addAdminHandler(
        BodyCase.LIST_PRODUCERS,
        new AdminRequestHandler(
            (principal, queueId) -> checkClusterRight(principal, Principal.Right.READ),
            call -> listProducers(call, call.request.getListProducers())));
    handlers.addAdminHandler(
        BodyCase.DESCRIBE_PRODUCER,
        new AdminRequestHandler(
            request -> Validation.checkName("producer", request.getDescribeProducer().getName()),
            (principal, queueId) -> checkClusterRight(principal, Principal.Right.READ),
            call -> describeProducer(call, call.request.getDescribeProducer())));
    handlers.addAdminHandler(
        BodyCase.DELETE_PRODUCER,
        new AdminRequestHandler(
            request -> Validation.checkName("producer", request.getDeleteProducer().getName()),
            (principal, queueId) -> checkClusterRight(principal, Principal.Right.ADMIN),
            call -> deleteProducer(call, call.request.getDeleteProducer())));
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
          call.respondAfterCommit();
        });
  }

  /** Answers with one producer. */
  public void describeProducer(AdminCall call, DescribeProducer request) {
    runWithProducer(
        call,
        request.getName(),
        (session, row) -> {
          call.response.addProducers(describeSession(session.rowKey, row));
          outbox.answerWhenStored(session.rowKey, call.call, call::respondAfterCommit);
        });
  }

  /** Deletes a producer. No later producer of this shard gets one of its epochs. */
  public void deleteProducer(AdminCall call, DeleteProducer request) {
    runWithProducer(
        call,
        request.getName(),
        (session, row) -> {
          if (row.getEpoch() != request.getEpoch()) {
            call.failAfterCommit(
                FailureCode.CONFLICT,
                "epoch is %d but the producer has been opened with epoch %d"
                    .formatted(request.getEpoch(), row.getEpoch()));
            return;
          }
          Failure failure = tickets.checkTicket(call.ticket, call.getRouteKey());
          if (failure != null) {
            call.failImmediately(failure);
            return;
          }
          sessions.deleteRow(session);
          names.recordDeletion(call.getRouteKey(), row);
          tickets.recordWrite(call.getRouteKey());
          call.logChange("delete_producer", request);
          call.respondAfterCommit();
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
            call.failAfterCommit(FailureCode.NOT_FOUND, "producer \"" + name + "\" does not exist");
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

  private static @Nullable Failure checkClusterRight(Principal principal, Principal.Right right) {
    return principal.hasRight(right, "")
        ? null
        : Failures.create(
            FailureCode.PERMISSION_DENIED,
            "\"" + principal.getName() + "\" lacks the " + right + " right on the cluster");
  }
}
