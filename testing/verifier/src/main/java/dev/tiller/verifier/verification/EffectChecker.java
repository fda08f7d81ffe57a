package dev.tiller.verifier.verification;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Derives the {@link Verdict} from the merged summary of a complete run. */
public final class EffectChecker {
  private final List<String> violations = new ArrayList<>();

  /** How often each item that did not cancel was written, minus how often it was read. */
  private final Map<Item, Long> residue;

  private long lost;
  private long duplicated;
  private long stateMismatches;

  private EffectChecker(Map<Item, Long> residue) {
    this.residue = residue;
  }

  public static Verdict checkEffects(EffectSummary summary) {
    ItemSketch remainder = ItemSketch.fromBytes(summary.sketch.toBytes());
    EffectChecker checker = new EffectChecker(remainder.extractItems());
    if (!remainder.isEmpty()) {
      if (summary.uncertainCount > 0) {
        // The undecoded items may be the other halves of the decoded ones' operations.
        checker.residue.clear();
      }
      checker.reportUndecodedItems(summary);
    }
    checker.applyObservedOperations(new ArrayList<>(summary.uncertainOperations));
    checker.residue.forEach(checker::reportItem);
    for (Item message : summary.reorderedExamples) {
      checker.addViolation(message, "was committed after a later message of its source");
    }
    return new Verdict(
        checker.lost,
        checker.duplicated,
        summary.reorderedCount,
        checker.stateMismatches,
        List.copyOf(checker.violations));
  }

  private void reportUndecodedItems(EffectSummary summary) {
    long unreadCount = summary.unreadMessageCount;
    for (Map.Entry<Item, Long> entry : residue.entrySet()) {
      unreadCount -= entry.getKey().representsState() ? 0 : entry.getValue();
    }
    long minUnreadCount = unreadCount;
    long maxUnreadCount = unreadCount;
    for (Operation operation : summary.uncertainOperations) {
      long addedCount = countMessages(operation.writes()) - countMessages(operation.reads());
      minUnreadCount += Math.min(0, addedCount);
      maxUnreadCount += Math.max(0, addedCount);
    }
    lost = Math.max(0, minUnreadCount);
    duplicated = Math.max(0, -maxUnreadCount);
    violations.add(
        "too many messages or states differ to list them all, so the counts are lower bounds; "
            + summary.uncertainCount
            + " operations had an unknown outcome");
  }

  private static long countMessages(List<Item> items) {
    return items.stream().filter(item -> !item.representsState()).count();
  }

  /** An uncertain operation of which any part was observed must have taken effect as a whole. */
  private void applyObservedOperations(List<Operation> operations) {
    int previousCount;
    do {
      previousCount = operations.size();
      for (Iterator<Operation> iterator = operations.iterator(); iterator.hasNext(); ) {
        Operation operation = iterator.next();
        if (isObserved(operation)) {
          operation.reads().forEach(item -> residue.merge(item, -1L, Long::sum));
          operation.writes().forEach(item -> residue.merge(item, 1L, Long::sum));
          iterator.remove();
        }
      }
    } while (operations.size() < previousCount);
    residue.values().removeIf(count -> count == 0);
  }

  private boolean isObserved(Operation operation) {
    return operation.reads().stream().anyMatch(item -> residue.getOrDefault(item, 0L) > 0)
        || operation.writes().stream().anyMatch(item -> residue.getOrDefault(item, 0L) < 0);
  }

  private void reportItem(Item item, long count) {
    if (item.representsState()) {
      stateMismatches += Math.abs(count);
      addViolation(
          item,
          count > 0
              ? "was written, but read neither by a commit nor at the end"
              : "was read more often than it was written");
    } else if (count > 0) {
      lost += count;
      addViolation(item, "was saved but never committed");
    } else {
      duplicated -= count;
      addViolation(item, "was committed more often than it was saved");
    }
  }

  private void addViolation(Item item, String problem) {
    if (violations.size() < EffectSummary.MAX_EXAMPLE_COUNT) {
      violations.add(item.formatDescription() + " " + problem);
    }
  }
}
