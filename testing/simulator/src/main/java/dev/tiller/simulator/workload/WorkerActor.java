package dev.tiller.simulator.workload;

import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.Transaction;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.transport.EventLoop;
import dev.tiller.verifier.recording.RecordedEvent.Delivered;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Workers whose handler sometimes fails, vanishes or outlasts its lease. */
final class WorkerActor {
  private static final int MAX_SLOW_HANDLER_MS = 1500;

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final EventLoop loop;

  WorkerActor(Traffic traffic, EventLoop loop) {
    this.traffic = traffic;
    this.scheduler = traffic.getScheduler();
    this.loop = loop;
  }

  /** Starts a worker of all queues and, sometimes, enough of one queue to have standbys. */
  void startWorkers(TillerClient client) {
    startWorker(client, Traffic.QUEUE_NAMES);
    List<String> queueNames = List.of(scheduler.drawElement(Traffic.QUEUE_NAMES));
    for (int count = scheduler.drawValue(0, 3); count > 0; count--) {
      startWorker(client, queueNames);
    }
  }

  private void startWorker(TillerClient client, List<String> queueNames) {
    client
        .newWorker(queueNames)
        .concurrency(scheduler.drawValue(1, 3, 32))
        .leaseDuration(Duration.ofMillis(scheduler.drawValue(500, 1000, 2000)))
        .autoRenew(scheduler.drawChance(0.5))
        .maxRunLength(scheduler.drawValue(1, 4, 256))
        .maxPendingCommits(scheduler.drawValue(1, 4096))
        .onError(this::onError)
        .startAsync(this::handleMessage);
  }

  private void onError(Throwable error) {
    if (!(error instanceof TillerException)) {
      scheduler.reportFailure(error);
    }
  }

  private CompletionStage<?> handleMessage(ReceivedMessage message, Transaction transaction) {
    Delivered delivery = traffic.getHistory().recordDelivery(message, transaction.getState());
    Runnable finish = () -> finishTransaction(message, delivery, transaction);
    int durationMs =
        traffic.drawMisbehavior(0.04)
            ? scheduler.getRandom().nextInt(MAX_SLOW_HANDLER_MS)
            : scheduler.drawValue(0, 0, 3);
    return CompletableFuture.runAsync(
        finish, durationMs == 0 ? Runnable::run : task -> loop.schedule(durationMs, task));
  }

  private void finishTransaction(
      ReceivedMessage message, Delivered delivery, Transaction transaction) {
    if (traffic.drawMisbehavior(0.06)) {
      transaction.nack(Duration.ofMillis(scheduler.drawValue(0, 200)));
    } else if (traffic.drawMisbehavior(0.01)) {
      transaction.abandon();
    } else {
      if (message.key() != null) {
        transaction.setState(History.encodeState(delivery.deliveryId()));
      }
      traffic.recordCommit(delivery).forEach(transaction::send);
      transaction.onCommit((committed, failure) -> traffic.recordCommitOutcome(delivery, failure));
    }
  }
}
