package dev.tiller.simulator.workload;

import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.transport.EventLoop;
import dev.tiller.verifier.recording.RecordedEvent.Delivered;
import dev.tiller.verifier.verification.Item;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Receives, renews and commits by single requests, repeats commits, and reads state. */
final class LowLevelActor {
  private static final int MAX_STEP_GAP_MS = 800;
  private static final int MAX_REPEAT_DELAY_MS = 3000;
  private static final Duration LEASE_DURATION = Duration.ofMillis(300);

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final History history;
  private final LowLevelClient client;
  private final EventLoop loop;

  LowLevelActor(Traffic traffic, LowLevelClient client, EventLoop loop) {
    this.traffic = traffic;
    this.scheduler = traffic.getScheduler();
    this.history = traffic.getHistory();
    this.client = client;
    this.loop = loop;
  }

  /** Reads a key's state ID, and checks that it is no older than any state seen before the call. */
  static CompletableFuture<Long> readState(Traffic traffic, LowLevelClient client, long address) {
    History history = traffic.getHistory();
    int minVersion = history.getObservedVersion(address);
    String queue = History.formatQueueName(Item.decodeQueue(address));
    String key = Objects.requireNonNull(History.formatKey(address));
    return client
        .readState(queue, key)
        .thenApply(
            state -> {
              long stateId = History.decodeState(state.orElse(null));
              if (history.getStateVersion(stateId) < minVersion) {
                traffic
                    .getScheduler()
                    .reportViolation(
                        "P6: a read of key %s of %s returned the stale state %d"
                            .formatted(key, queue, stateId));
              }
              history.recordObservedState(address, stateId);
              return stateId;
            });
  }

  void runStep() {
    if (traffic.isStopped()) {
      return;
    }
    traffic.countOutcome("read-state", readState(traffic, client, traffic.drawKeyedAddress()));
    ReceiveOptions options =
        ReceiveOptions.DEFAULT
            .withMaxMessages(scheduler.drawValue(1, 5))
            .withWaitTime(Duration.ofMillis(scheduler.drawValue(0, 400)))
            .withLeaseDuration(LEASE_DURATION);
    traffic.observeOutcome(
        client.receive(scheduler.drawElement(Traffic.QUEUE_NAMES), options),
        deliveries -> deliveries.forEach(this::handleDelivery),
        failure -> {});
    loop.schedule(scheduler.getRandom().nextInt(MAX_STEP_GAP_MS), this::runStep);
  }

  private void handleDelivery(Delivery delivery) {
    Delivered event = history.recordDelivery(delivery, delivery.state());
    if (scheduler.drawChance(0.7)) {
      loop.schedule(
          scheduler.drawValue(0, 0, 300, 600), () -> commitDelivery(delivery, event, false));
      return;
    }
    loop.schedule(
        scheduler.drawValue(0, 300, 600),
        () ->
            traffic.observeOutcome(
                client.renew(delivery.lease(), LEASE_DURATION),
                remaining -> commitDelivery(delivery, event, false),
                failure ->
                    commitDelivery(delivery, event, failure.getCode() == ErrorCode.LEASE_EXPIRED)));
  }

  private void commitDelivery(Delivery delivery, Delivered event, boolean knownExpired) {
    StateChange state =
        delivery.key() == null
            ? StateChange.KEEP
            : StateChange.set(History.encodeState(event.deliveryId()));
    List<Message> outputs = traffic.recordCommit(event);
    Supplier<CompletableFuture<CommitReceipt>> commit =
        () -> client.commit(delivery.lease(), state, outputs);
    traffic.observeOutcome(
        commit.get(),
        receipt -> {
          if (knownExpired) {
            scheduler.reportViolation("P3: an expired lease committed " + event);
          }
          traffic.recordCommitOutcome(event, null);
          repeatCommitLater(commit, event, true);
        },
        failure -> {
          traffic.recordCommitOutcome(event, failure);
          if (failure.getCode() == ErrorCode.LEASE_EXPIRED) {
            repeatCommitLater(commit, event, false);
          }
        });
  }

  private void repeatCommitLater(
      Supplier<CompletableFuture<CommitReceipt>> commit, Delivered event, boolean committed) {
    String violation = "P6: a retry contradicted the answer to the commit of " + event;
    loop.schedule(
        scheduler.getRandom().nextInt(MAX_REPEAT_DELAY_MS),
        () ->
            traffic.observeOutcome(
                commit.get(),
                receipt -> {
                  scheduler.addCount("client.repeat-commit.OK", 1);
                  if (!committed || !receipt.duplicate()) {
                    scheduler.reportViolation(violation);
                  }
                },
                failure -> {
                  scheduler.addCount("client.repeat-commit." + failure.getCode(), 1);
                  if (committed && failure.getCode() == ErrorCode.LEASE_EXPIRED) {
                    scheduler.reportViolation(violation);
                  }
                }));
  }
}
