package dev.tiller.cli.queue;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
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

/**
 * Orders the writes of a file's queues so that no state between two of them deletes a message that
 * both the old and the new settings keep. A command can stop in any such state.
 *
 * <p>A queue's <i>lifetime</i> is the time until its chain of dead-letter queues deletes a message.
 * None falls below the lower of its old and its new value:
 *
 * <ol>
 *   <li>An entry is one write, so a TTL never applies without the entry's dead-letter queue.
 *   <li>The queues whose lifetime does not fall come first, each after its new dead-letter queue.
 *   <li>The others follow, the new ones first, and each before its old dead-letter queue.
 * </ol>
 */
final class QueueWriteOrder {
  /**
   * @param shortensLifetime the queue exists and its lifetime falls, so the write follows all
   *     others.
   */
  record Write(String queue, QueueOptions options, boolean shortensLifetime) {}

  /**
   * The settings of a queue that decide when a message leaves it.
   *
   * @param deadLetterQueue empty for none
   */
  record Expiry(Duration ttl, String deadLetterQueue) {
    static final Expiry NONE = new Expiry(Duration.ZERO, "");

    Expiry withOptions(QueueOptions options) {
      return new Expiry(
          requireNonNullElse(options.messageTtl(), ttl),
          requireNonNullElse(options.deadLetterQueue(), deadLetterQueue));
    }
  }

  /** Exceeds any TTL. Without one, a message reaches a dead-letter queue only if it fails. */
  private static final double FAILURE_DELAY_MS = 1e15;

  private QueueWriteOrder() {}

  /**
   * Returns the writes of the file's {@code entries}.
   *
   * @param oldQueues those that exist, of the entries and of their old and new chains
   */
  static List<Write> orderWrites(Map<String, QueueOptions> entries, Map<String, Expiry> oldQueues) {
    Map<String, Expiry> newQueues = new LinkedHashMap<>();
    entries.forEach(
        (name, options) ->
            newQueues.put(name, oldQueues.getOrDefault(name, Expiry.NONE).withOptions(options)));
    oldQueues.forEach(newQueues::putIfAbsent);
    List<String> names = List.copyOf(newQueues.keySet());

    Map<String, Double> oldLifetimesMs = computeLifetimesMs(oldQueues);
    Map<String, Double> newLifetimesMs = computeLifetimesMs(newQueues);
    List<String> oldOrder = sortTargetsFirst(Lists.reverse(names), oldQueues, newLifetimesMs);
    List<String> newOrder = sortTargetsFirst(names, newQueues, oldLifetimesMs);
    List<String> shortenedQueues =
        Lists.reverse(oldOrder).stream()
            .filter(
                name -> getLifetimeMs(newLifetimesMs, name) < getLifetimeMs(oldLifetimesMs, name))
            .toList();
    List<String> order = new ArrayList<>(newOrder);
    Set<String> shortenedNames = new HashSet<>(shortenedQueues);
    order.removeAll(shortenedNames);
    order.addAll(shortenedQueues);
    order.retainAll(entries.keySet());

    List<Write> writes = new ArrayList<>();
    Set<String> createdQueues = new HashSet<>(oldQueues.keySet());
    for (String name : order) {
      String target = requireNonNull(newQueues.get(name)).deadLetterQueue();
      if (entries.containsKey(target) && createdQueues.add(target)) {
        // The chain is a cycle. With default settings, this queue deletes nothing.
        writes.add(new Write(target, QueueOptions.DEFAULT, false));
      }
      writes.add(
          new Write(
              name,
              requireNonNull(entries.get(name)),
              oldQueues.containsKey(name) && shortenedNames.contains(name)));
      createdQueues.add(name);
    }
    writes.sort(Comparator.comparing(Write::shortensLifetime));
    return writes;
  }

  /**
   * Returns those {@code names} that are in {@code queues}, each after its dead-letter queue. A
   * cycle ends with the queue that has the highest of {@code otherLifetimesMs}, since the others
   * expire into it while only some are written.
   */
  private static List<String> sortTargetsFirst(
      List<String> names, Map<String, Expiry> queues, Map<String, Double> otherLifetimesMs) {
    List<String> order = new ArrayList<>();
    Set<String> visitedQueues = new HashSet<>();
    for (String first : names) {
      List<String> chain = new ArrayList<>();
      String name = first;
      while (queues.containsKey(name) && visitedQueues.add(name)) {
        chain.add(name);
        name = requireNonNull(queues.get(name)).deadLetterQueue();
      }
      if (chain.contains(name)) {
        List<String> cycle = chain.subList(chain.indexOf(name), chain.size());
        String highest =
            Collections.max(
                cycle, Comparator.comparingDouble(queue -> getLifetimeMs(otherLifetimesMs, queue)));
        Collections.rotate(cycle, -cycle.indexOf(highest));
      }
      order.addAll(Lists.reverse(chain));
    }
    return order;
  }

  private static Map<String, Double> computeLifetimesMs(Map<String, Expiry> queues) {
    Map<String, Double> lifetimesMs = new HashMap<>();
    for (String name : sortTargetsFirst(List.copyOf(queues.keySet()), queues, Map.of())) {
      Expiry queue = requireNonNull(queues.get(name));
      boolean hasTtl = !queue.ttl().isZero();
      double delayMs = hasTtl ? queue.ttl().toMillis() : FAILURE_DELAY_MS;
      if (!queue.deadLetterQueue().isEmpty()) {
        lifetimesMs.put(name, delayMs + getLifetimeMs(lifetimesMs, queue.deadLetterQueue()));
      } else if (hasTtl) {
        lifetimesMs.put(name, delayMs);
      }
    }
    return lifetimesMs;
  }

  private static double getLifetimeMs(Map<String, Double> lifetimesMs, String name) {
    return lifetimesMs.getOrDefault(name, Double.POSITIVE_INFINITY);
  }
}
