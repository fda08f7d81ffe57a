package dev.tiller.verifier.load;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.SendReceipt;
import dev.tiller.localcluster.Futures;
import dev.tiller.verifier.load.MessageFactory.IdentifiedMessage;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.verification.Item;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One producer session. The generator's thread calls it and is never blocked; results arrive on the
 * client's callback thread.
 */
final class LoadSession {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

  private final RunContext context;
  private final LoadClient client;
  private final SendTracker tracker;
  private final int source;
  private final CompletableFuture<? extends Producer> opening;

  /** The unresolved sends and resends, plus 1 until {@link #closeWhenResolved}. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Completes when the session is open and has been given every earlier send. */
  private CompletableFuture<?> lastSubmission;

  private int sendCount;
  private volatile boolean stopped;

  LoadSession(
      RunContext context, LoadClient client, SendTracker tracker, int source, boolean named) {
    this.context = context;
    this.client = client;
    this.tracker = tracker;
    this.source = source;
    opening =
        named
            ? client.client().openProducerAsync(context.plan().formatName("producer-" + source))
            : CompletableFuture.completedFuture(client.client().openProducer());
    lastSubmission = opening;
    client.recorder().addEvents(Event.OPENED_SESSION, 1);
  }

  int getSource() {
    return source;
  }

  int getSendCount() {
    return sendCount;
  }

  /** Returns whether the producer refuses all further sends. */
  boolean isStopped() {
    return stopped;
  }

  /** Sends a message. With {@code resend}, the request is repeated once it is reported saved. */
  void sendMessage(IdentifiedMessage message, long scheduledUs, boolean resend) {
    sendCount++;
    referenceCount.incrementAndGet();
    tracker.onStarted(message);
    if (lastSubmission.isDone()) {
      submitSend(message, scheduledUs, resend);
    } else {
      lastSubmission =
          lastSubmission.whenComplete(
              (result, failure) -> submitSend(message, scheduledUs, resend));
    }
  }

  /** Closes the producer once its sends are resolved. No send may follow. */
  void closeWhenResolved() {
    releaseReference();
  }

  private void submitSend(IdentifiedMessage message, long scheduledUs, boolean resend) {
    // The callback must not retain the payload, of which the client has its own copy.
    Item item = message.item();
    int sizeBytes = SendTracker.computeSizeBytes(message);
    Message repeatedMessage = resend ? message.message() : null;
    Futures.addCallback(
        opening.thenCompose(producer -> producer.send(message.message())),
        (receipt, failure) -> {
          if (failure == null) {
            onSaved(receipt, scheduledUs, repeatedMessage, sizeBytes);
          } else {
            onFailed(item, failure, sizeBytes);
          }
        });
  }

  private void onSaved(
      SendReceipt receipt, long scheduledUs, @Nullable Message repeatedMessage, int sizeBytes) {
    long nowUs = context.clock().getElapsedUs();
    client.recorder().recordSavedSend(nowUs);
    client.recorder().recordSendLatency(scheduledUs, nowUs);
    if (repeatedMessage == null) {
      onResolved(sizeBytes);
      return;
    }
    Futures.addCallback(
        client
            .client()
            .getLowLevelClient()
            .send(
                receipt.producerId(),
                receipt.epoch(),
                receipt.sequence(),
                List.of(repeatedMessage)),
        (receipts, failure) -> {
          if (failure != null) {
            context.errors().recordError("resend", failure);
          } else {
            boolean detected = receipts.get(0).duplicate();
            client.recorder().addEvents(detected ? Event.RESEND : Event.UNDETECTED_RESEND, 1);
          }
          onResolved(sizeBytes);
        });
  }

  private void onFailed(Item item, Throwable failure, int sizeBytes) {
    boolean refused = opening.isCompletedExceptionally() || ErrorLog.isRefusal(failure);
    context.errors().recordError("send", failure);
    if (ErrorLog.isSessionExpired(failure)) {
      stopped = true;
    }
    client.recorder().addEvents(refused ? Event.REFUSED_SEND : Event.UNKNOWN_OUTCOME, 1);
    tracker.onFailed(item, refused);
    onResolved(sizeBytes);
  }

  private void onResolved(int sizeBytes) {
    tracker.onResolved(sizeBytes);
    releaseReference();
  }

  private void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      Futures.addCallback(
          opening.thenCompose(producer -> producer.closeAsync(CLOSE_TIMEOUT)),
          (result, failure) -> context.errors().recordError("open", failure));
    }
  }
}
