package dev.tiller.verifier.recording;

import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.Producer;
import dev.tiller.client.SendReceipt;
import dev.tiller.localcluster.Futures;
import dev.tiller.verifier.load.ErrorLog;
import dev.tiller.verifier.load.MessageFactory.IdentifiedMessage;
import dev.tiller.verifier.recording.RecordedEvent.Answer;
import dev.tiller.verifier.recording.RecordedEvent.ResendUndetected;
import dev.tiller.verifier.recording.RecordedEvent.SendCompleted;
import dev.tiller.verifier.recording.RecordedEvent.SendInvoked;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One producer session that records its sends. One thread calls it, and is never blocked. */
final class RecordingSession {
  /** The resend delay of a send that is not repeated. */
  static final int NO_RESEND = -1;

  private final ProcessContext context;
  private final long sessionId;
  private final CompletableFuture<? extends Producer> opening;

  /** Completes when the producer has been given every earlier send. */
  private CompletableFuture<?> lastSubmission;

  private int sendCount;
  private volatile boolean stopped;

  private RecordingSession(ProcessContext context, CompletableFuture<? extends Producer> opening) {
    this.context = context;
    this.sessionId = context.allocateId();
    this.opening = opening;
    this.lastSubmission = opening;
  }

  static RecordingSession openAnonymous(ProcessContext context) {
    return new RecordingSession(
        context, CompletableFuture.completedFuture(context.client().openProducer()));
  }

  /** Opens {@code name}, which fences the session of a killed predecessor process. */
  static RecordingSession openNamed(ProcessContext context, String name) {
    CompletableFuture<NamedProducer> opening = context.client().openProducerAsync(name);
    return new RecordingSession(context, opening);
  }

  int getSendCount() {
    return sendCount;
  }

  /** Returns whether the producer failed to open, or refuses all further sends. */
  boolean isUnusable() {
    return stopped || opening.isCompletedExceptionally();
  }

  /** Sends a message, and repeats the request {@code resendDelayMs} after it is reported saved. */
  void sendMessage(IdentifiedMessage message, int resendDelayMs, Runnable onResolved) {
    sendCount++;
    lastSubmission =
        lastSubmission.handle(
            (result, openFailure) -> {
              submitSend(message, resendDelayMs, onResolved);
              return true;
            });
  }

  /** Closes the producer after its sends. No send may follow. */
  void closeAfterSends() {
    Futures.addCallback(
        lastSubmission
            .thenCompose(result -> opening)
            .thenCompose(producer -> producer.closeAsync(ClientProcessMain.OPERATION_TIMEOUT)),
        (result, failure) -> context.run().errors().recordError("open", failure));
  }

  private void submitSend(IdentifiedMessage message, int resendDelayMs, Runnable onResolved) {
    long messageId = message.item().number();
    context.history().appendEvent(new SendInvoked(sessionId, message.item()));
    Futures.addCallback(
        opening.thenCompose(producer -> producer.send(message.message())),
        (receipt, failure) -> {
          context.history().appendEvent(new SendCompleted(messageId, Answer.fromFailure(failure)));
          context.run().errors().recordError("send", failure);
          if (ErrorLog.isSessionExpired(failure)) {
            stopped = true;
          }
          if (failure == null && resendDelayMs != NO_RESEND) {
            CompletableFuture.delayedExecutor(resendDelayMs, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> repeatSend(receipt, message.message(), messageId));
          }
          onResolved.run();
        });
  }

  private void repeatSend(SendReceipt receipt, Message message, long messageId) {
    Futures.addCallback(
        context
            .client()
            .getLowLevelClient()
            .send(receipt.producerId(), receipt.epoch(), receipt.sequence(), List.of(message)),
        (receipts, failure) -> {
          context.run().errors().recordError("resend", failure);
          if (failure == null && !receipts.get(0).duplicate()) {
            context.history().appendEvent(new ResendUndetected(messageId));
          }
        });
  }
}
