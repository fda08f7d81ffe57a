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
  private static final int LONG_LEASE_MS = 6000;
  private static final double LONG_LEASE_PROBABILITY = 0.3;

  /** Each leader of a shard rounds its clock to a millisecond. */
  private static final int CLOCK_TOLERANCE_MS = 5;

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
    // A long lease outlasts a failover, and the requests that a fault has delayed.
    long leaseMs =
        scheduler.drawChance(LONG_LEASE_PROBABILITY) ? LONG_LEASE_MS : LEASE_DURATION.toMillis();
    long minDeadlineMs = scheduler.getNowMs() + leaseMs;
    ReceiveOptions options =
        ReceiveOptions.DEFAULT
            .withMaxMessages(scheduler.drawValue(1, 5))
            .withWaitTime(Duration.ofMillis(scheduler.drawValue(0, 400)))
            .withLeaseDuration(Duration.ofMillis(leaseMs));
    traffic.observeOutcome(
        client.receive(scheduler.drawElement(Traffic.QUEUE_NAMES), options),
        deliveries -> deliveries.forEach(delivery -> handleDelivery(delivery, minDeadlineMs)),
        failure -> {});
    loop.schedule(scheduler.getRandom().nextInt(MAX_STEP_GAP_MS), this::runStep);
  }

  private void handleDelivery(Delivery delivery, long minDeadlineMs) {
    Delivered event = history.recordDelivery(delivery, delivery.state());
    if (scheduler.drawChance(0.7)) {
      int remainingMs = (int) Math.max(0, minDeadlineMs - scheduler.getNowMs());
      loop.schedule(
          scheduler.drawValue(0, remainingMs * 3 / 4, 300, 600),
          () -> commitDelivery(delivery, event, minDeadlineMs, false));
      return;
    }
    loop.schedule(
        scheduler.drawValue(0, 300, 600),
        () ->
            traffic.observeOutcome(
                client.renew(delivery.lease(), LEASE_DURATION),
                remaining -> commitDelivery(delivery, event, minDeadlineMs, false),
                failure -> {
                  boolean expired = failure.getCode() == ErrorCode.LEASE_EXPIRED;
                  if (expired) {
                    checkExpiry(event, minDeadlineMs);
                  }
                  commitDelivery(delivery, event, minDeadlineMs, expired);
                }));
  }

  /** Checks that a lease lasted its duration from the start of its receive. */
  private void checkExpiry(Delivered event, long minDeadlineMs) {
    long remainingMs = minDeadlineMs - scheduler.getNowMs();
    if (remainingMs > CLOCK_TOLERANCE_MS
        && !scheduler.getCounts().containsKey("fault.clock-jump")) {
      scheduler.reportViolation(
          "P6: a lease with %d ms left was refused as expired: %s".formatted(remainingMs, event));
    }
  }

  private void commitDelivery(
      Delivery delivery, Delivered event, long minDeadlineMs, boolean knownExpired) {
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
            checkExpiry(event, minDeadlineMs);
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
