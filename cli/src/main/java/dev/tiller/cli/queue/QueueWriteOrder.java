package dev.tiller.cli.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.tiller.cli.queue.DeadLetterChains.Expiry;
import dev.tiller.cli.queue.DeadLetterChains.Lifetime;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Plans the writes of a file's queues so that no state between two writes deletes a message sooner
 * than both the old and the new settings. A command can stop in any such state.
 *
 * <ol>
 *   <li>Each queue gets <i>interim</i> settings, after its dead-letter queue. They keep a message
 *       as long as the old and the new settings do.
 *   <li>The topics change.
 *   <li>Each queue gets the file's settings, before its interim dead-letter queue.
 * </ol>
 *
 * <p>An interim value is the old or the new one, so most entries need only one of the two writes,
 * and a repeated run finds every setting that the file omits unchanged.
 */
final class QueueWriteOrder {
  record Write(String queue, QueueOptions options) {}

  record Writes(List<Write> beforeTopics, List<Write> afterTopics) {}

  /** The queues to which the file's topics stop routing some messages, and start routing some. */
  record RoutingChanges(Set<String> oldDestinations, Set<String> newDestinations) {}

  /** A setting whose higher values keep a message in its queue for longer. */
  private record Limit<T extends Comparable<T>>(
      Function<QueueOptions, T> getter,
      BiFunction<QueueOptions, T, QueueOptions> setter,
      T unlimitedValue) {
    boolean isChanged(QueueOptions current, QueueOptions entry) {
      T value = getter.apply(entry);
      return value != null && !value.equals(getter.apply(current));
    }

    /** Returns {@code entry} with the current value, if it lowers that. */
    QueueOptions keepHigherValue(QueueOptions current, QueueOptions entry) {
      Comparator<T> order =
          Comparator.<T, Boolean>comparing(unlimitedValue::equals)
              .thenComparing(Comparator.naturalOrder());
      T value = getter.apply(current);
      return isChanged(current, entry) && order.compare(value, getter.apply(entry)) > 0
          ? setter.apply(entry, value)
          : entry;
    }
  }

  private static final Duration MAX_DURATION = Duration.ofMillis(Long.MAX_VALUE);
  private static final List<Limit<?>> LIMITS =
      List.of(
          new Limit<>(QueueOptions::messageTtl, QueueOptions::withMessageTtl, Duration.ZERO),
          new Limit<>(QueueOptions::maxAttempts, QueueOptions::withMaxAttempts, 0),
          new Limit<>(QueueOptions::leaseDuration, QueueOptions::withLeaseDuration, MAX_DURATION),
          new Limit<>(QueueOptions::maxHoldTime, QueueOptions::withMaxHoldTime, MAX_DURATION),
          new Limit<>(QueueOptions::retryBackoff, QueueOptions::withRetryBackoff, MAX_DURATION),
          new Limit<>(
              QueueOptions::maxRetryBackoff, QueueOptions::withMaxRetryBackoff, MAX_DURATION));

  private final Map<String, QueueOptions> entries;
  private final Map<String, QueueOptions> oldQueues;
  private final DeadLetterChains oldChains;
  private final DeadLetterChains newChains;
  private final Set<String> changedQueues = new HashSet<>();

  /** The queues that another change can deprive of messages, which need the old lifetime. */
  private final Set<String> oldDestinations;

  /** The queues that another change can give messages, which need the new lifetime. */
  private final Set<String> newDestinations;

  private QueueWriteOrder(
      Map<String, QueueOptions> entries,
      Map<String, QueueOptions> oldQueues,
      RoutingChanges routing) {
    this.entries = entries;
    this.oldQueues = oldQueues;
    oldChains = buildChains(Map.of());
    newChains = buildChains(entries);
    entries.keySet().stream().filter(this::isChanged).forEach(changedQueues::add);
    oldDestinations = findDestinations(oldChains, routing.oldDestinations());
    newDestinations = findDestinations(newChains, routing.newDestinations());
  }

  /**
   * Returns the writes of the file's {@code entries}.
   *
   * @param oldQueues the settings of those that exist, of the entries, the destinations of {@code
   *     routing} and their old and new chains
   * @throws IllegalArgumentException if no order is known to be safe
   */
  static Writes orderWrites(
      Map<String, QueueOptions> entries,
      Map<String, QueueOptions> oldQueues,
      RoutingChanges routing) {
    return new QueueWriteOrder(entries, oldQueues, routing).planWrites();
  }

  private Writes planWrites() {
    Map<String, QueueOptions> interimEntries = new HashMap<>();
    entries.forEach(
        (name, entry) -> {
          if (!isDeferred(name)) {
            interimEntries.put(name, chooseInterimOptions(name, entry));
          }
        });
    DeadLetterChains interimChains = buildChains(interimEntries);

    Writes writes = new Writes(new ArrayList<>(), new ArrayList<>());
    Set<String> createdQueues = new HashSet<>(oldQueues.keySet());
    for (String name : sortTargetsFirst(interimChains, oldChains)) {
      QueueOptions options = interimEntries.get(name);
      if (options != null) {
        String target = interimChains.getTarget(name);
        if (entries.containsKey(target) && createdQueues.add(target)) {
          // The chain is a cycle. With default settings, this queue deletes nothing.
          writes.beforeTopics().add(new Write(target, QueueOptions.DEFAULT));
        }
        writes.beforeTopics().add(new Write(name, options));
        createdQueues.add(name);
      }
    }
    for (String name : Lists.reverse(sortTargetsFirst(interimChains, newChains))) {
      QueueOptions entry = entries.get(name);
      if (entry != null && !entry.equals(interimEntries.get(name))) {
        writes.afterTopics().add(new Write(name, entry));
      }
    }
    return writes;
  }

  /** Returns whether the old settings of {@code name} serve as its interim settings. */
  private boolean isDeferred(String name) {
    Lifetime oldLifetime = oldChains.getLifetime(name);
    Lifetime newLifetime = newChains.getLifetime(name);
    // A dead-letter queue also keeps the messages that have a TTL of their own.
    boolean losesTarget =
        newChains.getTarget(name).isEmpty() && !oldChains.getTarget(name).isEmpty();
    return oldQueues.containsKey(name)
        && changedQueues.contains(name)
        && oldLifetime.isAtLeast(newLifetime)
        && (losesTarget || !newLifetime.isAtLeast(oldLifetime));
  }

  private QueueOptions chooseInterimOptions(String name, QueueOptions entry) {
    QueueOptions current = oldQueues.get(name);
    if (current == null || newChains.getLifetime(name).isAtLeast(oldChains.getLifetime(name))) {
      return entry;
    }
    QueueOptions options = entry;
    for (Limit<?> limit : LIMITS) {
      options = limit.keepHigherValue(current, options);
    }
    boolean hasTtl = !oldChains.getExpiry(name).withOptions(options).ttl().isZero();
    String oldTarget = oldChains.getTarget(name);
    if (oldTarget.equals(newChains.getTarget(name))
        || isTargetSafe(name, hasTtl, newChains, oldChains)) {
      return options;
    }
    if (isTargetSafe(name, hasTtl, oldChains, newChains)) {
      return options.withDeadLetterQueue(oldTarget);
    }
    if (!oldDestinations.contains(name)) {
      return options;
    }
    if (!newDestinations.contains(name)) {
      return options.withDeadLetterQueue(oldTarget);
    }
    throw createRefusal(name);
  }

  /** Returns whether the target of {@code name} in {@code chains} can stand for the other one. */
  private static boolean isTargetSafe(
      String name, boolean hasTtl, DeadLetterChains chains, DeadLetterChains otherChains) {
    String target = chains.getTarget(name);
    String otherTarget = otherChains.getTarget(name);
    return target.isEmpty()
        ? !hasTtl
        : !otherTarget.isEmpty()
            && chains.getLifetime(target).isAtLeast(otherChains.getLifetime(otherTarget));
  }

  /**
   * While only some queues of a cycle have their interim targets, messages end in one that has the
   * target of {@code otherChains}. So the one that keeps them longest there closes the cycle. Those
   * that keep their target follow, since a closed cycle deletes nothing.
   */
  private static List<String> sortTargetsFirst(
      DeadLetterChains interimChains, DeadLetterChains otherChains) {
    return interimChains.sortTargetsFirst(
        cycle -> {
          List<String> retargetedQueues =
              cycle.stream()
                  .filter(
                      name -> !interimChains.getTarget(name).equals(otherChains.getTarget(name)))
                  .sorted(
                      Comparator.comparingDouble(name -> -otherChains.getLifetime(name).minMs()))
                  .toList();
          if (retargetedQueues.isEmpty()) {
            return;
          }
          String last = retargetedQueues.get(0);
          for (String name : retargetedQueues.subList(1, retargetedQueues.size())) {
            if (!otherChains.getLifetime(last).isAtLeast(otherChains.getLifetime(name))) {
              throw createRefusal(name);
            }
          }
          Collections.rotate(cycle, -cycle.indexOf(last));
          cycle.sort(Comparator.comparing(Set.copyOf(retargetedQueues)::contains));
        });
  }

  private static IllegalArgumentException createRefusal(String name) {
    return new IllegalArgumentException(
        ("the file changes the dead_letter_queue of queue \"%s\" and also which messages reach that"
                + " queue, and a state between these changes could expire messages that the old and"
                + " the new settings keep; apply them one at a time")
            .formatted(name));
  }

  private boolean isChanged(String name) {
    QueueOptions current = oldQueues.get(name);
    QueueOptions entry = requireNonNull(entries.get(name));
    return current == null
        || !oldChains.getTarget(name).equals(newChains.getTarget(name))
        || LIMITS.stream().anyMatch(limit -> limit.isChanged(current, entry));
  }

  private Set<String> findDestinations(DeadLetterChains chains, Set<String> topicDestinations) {
    List<String> firstQueues = new ArrayList<>(topicDestinations);
    changedQueues.forEach(name -> firstQueues.add(chains.getTarget(name)));
    return chains.findReachableQueues(firstQueues);
  }

  /** Returns the chains after {@code writes}, in the file's order. */
  private DeadLetterChains buildChains(Map<String, QueueOptions> writes) {
    Map<String, Expiry> queues = new LinkedHashMap<>();
    entries.keySet().forEach(name -> queues.put(name, Expiry.NONE));
    oldQueues.forEach((name, options) -> queues.put(name, Expiry.NONE.withOptions(options)));
    writes.forEach(
        (name, options) -> queues.put(name, requireNonNull(queues.get(name)).withOptions(options)));
    return new DeadLetterChains(queues);
  }
}
