package dev.tiller.queue.producer;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Responses;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.packed.ViewValidation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SendResult;
import dev.tiller.queue.enqueue.DepthReservation;
import dev.tiller.queue.enqueue.KeyPins;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.enqueue.SendAdmission;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.topic.TopicExpander;
import dev.tiller.queue.topic.TopicExpander.Expansion;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores each sequence of a session once. A success, and the report that the session has expired,
 * wait until the messages that the session has forwarded up to then are stored.
 */
public final class SendHandler {
  private static final String UNKNOWN_SESSION_DETAIL =
      "the producer was deleted, closed, expired or never opened; this request stored nothing, but"
          + " an earlier attempt may have";

  private final ShardRuntime runtime;
  private final SessionTable sessions;
  private final SessionTrimmer trimmer;
  private final OpenSigner openSigner;
  private final Outbox outbox;
  private final MessageWriter writer;
  private final SendAdmission admission;
  private final TopicExpander topics;

  SendHandler(
      ShardRuntime runtime,
      SessionTable sessions,
      SessionTrimmer trimmer,
      OpenSigner openSigner,
      Outbox outbox,
      MessageWriter writer,
      SendAdmission admission,
      TopicExpander topics) {
    this.runtime = runtime;
    this.sessions = sessions;
    this.trimmer = trimmer;
    this.openSigner = openSigner;
    this.outbox = outbox;
    this.writer = writer;
    this.admission = admission;
    this.topics = topics;
  }

  /**
   * Handles a {@link SendView}, and runs {@code onSendReleased} once its messages have left memory.
   */
  public void onSend(Call call, boolean throttled, Runnable onSendReleased) {
    SendView send = call.getSend();
    Failure failure = checkRequest(call, send);
    if (failure != null) {
      call.fail(failure);
      onSendReleased.run();
      return;
    }
    RowKey sessionKey = Session.getRowKey(send.session());
    Session readySession = sessions.findReadySession(sessionKey);
    DepthReservation reservation = admission.createReservation(send.messages());
    Expansion expansion = topics.expandMessages(send.messages(), 0);
    List<MessageView> messages = expansion == null ? send.messages() : expansion.getMessages();
    Runnable onReleased =
        expansion == null
            ? onSendReleased
            : () -> {
              expansion.releaseMemory();
              onSendReleased.run();
            };
    if (readySession != null
        && reservation == null
        && runtime.batchGate.isOpen()
        && writer.canStoreNow(messages)) {
      sessions.pinUntilCommit(readySession);
      answerSend(call, readySession, null, expansion, throttled, onReleased);
      return;
    }
    DependentTask operation = new DependentTask(runtime.batchGate);
    KeyPins pins = writer.pinKeys(messages, operation);
    if (reservation != null) {
      reservation.reserveCapacity(operation);
    }
    sessions.runOperation(
        sessionKey,
        operation,
        session -> {
          long lastSequence = getLastSequence(session);
          if (ShardRuntime.failIfRevoked(call)) {
            onReleased.run();
          } else {
            answerSend(call, session, reservation, expansion, throttled, onReleased);
          }
          pins.releaseKeys();
          if (reservation != null && getLastSequence(session) != lastSequence) {
            outbox.runWhenStored(session.rowKey, reservation::releaseCapacity);
          } else if (reservation != null) {
            reservation.releaseCapacity();
          }
        });
  }

  private static long getLastSequence(Session session) {
    return session.row == null ? 0 : session.row.getLastSequence();
  }

  private void answerSend(
      Call call,
      Session session,
      @Nullable DepthReservation reservation,
      @Nullable Expansion expansion,
      boolean throttled,
      Runnable onReleased) {
    Response response = executeSend(call, session, reservation, expansion, throttled);
    runtime.store.afterCommit(onReleased);
    Runnable answer = () -> call.respond(response);
    if (response.hasSend() || session.row == null) {
      outbox.answerWhenCommittedAndStored(session.rowKey, call, answer);
    } else {
      runtime.store.afterCommit(answer);
    }
  }

  private @Nullable Failure checkRequest(Call call, SendView send) {
    Failure failure = runtime.checkRouteKey(send.session().getRouteKey());
    if (failure == null) {
      failure = ViewValidation.checkSend(send);
    }
    for (int index = 0; failure == null && index < send.messages().size(); index++) {
      int queueId = getQueueId(send, index);
      failure = runtime.checkSendAccess(call.getPrincipal(), queueId);
      if (failure != null && failure.getCode() == FailureCode.QUEUE_NOT_FOUND) {
        failure = null;
      }
      if (failure == null) {
        failure = runtime.checkOptions(send.messages().get(index));
      }
    }
    return failure;
  }

  private Response executeSend(
      Call call,
      Session session,
      @Nullable DepthReservation reservation,
      @Nullable Expansion expansion,
      boolean throttled) {
    SendView send = call.getSend();
    SessionRow row = session.row;
    Failure rollbackFailure = openSigner.checkRollback(session, send);
    if (rollbackFailure != null) {
      return Response.newBuilder().setFailure(rollbackFailure).build();
    }
    if (row == null) {
      return trimmer.createSessionExpired(session, UNKNOWN_SESSION_DETAIL).build();
    }
    long storedCount = row.getLastSequence() + 1 - send.firstSequence();
    int duplicateCount = (int) Math.min(send.messages().size(), Math.max(0, storedCount));
    Failure failure = checkSession(call, send, row);
    if (failure == null) {
      failure = checkAdmission(session, send, reservation, expansion, duplicateCount);
    }
    if (failure != null) {
      return Response.newBuilder().setFailure(failure).build();
    }

    if (expansion != null) {
      expansion.storeSend(session.rowKey, duplicateCount);
    } else {
      for (int index = duplicateCount; index < send.messages().size(); index++) {
        writer.storeMessage(send.messages().get(index), null);
      }
      writer.forwardMessages(session.rowKey);
    }
    sessions.writeRow(
        session,
        row.toBuilder()
            .setLastSequence(row.getLastSequence() + send.messages().size() - duplicateCount));
    boolean isBeyondRange = isBeyondRange(send);
    if (duplicateCount == 0 && !throttled && !isBeyondRange) {
      return Responses.SENT;
    }
    runtime.metrics.duplicateMessages.increment(duplicateCount);
    return Response.newBuilder()
        .setSend(
            SendResult.newBuilder()
                .setDuplicateCount(duplicateCount)
                .setThrottled(throttled)
                .setBeyondRange(isBeyondRange))
        .build();
  }

  /** Only a producer with a session on each shard opens one at the start of a range. */
  private boolean isBeyondRange(SendView send) {
    if (send.session().getRouteKey() == runtime.range.start()) {
      for (int index = 0; index < send.messages().size(); index++) {
        if (send.messages().get(index).routeKey() >= runtime.range.end()) {
          return true;
        }
      }
    }
    return false;
  }

  private static @Nullable Failure checkSession(Call call, SendView send, SessionRow row) {
    Failure failure = SessionHandler.checkOwner(call, row);
    if (failure != null) {
      return failure;
    }
    if (send.epoch() != row.getEpoch()) {
      return Failures.create(
          FailureCode.FENCED_EPOCH,
          "epoch is " + send.epoch() + " but the producer's current epoch is " + row.getEpoch());
    }
    long openNumber = send.session().getName().isEmpty() ? 0 : send.session().getNumber();
    if (openNumber != 0 && openNumber != row.getOpenNumber()) {
      return Failures.create(
          FailureCode.FENCED_EPOCH,
          "epoch "
              + send.epoch()
              + " was closed, or belongs to another open of the producer, as after a restore");
    }
    if (row.getFenced()) {
      return Failures.create(
          FailureCode.FENCED_EPOCH,
          "epoch is " + send.epoch() + " but a producer has used epoch " + row.getLostEpoch());
    }
    long nextSequence = row.getLastSequence() + 1;
    return send.firstSequence() > nextSequence
        ? Failures.create(
            FailureCode.SEQUENCE_GAP,
            "first_sequence is " + send.firstSequence() + " but the next is " + nextSequence)
        : null;
  }

  private @Nullable Failure checkAdmission(
      Session session,
      SendView send,
      @Nullable DepthReservation reservation,
      @Nullable Expansion expansion,
      int firstIndex) {
    Failure sizeFailure = expansion == null ? null : expansion.checkSize();
    if (sizeFailure != null && firstIndex < send.messages().size()) {
      return sizeFailure;
    }
    for (int index = firstIndex; index < send.messages().size(); index++) {
      if (runtime.catalog.isDeleted(getQueueId(send, index))) {
        // Skipping the message would consume its sequence, and its resend would be a "duplicate".
        return Failures.create(
            FailureCode.QUEUE_NOT_FOUND,
            "the queue of sequence " + (send.firstSequence() + index) + " does not exist");
      }
      Failure quotaRefusal = admission.getQuotas().checkSend(getQueueId(send, index));
      if (quotaRefusal != null) {
        return quotaRefusal;
      }
      long routeKey = send.messages().get(index).routeKey();
      Failure refusal =
          expansion != null && (expansion.isTopic(index) || expansion.isMemoryFull())
              ? expansion.checkCopies(session.rowKey, index)
              : admission.checkSend(session.rowKey, routeKey, send.messages().size(), reservation);
      if (refusal != null) {
        admission.recordRefusal(routeKey);
        runtime.metrics.overloadedSends.increment();
        return refusal;
      }
    }
    for (int index = firstIndex; index < send.messages().size(); index++) {
      admission.getQuotas().recordSend(getQueueId(send, index));
    }
    return null;
  }

  private static int getQueueId(SendView send, int index) {
    return RouteKeys.getQueueId(send.messages().get(index).routeKey());
  }
}
