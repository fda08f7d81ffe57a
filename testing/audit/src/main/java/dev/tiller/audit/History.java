package dev.tiller.audit;

import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * What clients sent and received. It is thread-safe. Times come from one monotonic clock. A message
 * has a unique name that stands for its body, a key is "queue/key", and a state is the ID of the
 * lease that wrote it.
 */
final class History {
  static final String OK = "OK";
  static final String DUPLICATE = "DUPLICATE";
  static final String UNKNOWN = "OUTCOME_UNKNOWN";
  static final String EXPIRED = "LEASE_EXPIRED";
  static final String NO_STATE = "";

  /** One observation. */
  interface Event {}

  /** A send's outcome, from its reply or from reopening its producer. */
  record Send(
      String body,
      String key,
      String producer,
      long index,
      long delayMs,
      long startNs,
      long endNs,
      String outcome)
      implements Event {}

  /**
   * A delivery. If {@code inRun}, its state can come from a predecessor that is not yet committed.
   */
  record Lease(
      String id,
      String body,
      String key,
      String messageId,
      long token,
      int attempt,
      String state,
      boolean inRun,
      long startNs,
      long endNs)
      implements Event {}

  record Output(String body, String key) {}

  /** Recorded for diagnosis only. */
  record WorkerError(String description) implements Event {}

  record Commit(String leaseId, List<Output> outputs, long startNs, long endNs, String outcome)
      implements Event {}

  /** A reply that implies that the lease ended without a commit. */
  record Release(String leaseId, String cause) implements Event {}

  record Read(String key, String state, long startNs, long endNs) implements Event {}

  /** A key's state after the queues have drained. */
  record FinalState(String key, String state) implements Event {}

  /** An interval throughout which a majority of the brokers was stopped or dead. */
  record Outage(long startNs, long endNs) implements Event {}

  /** A reply whose correct value was known when the request was made. */
  record Probe(Promise promise, String subject, String expected, String actual) implements Event {}

  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  void add(Event event) {
    events.add(event);
  }

  /** Records a probe, unless {@code actual} is a transient error. */
  void addProbe(Promise promise, String subject, Object expected, Object actual) {
    if (!isTransient(actual.toString())) {
      add(new Probe(promise, subject, expected.toString(), actual.toString()));
    }
  }

  <T extends Event> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  static boolean isSuccess(String outcome) {
    return outcome.equals(OK) || outcome.equals(DUPLICATE);
  }

  static boolean isRefusal(String outcome) {
    return !isSuccess(outcome) && !outcome.equals(UNKNOWN);
  }

  static boolean isTransient(String outcome) {
    return Set.of(UNKNOWN, "UNAVAILABLE", "OVERLOADED").contains(outcome);
  }
}
