package dev.tiller.queue.producer;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.CloseSession;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.AuditLog;
import dev.tiller.shard.Call;
import dev.tiller.shard.TicketIssuer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens and closes producer sessions. Each reply waits for the sends that the session forwarded.
 */
public final class SessionHandler {
  private static final Failure DISK_FULL =
      Failures.create(FailureCode.OVERLOADED, "new producers are refused: the disk is full");

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final SessionTable sessions;
  private final SessionTrimmer trimmer;
  private final OpenSigner openSigner;
  private final NameLifecycle names;
  private final Outbox outbox;
  private final TicketIssuer<Long> tickets;

  SessionHandler(
      ShardRuntime runtime,
      ShardMetadata metadata,
      SessionTable sessions,
      SessionTrimmer trimmer,
      OpenSigner openSigner,
      NameLifecycle names,
      Outbox outbox,
      TicketIssuer<Long> tickets) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.sessions = sessions;
    this.trimmer = trimmer;
    this.openSigner = openSigner;
    this.names = names;
    this.outbox = outbox;
    this.tickets = tickets;
  }

  /** Handles an {@link OpenSession}. */
  public void onOpenSession(Call call) {
    OpenSession open = call.getRequest().getOpenSession();
    SessionId id = open.getSession();
    Failure failure = checkRequest(open);
    if (failure == null && !id.getName().isEmpty()) {
      failure = tickets.checkTicket(call.getRequest().getTicket(), id.getRouteKey());
    }
    if (failure != null) {
      call.fail(failure);
    } else if (id.getName().isEmpty() && runtime.store.isDiskReserveLow()) {
      call.fail(DISK_FULL);
    } else if (id.getName().isEmpty()) {
      SessionId numberedId = id.toBuilder().setNumber(metadata.allocateTaggedNumber()).build();
      sessions.markAbsent(Session.getRowKey(numberedId));
      answerCall(
          call,
          numberedId,
          session ->
              writeOpenedSession(call, numberedId, session, SessionRow.newBuilder().setEpoch(1)));
    } else {
      answerCall(call, id, session -> openNamedSession(call, id, session));
    }
  }

  /**
   * Handles a {@link CloseSession}. Closing an unknown session succeeds, unless it has a condition.
   */
  public void onCloseSession(Call call) {
    CloseSession close = call.getRequest().getCloseSession();
    SessionId id = close.getSession();
    if (!runtime.range.contains(id.getRouteKey())) {
      call.fail(runtime.createWrongShard());
    } else if (!id.getName().isEmpty()
        && (id.getNumber() == 0 || close.getEpoch() <= 0 || close.getUnstoredSequence() <= 0)) {
      call.fail(
          FailureCode.INVALID_REQUEST,
          "closing a named producer requires the id and epoch of its open, and unstored_sequence");
    } else {
      answerCall(call, id, session -> closeSession(call, session));
    }
  }

  /** Returns the refusal if the session belongs to another principal than the caller, or null. */
  static @Nullable Failure checkOwner(Call call, SessionRow row) {
    return call.getPrincipal().canUseSessionsOf(row.getOwner())
        ? null
        : Failures.create(
            FailureCode.PERMISSION_DENIED, "the producer belongs to another principal");
  }

  private void answerCall(Call call, SessionId id, Function<Session, Response.Builder> handler) {
    sessions.runOperation(
        Session.getRowKey(id),
        new DependentTask(runtime.batchGate),
        session -> {
          if (ShardRuntime.failIfRevoked(call)) {
            return;
          }
          Response.Builder response = handler.apply(session);
          outbox.answerWhenCommittedAndStored(session.rowKey, call, () -> call.respond(response));
        });
  }

  private @Nullable Failure checkRequest(OpenSession open) {
    SessionId id = open.getSession();
    if (id.getName().isEmpty()) {
      return runtime.checkRouteKey(id.getRouteKey());
    }
    if (id.getRouteKey() != RouteKeys.ofProducerName(id.getName())) {
      return Failures.create(
          FailureCode.INVALID_REQUEST,
          "route_key " + id.getRouteKey() + " does not match the producer's name");
    }
    Failure failure = Validation.checkName("producer", id.getName());
    if (failure == null) {
      failure = Validation.checkRange("previous_epoch", open.getPreviousEpoch(), 0, Long.MAX_VALUE);
    }
    if (failure == null) {
      failure =
          Validation.checkRange("reset_sequence", open.getResetSequence(), 0, Limits.MAX_SEQUENCE);
    }
    return failure != null ? failure : runtime.checkRouteKey(id.getRouteKey());
  }

  private Response.Builder openNamedSession(Call call, SessionId id, Session session) {
    OpenSession open = call.getRequest().getOpenSession();
    SessionRow row = session.row;
    Failure failure = row == null ? null : checkOwner(call, row);
    if (failure != null) {
      return Response.newBuilder().setFailure(failure);
    }
    // A first attempt that arrives after its retry must not fence the producer that sent both.
    if (row != null && row.getOpenId() != 0 && row.getOpenId() == open.getOpenId()) {
      return writeNamedSession(call, id, session, row.toBuilder());
    }
    failure = tickets.checkTicket(call.getRequest().getTicket(), id.getRouteKey());
    if (failure == null) {
      failure = names.checkOpen(open, row);
    }
    if (failure == null && row == null && runtime.store.isDiskReserveLow()) {
      failure = DISK_FULL;
    }
    if (failure != null) {
      return Response.newBuilder().setFailure(failure);
    }
    if (open.getResetSequence() != 0) {
      AuditLog.recordChange(runtime.store, call.getPrincipal(), "reset_producer", open);
    }
    tickets.recordWrite(id.getRouteKey());
    SessionRow.Builder newRow = names.startEpoch(open, row);
    if (row != null && runtime.catalog.hasFeatureLevel(FeatureLevel.V5)) {
      NameLifecycle.recordEarlierOpen(row, newRow);
    }
    newRow.setOpenNumber(openSigner.createOpenNumber(session, newRow.getEpoch()));
    return writeNamedSession(call, id, session, newRow);
  }

  private Response.Builder writeNamedSession(
      Call call, SessionId id, Session session, SessionRow.Builder row) {
    return writeOpenedSession(
        call, id.toBuilder().setNumber(row.getOpenNumber()).build(), session, row);
  }

  private Response.Builder writeOpenedSession(
      Call call, SessionId id, Session session, SessionRow.Builder row) {
    if (row.getOwner().isEmpty()) {
      row.setOwner(call.getPrincipal().getName());
    }
    sessions.writeRow(session, row.setOpenId(call.getRequest().getOpenSession().getOpenId()));
    runtime.metrics.openedSessions.increment();
    return Response.newBuilder()
        .setSessionOpened(
            SessionOpened.newBuilder()
                .setSession(id)
                .setEpoch(row.getEpoch())
                .setOpenedAtMs(row.getLastUsedAtMs())
                .setLastSentAtMs(row.getLastSentAtMs())
                .setLastSendEpoch(NameLifecycle.getLastSendEpoch(row))
                .setNextSequence(row.getLastSequence() + 1));
  }

  private Response.Builder closeSession(Call call, Session session) {
    SessionRow row = session.row;
    CloseSession close = call.getRequest().getCloseSession();
    long sequence = close.getUnstoredSequence();
    if (row == null) {
      return sequence == 0
          ? Response.newBuilder()
          : trimmer.createSessionExpired(
              session, "the producer is gone, and with it its sequences");
    }
    Failure failure = checkOwner(call, row);
    if (failure != null) {
      return Response.newBuilder().setFailure(failure);
    }
    if (!close.getSession().getName().isEmpty()) {
      return closeNamedSession(close, session, row);
    }
    if (sequence == 0) {
      sessions.deleteRow(session);
    } else if (sequence > 0 && sequence <= row.getLastSequence()) {
      return Failures.createResponse(FailureCode.CONFLICT, "sequence " + sequence + " is stored");
    } else {
      // The row stays, so that a repeated request gets the same answer.
      sessions.writeRow(session, row.toBuilder().setEpoch(row.getEpoch() + 1));
    }
    return Response.newBuilder();
  }

  private Response.Builder closeNamedSession(CloseSession close, Session session, SessionRow row) {
    Failure failure = names.checkClose(close, row);
    if (failure != null) {
      return Response.newBuilder().setFailure(failure);
    }
    if (close.getSession().getNumber() == row.getOpenNumber()) {
      // The epoch stays, so that the owner can still delete the name with it.
      sessions.writeRow(session, row.toBuilder().clearOpenNumber());
    }
    return Response.newBuilder();
  }
}
