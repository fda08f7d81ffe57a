package dev.tiller.audit;

import static java.util.stream.Collectors.groupingBy;

import dev.tiller.audit.History.Commit;
import dev.tiller.audit.History.FinalState;
import dev.tiller.audit.History.Lease;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The commits that took effect, derived without trusting any commit reply. A final state names the
 * last committed lease of its key, whose delivered state names the previous one, and so on. An
 * unkeyed message has no state: its commit took effect if its only output did.
 */
final class Effects {
  final Map<String, List<Lease>> chainsByKey = new HashMap<>();
  final Map<String, List<Commit>> commitsByLease;
  private final Map<String, Integer> versionsByLease = new HashMap<>();
  private final Map<String, List<Lease>> appliedByBody;

  Effects(History history, Report report) {
    commitsByLease = history.getEvents(Commit.class).stream().collect(groupingBy(Commit::leaseId));
    Map<String, Lease> unvisited = new HashMap<>();
    history.getEvents(Lease.class).forEach(lease -> unvisited.put(lease.id(), lease));
    for (FinalState last : history.getEvents(FinalState.class)) {
      List<Lease> chain = new ArrayList<>();
      String state = last.state();
      while (!state.equals(History.NO_STATE)) {
        Lease lease = unvisited.remove(state);
        if (lease == null
            || !lease.key().equals(last.key())
            || !commitsByLease.containsKey(state)) {
          report.addObservation(
              Promise.DELIVERED_STATE, false, "no commit of the key wrote", state, last);
          break;
        }
        chain.add(lease);
        state = lease.state();
      }
      Collections.reverse(chain);
      for (int index = 0; index < chain.size(); index++) {
        versionsByLease.put(chain.get(index).id(), index + 1);
      }
      chainsByKey.put(last.key(), chain);
    }
    appliedByBody =
        new HashMap<>(
            chainsByKey.values().stream().flatMap(List::stream).collect(groupingBy(Lease::body)));
    List<Lease> unkeyed = unvisited.values().stream().filter(this::isAppliedUnkeyedLease).toList();
    unkeyed.forEach(lease -> versionsByLease.put(lease.id(), 1));
    appliedByBody.putAll(unkeyed.stream().collect(groupingBy(Lease::body)));
  }

  private boolean isAppliedUnkeyedLease(Lease lease) {
    return Requests.isUnkeyed(lease.key())
        && commitsByLease.containsKey(lease.id())
        && appliedByBody.containsKey(getFirstCommit(lease.id()).outputs().get(0).body());
  }

  boolean isApplied(String leaseId) {
    return versionsByLease.containsKey(leaseId);
  }

  List<Lease> getChain(String key) {
    return chainsByKey.getOrDefault(key, List.of());
  }

  /** Returns the number of commits up to {@code state}, or -1 if {@code key} never had it. */
  int getVersion(String key, String state) {
    if (state.equals(History.NO_STATE)) {
      return 0;
    }
    Integer version = versionsByLease.get(state);
    List<Lease> chain = getChain(key);
    return version != null && version <= chain.size() && chain.get(version - 1).id().equals(state)
        ? version
        : -1;
  }

  List<Lease> getAppliedLeases(String body) {
    return appliedByBody.getOrDefault(body, List.of());
  }

  Commit getFirstCommit(String leaseId) {
    return Objects.requireNonNull(commitsByLease.get(leaseId)).get(0);
  }
}
