package dev.tiller.audit;

import static java.util.stream.Collectors.groupingBy;

import dev.tiller.audit.History.Commit;
import dev.tiller.audit.History.Event;
import dev.tiller.audit.History.Lease;
import dev.tiller.audit.History.Outage;
import dev.tiller.audit.History.Output;
import dev.tiller.audit.History.Probe;
import dev.tiller.audit.History.Release;
import dev.tiller.audit.History.Send;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks a complete history, on one thread. {@link OrderChecker} covers order and visibility. */
final class Checker {
  private final History history;
  private final Report report = new Report();
  private final Effects effects;
  private final List<Lease> leases;
  private final Map<String, List<Lease>> leasesByBody;
  private final Map<String, String> sentKeysByBody = new HashMap<>();

  private Checker(History history) {
    this.history = history;
    effects = new Effects(history, report);
    leases =
        history.getEvents(Lease.class).stream()
            .sorted(Comparator.comparingLong(Lease::token))
            .toList();
    leasesByBody = leases.stream().collect(groupingBy(Lease::body));
  }

  static Report checkHistory(History history) {
    Checker checker = new Checker(history);
    history.getEvents(Send.class).forEach(checker::checkSend);
    checker.effects.commitsByLease.forEach(checker::checkCommit);
    checker.leases.forEach(checker::checkDelivery);
    checker.leases.stream()
        .filter(lease -> !Requests.isUnkeyed(lease.key()))
        .collect(groupingBy(Lease::key))
        .values()
        .forEach(checker::checkTokens);
    checker.checkMessageIds();
    history.getEvents(Outage.class).forEach(checker::checkOutage);
    checker.checkReplies();
    new OrderChecker(history, checker.effects, checker.report).checkOrder();
    return checker.report;
  }

  private void checkSend(Send send) {
    sentKeysByBody.put(send.body(), send.key());
    List<Lease> applied = effects.getAppliedLeases(send.body());
    report.addObservation(Promise.P2_STORED_ONCE, applied.size() <= 1, send, applied);
    if (History.isRefusal(send.outcome())) {
      report.addObservation(Promise.P6_REFUSED_SEND, !leasesByBody.containsKey(send.body()), send);
    } else if (History.isSuccess(send.outcome()) || leasesByBody.containsKey(send.body())) {
      report.addObservation(Promise.P1_NOT_LOST, !applied.isEmpty(), send);
    }
  }

  private void checkCommit(String leaseId, List<Commit> attempts) {
    boolean applied = effects.isApplied(leaseId);
    List<String> outcomes = attempts.stream().map(Commit::outcome).toList();
    if (outcomes.stream().anyMatch(History::isSuccess)) {
      report.addObservation(Promise.P3_COMMIT_APPLIED, applied, attempts);
    }
    if (outcomes.contains(History.EXPIRED) || outcomes.stream().allMatch(History::isRefusal)) {
      report.addObservation(Promise.P6_REFUSED_COMMIT, !applied, attempts);
    }
    for (Output output : attempts.get(0).outputs()) {
      sentKeysByBody.put(output.body(), output.key());
      if (applied) {
        List<Lease> copies = effects.getAppliedLeases(output.body());
        report.addObservation(
            Promise.P3_OUTPUTS_ONCE, copies.size() == 1, output, copies, attempts);
      } else {
        report.addObservation(
            Promise.P3_NO_UNCOMMITTED_OUTPUT,
            !leasesByBody.containsKey(output.body()),
            output,
            attempts);
      }
    }
  }

  private void checkDelivery(Lease lease) {
    String originalKey = lease.key().replace(Requests.DEAD + "/", Requests.FAILING + "/");
    report.addObservation(
        Promise.DELIVERED_CONTENT, originalKey.equals(sentKeysByBody.get(lease.body())), lease);
    if (!lease.inRun()) {
      int version = effects.getVersion(lease.key(), lease.state());
      List<Lease> chain = effects.getChain(lease.key());
      boolean valid =
          version >= 0
              && (Requests.isMovable(lease.key())
                  || Requests.isUnkeyed(lease.key())
                  || (version < chain.size() && chain.get(version).body().equals(lease.body())));
      report.addObservation(Promise.DELIVERED_STATE, valid, lease);
    }
    if (lease.key().startsWith(Requests.FAILING)) {
      report.addObservation(Promise.DEAD_LETTER, lease.attempt() <= Requests.MAX_ATTEMPTS, lease);
    } else if (lease.key().startsWith(Requests.PARKING)) {
      report.addObservation(Promise.PARKING, lease.attempt() <= Requests.MAX_ATTEMPTS, lease);
    } else if (lease.key().startsWith(Requests.DEAD)) {
      report.addObservation(
          Promise.DEAD_LETTER, effects.getAppliedLeases(lease.body()).size() == 1, lease);
    }
    if (effects.commitsByLease.containsKey(lease.id())) {
      leasesByBody.getOrDefault(lease.body(), List.of()).stream()
          .filter(other -> other.key().equals(lease.key()) && other.token() > lease.token())
          .findFirst()
          .ifPresent(
              newer ->
                  report.addObservation(
                      Promise.P3_STALE_LEASE, !effects.isApplied(lease.id()), lease, newer));
    }
  }

  /** Requires one key's token order to be strict and to agree with real time and the commits. */
  private void checkTokens(List<Lease> sortedLeases) {
    long previousToken = Long.MIN_VALUE;
    Lease latestRequested = sortedLeases.get(0);
    int maxVersion = -1;
    for (Lease lease : sortedLeases) {
      int version =
          lease.inRun() && !effects.isApplied(lease.id())
              ? maxVersion
              : effects.getVersion(lease.key(), lease.state());
      boolean increasing =
          lease.token() > previousToken
              && lease.endNs() >= latestRequested.startNs()
              && version >= maxVersion;
      report.addObservation(
          Promise.FENCING_TOKEN, increasing, lease, previousToken, latestRequested);
      previousToken = lease.token();
      maxVersion = Math.max(maxVersion, version);
      if (lease.startNs() > latestRequested.startNs()) {
        latestRequested = lease;
      }
    }
  }

  private void checkMessageIds() {
    Map<String, Lease> firstById = new HashMap<>();
    Map<String, Lease> firstByBody = new HashMap<>();
    for (Lease lease : leases) {
      Lease sameId = firstById.computeIfAbsent(lease.messageId(), unused -> lease);
      Lease sameBody = firstByBody.computeIfAbsent(lease.body(), unused -> lease);
      boolean sameKey =
          Requests.toSourceKey(sameId.key()).equals(Requests.toSourceKey(lease.key()));
      boolean unique = sameId.body().equals(lease.body()) && sameKey;
      boolean stable = sameBody.messageId().equals(lease.messageId());
      report.addObservation(Promise.MESSAGE_ID, unique && stable, lease, sameId, sameBody);
    }
  }

  private void checkOutage(Outage outage) {
    for (Send send : history.getEvents(Send.class)) {
      checkMinorityReply(outage, send.startNs(), send.endNs(), send.outcome(), send);
    }
    for (String leaseId : effects.commitsByLease.keySet()) {
      Commit commit = effects.getFirstCommit(leaseId);
      checkMinorityReply(outage, commit.startNs(), commit.endNs(), commit.outcome(), commit);
    }
  }

  private void checkMinorityReply(
      Outage outage, long startNs, long endNs, String outcome, Event request) {
    if (startNs > outage.startNs() && startNs < outage.endNs()) {
      report.addObservation(
          Promise.P5_MINORITY_REFUSES,
          endNs > outage.endNs() || !History.isSuccess(outcome),
          request,
          outage);
    }
  }

  private void checkReplies() {
    for (Release release : history.getEvents(Release.class)) {
      report.addObservation(
          Promise.P3_STALE_LEASE,
          !effects.isApplied(release.leaseId()),
          release,
          effects.commitsByLease.getOrDefault(release.leaseId(), List.of()));
    }
    for (Probe probe : history.getEvents(Probe.class)) {
      report.addObservation(probe.promise(), probe.expected().equals(probe.actual()), probe);
    }
  }
}
