package dev.tiller.simulator.workload;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks the history of a queue whose keyed messages may be delayed, and which is purged, deleted
 * and created again. Times are the event numbers of {@link History}.
 */
final class RemovalHistory {
  /** The end of an operation that has not succeeded, and so may take effect at any time. */
  private static final long UNCONFIRMED = Long.MAX_VALUE;

  /** One message, from its send to its commit. */
  static final class Send {
    private final int number;
    private final String key;
    private final boolean delayed;
    private final long earliestDeliveryMs;
    private final long startTime;
    private long savedTime = UNCONFIRMED;
    private boolean refused;
    private boolean committed;
    private int possibleCommitCount;

    private Send(int number, String key, int delayMs, long nowMs, long startTime) {
      this.number = number;
      this.key = key;
      this.delayed = delayMs > 0;
      this.earliestDeliveryMs = nowMs + delayMs;
      this.startTime = startTime;
    }

    int getNumber() {
      return number;
    }

    @Override
    public String toString() {
      return (delayed ? "delayed" : "undelayed") + " temporary message " + number + " of " + key;
    }
  }

  /** A purge or a deletion. */
  static final class Removal {
    private final String kind;
    private final long startTime;
    private long endTime = UNCONFIRMED;

    private Removal(String kind, long startTime) {
      this.kind = kind;
      this.startTime = startTime;
    }
  }

  private record Receipt(Send send, long fencingToken, long time) {}

  private final Scheduler scheduler;
  private final History history;
  private final List<Send> sends = new ArrayList<>();
  private final List<Removal> removals = new ArrayList<>();
  private final List<Receipt> receipts = new ArrayList<>();

  RemovalHistory(Scheduler scheduler, History history) {
    this.scheduler = scheduler;
    this.history = history;
  }

  Send recordSendStart(String key, int delayMs) {
    long time = history.recordStep("send temporary message " + sends.size() + " to " + key);
    Send send = new Send(sends.size(), key, delayMs, scheduler.getNowMs(), time);
    sends.add(send);
    return send;
  }

  void recordSendOutcome(Send send, @Nullable TillerException failure) {
    long time = history.recordStep(send + ": " + (failure == null ? "saved" : failure));
    if (failure == null) {
      send.savedTime = time;
    } else {
      send.refused = failure.getCode() != ErrorCode.OUTCOME_UNKNOWN;
    }
  }

  Removal recordRemovalStart(String kind) {
    Removal removal = new Removal(kind, history.recordStep(kind + " starts"));
    removals.add(removal);
    return removal;
  }

  void recordRemovalSuccess(Removal removal) {
    removal.endTime = history.recordStep(removal.kind + " from " + removal.startTime + " ends");
  }

  /** Records a delivery by a receive that started after event {@code receiveTime}. */
  Send recordDelivery(int number, long fencingToken, long receiveTime) {
    Send send = sends.get(number);
    long time = history.recordStep("deliver " + send + " with token " + fencingToken);
    if (scheduler.getNowMs() < send.earliestDeliveryMs
        && !scheduler.getCounts().containsKey("fault.clock-jump")) {
      scheduler.reportViolation("P4: " + send + " was delivered before it was due");
    }
    for (Removal removal : removals) {
      if (send.savedTime < removal.startTime && removal.endTime <= receiveTime) {
        scheduler.reportViolation("P6: " + send + " outlived a completed " + removal.kind);
      }
    }
    Receipt receipt = new Receipt(send, fencingToken, time);
    receipts.stream()
        .filter(earlier -> earlier.time() <= receiveTime && earlier.send().key.equals(send.key))
        .forEach(earlier -> checkSuccession(earlier, receipt));
    receipts.add(receipt);
    return send;
  }

  void recordCommitStart(Send send) {
    send.possibleCommitCount++;
  }

  void recordCommitOutcome(Send send, @Nullable TillerException failure) {
    history.recordStep(send + ": " + (failure == null ? "committed" : failure));
    if (failure == null) {
      if (send.committed) {
        scheduler.reportViolation("P3: " + send + " was committed twice");
      }
      send.committed = true;
    } else if (failure.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
      send.possibleCommitCount--;
    }
  }

  /** Checks, once the queue is empty, that only a removal has prevented a message's commit. */
  void checkDrainedQueue() {
    for (Send send : sends) {
      if (send.refused && receipts.stream().anyMatch(receipt -> receipt.send() == send)) {
        scheduler.reportViolation("P6: " + send + " was refused and delivered");
      }
      if (send.savedTime != UNCONFIRMED
          && send.possibleCommitCount == 0
          && removals.stream().noneMatch(removal -> removal.endTime > send.startTime)) {
        scheduler.reportViolation("P1: " + send + " was saved after the last removal and lost");
      }
    }
  }

  private void checkSuccession(Receipt earlier, Receipt later) {
    if (later.fencingToken() <= earlier.fencingToken()) {
      scheduler.reportViolation(
          "P3: the fencing token of %s went from %d to %d"
              .formatted(later.send().key, earlier.fencingToken(), later.fencingToken()));
    }
    if (!later.send().delayed && later.send().savedTime < earlier.send().startTime) {
      scheduler.reportViolation("P4: " + earlier.send() + " overtook " + later.send());
    }
  }
}
