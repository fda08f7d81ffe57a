package dev.tiller.audit;

import static java.util.stream.Collectors.groupingBy;

import dev.tiller.audit.History.Commit;
import dev.tiller.audit.History.Lease;
import dev.tiller.audit.History.Output;
import dev.tiller.audit.History.Read;
import dev.tiller.audit.History.Send;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Checks send order, "together", delays and state reads, on one thread. */
final class OrderChecker {
  /** Allows for the granularity of the brokers' clocks in due times and lease deadlines. */
  static final long CLOCK_TOLERANCE_MS = 20;

  /**
   * A message's position in its sender's order, and the earliest time at which it can be stored.
   */
  private record Origin(
      String body, String sender, long index, long earliestNs, String leaseId, boolean delayed) {}

  private final History history;
  private final Effects effects;
  private final Report report;
  private final Map<String, Origin> originsByBody = new HashMap<>();

  /** By kind of evidence: when a send (by body) or a commit (by lease ID) was first visible. */
  private final Map<Promise, Map<String, Long>> visibleTimesNs = new EnumMap<>(Promise.class);

  OrderChecker(History history, Effects effects, Report report) {
    this.history = history;
    this.effects = effects;
    this.report = report;
  }

  void checkOrder() {
    indexOrigins();
    indexVisibility();
    effects.chainsByKey.forEach(
        (key, chain) -> {
          if (!Requests.isMovable(key)) {
            checkChain(chain);
          }
        });
    history.getEvents(Read.class).stream().collect(groupingBy(Read::key)).forEach(this::checkReads);
    for (Lease lease : history.getEvents(Lease.class)) {
      Origin origin = originsByBody.get(lease.body());
      if (origin != null && origin.delayed()) {
        report.addObservation(Promise.DELAY, lease.endNs() >= origin.earliestNs(), origin, lease);
      }
    }
  }

  private void indexOrigins() {
    for (Send send : history.getEvents(Send.class)) {
      long earliestNs =
          send.startNs()
              + TimeUnit.MILLISECONDS.toNanos(Math.max(0, send.delayMs() - CLOCK_TOLERANCE_MS));
      originsByBody.putIfAbsent(
          send.body(),
          new Origin(
              send.body(), send.producer(), send.index(), earliestNs, "", send.delayMs() > 0));
    }
    effects.chainsByKey.forEach(
        (key, chain) -> {
          long index = 0;
          for (Lease lease : chain) {
            Commit commit = effects.getFirstCommit(lease.id());
            for (Output output : commit.outputs()) {
              originsByBody.put(
                  output.body(),
                  new Origin(output.body(), key, index++, commit.startNs(), lease.id(), false));
            }
          }
        });
  }

  private void indexVisibility() {
    for (Send send : history.getEvents(Send.class)) {
      if (History.isSuccess(send.outcome())) {
        markVisible(Promise.P4_REAL_TIME_ORDER, send.body(), send.endNs());
      }
    }
    for (Commit commit : history.getEvents(Commit.class)) {
      if (History.isSuccess(commit.outcome())) {
        markVisible(Promise.P4_REAL_TIME_ORDER, commit.leaseId(), commit.endNs());
      }
    }
    for (Read read : history.getEvents(Read.class)) {
      markVisible(Promise.TOGETHER_STATE_READ, read.state(), read.endNs());
    }
    for (Lease lease : history.getEvents(Lease.class)) {
      if (!lease.inRun()) {
        markVisible(Promise.TOGETHER_NEXT_DELIVERY, lease.state(), lease.endNs());
      }
      Origin origin = originsByBody.get(lease.body());
      if (origin != null) {
        markVisible(Promise.TOGETHER_OUTPUT, origin.leaseId(), lease.endNs());
      }
    }
  }

  private void markVisible(Promise evidence, String id, long timeNs) {
    visibleTimesNs
        .computeIfAbsent(evidence, unused -> new HashMap<>())
        .merge(id, timeNs, Math::min);
  }

  private void checkChain(List<Lease> chain) {
    Map<String, Origin> previousBySender = new HashMap<>();
    Origin latestPredecessor = null;
    for (Lease lease : chain) {
      Origin origin = originsByBody.get(lease.body());
      if (origin == null) {
        continue; // Checker reports deliveries that have no origin.
      }
      if (!origin.delayed()) {
        Origin previous = previousBySender.put(origin.sender(), origin);
        if (previous != null) {
          report.addObservation(
              origin.leaseId().isEmpty() ? Promise.P4_PRODUCER_ORDER : Promise.P4_OUTPUT_ORDER,
              previous.index() < origin.index(),
              lease.key(),
              previous,
              origin);
        }
        if (latestPredecessor != null) {
          checkPredecessor(lease.key(), latestPredecessor, origin);
        }
      }
      if (latestPredecessor == null || origin.earliestNs() > latestPredecessor.earliestNs()) {
        latestPredecessor = origin;
      }
    }
  }

  private void checkPredecessor(String key, Origin predecessor, Origin origin) {
    visibleTimesNs.forEach(
        (promise, timesNs) -> {
          Long visibleNs =
              timesNs.get(origin.leaseId().isEmpty() ? origin.body() : origin.leaseId());
          if (visibleNs != null) {
            report.addObservation(
                promise,
                predecessor.earliestNs() <= visibleNs,
                key,
                predecessor,
                "took effect before",
                origin,
                "visible at",
                visibleNs);
          }
        });
  }

  private void checkReads(String key, List<Read> reads) {
    List<Lease> chain = effects.getChain(key);
    long[] obsoleteTimesNs = new long[chain.size() + 1];
    obsoleteTimesNs[chain.size()] = Long.MAX_VALUE;
    for (int version = chain.size() - 1; version >= 0; version--) {
      long timeNs = obsoleteTimesNs[version + 1];
      for (Map<String, Long> timesNs : visibleTimesNs.values()) {
        timeNs = Math.min(timeNs, timesNs.getOrDefault(chain.get(version).id(), Long.MAX_VALUE));
      }
      obsoleteTimesNs[version] = timeNs;
    }
    for (Read read : reads) {
      int version = effects.getVersion(key, read.state());
      boolean current =
          version >= 0
              && read.startNs() <= obsoleteTimesNs[version]
              && (version == 0 || effects.getFirstCommit(read.state()).startNs() <= read.endNs());
      report.addObservation(Promise.LINEARIZABLE_READ, current, read, "version", version);
    }
  }
}
