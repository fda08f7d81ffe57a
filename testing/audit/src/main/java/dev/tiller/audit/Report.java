package dev.tiller.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts observations and collects violations by promise. It is not thread-safe. */
final class Report {
  private static final int MAX_PRINTED_VIOLATIONS = 5;

  private final Map<Promise, Integer> observationCounts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);

  void addObservation(Promise promise, boolean satisfied, Object... evidence) {
    observationCounts.merge(promise, 1, Integer::sum);
    if (!satisfied) {
      violations
          .computeIfAbsent(promise, unused -> new ArrayList<>())
          .add(Arrays.toString(evidence));
    }
  }

  Set<Promise> getViolatedPromises() {
    return violations.keySet();
  }

  void printTable() {
    for (Promise promise : Promise.values()) {
      List<String> evidence = violations.getOrDefault(promise, List.of());
      int count = observationCounts.getOrDefault(promise, 0);
      System.out.printf(
          "%-26s %8d observations %6d violations%s%n",
          promise, count, evidence.size(), count == 0 ? " (not exercised)" : "");
      evidence.stream()
          .limit(MAX_PRINTED_VIOLATIONS)
          .forEach(line -> System.out.println("    " + line));
    }
  }
}
