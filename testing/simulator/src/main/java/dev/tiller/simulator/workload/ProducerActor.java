package dev.tiller.simulator.workload;

import dev.tiller.client.Producer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.transport.EventLoop;
import dev.tiller.verifier.recording.RecordedEvent;
import dev.tiller.verifier.verification.Item;
import java.time.Duration;
import java.util.List;

/** Sends bursts through changing producers. Processes share the names, so they fence each other. */
final class ProducerActor {
  private static final int MAX_BURST_GAP_MS = 600;
  private static final int MAX_RESEND_DELAY_MS = 4000;

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final History history;
  private final TillerClient client;
  private final EventLoop loop;

  ProducerActor(Traffic traffic, TillerClient client, EventLoop loop) {
    this.traffic = traffic;
    this.scheduler = traffic.getScheduler();
    this.history = traffic.getHistory();
    this.client = client;
    this.loop = loop;
  }

  void openProducer() {
    if (scheduler.drawChance(0.6)) {
      sendBurst(client.openProducer(), history.allocateId());
    } else {
      traffic.observeOutcome(
          client.openProducerAsync("producer" + scheduler.drawValue(1, 2, 3)),
          producer -> sendBurst(producer, history.allocateId()),
          failure -> continueLater(this::openProducer));
    }
  }

  private void sendBurst(Producer producer, long sessionNumber) {
    for (int count = scheduler.drawValue(1, 1, 2, 6); count > 0; count--) {
      sendMessage(producer, sessionNumber);
    }
    if (scheduler.drawChance(0.85)) {
      continueLater(() -> sendBurst(producer, sessionNumber));
      return;
    }
    // A producer that is not closed leaves a session for the broker to trim.
    if (scheduler.drawChance(0.5)) {
      traffic.countOutcome(
          "close-producer", producer.closeAsync(Duration.ofMillis(scheduler.drawValue(0, 5000))));
    }
    continueLater(this::openProducer);
  }

  private void sendMessage(Producer producer, long sessionNumber) {
    if (traffic.isStopped()) {
      return;
    }
    Item item = traffic.drawItem(0);
    // Negative, since the check also uses key addresses as sources.
    history.recordEvent(new RecordedEvent.SendInvoked(-sessionNumber, item));
    traffic.observeOutcome(
        producer.send(traffic.createMessage(item)),
        receipt -> {
          traffic.recordSendOutcome(item, null);
          if (scheduler.drawChance(0.2)) {
            loop.schedule(
                scheduler.getRandom().nextInt(MAX_RESEND_DELAY_MS),
                () -> resendMessage(item, receipt));
          }
        },
        failure -> traffic.recordSendOutcome(item, failure));
  }

  private void resendMessage(Item item, SendReceipt receipt) {
    traffic.observeOutcome(
        client
            .getLowLevelClient()
            .send(
                receipt.producerId(),
                receipt.epoch(),
                receipt.sequence(),
                List.of(traffic.createMessage(item))),
        receipts -> {
          scheduler.addCount("client.resend.OK", 1);
          if (!receipts.get(0).duplicate()) {
            history.recordEvent(new RecordedEvent.ResendUndetected(item.number()));
          }
        },
        failure -> scheduler.addCount("client.resend." + failure.getCode(), 1));
  }

  private void continueLater(Runnable step) {
    if (!traffic.isStopped()) {
      loop.schedule(scheduler.getRandom().nextInt(MAX_BURST_GAP_MS), step);
    }
  }
}
