package dev.tiller.cli.queue;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The chains of dead-letter queues under one set of settings, and how long they keep messages. */
final class DeadLetterChains {
  /**
   * The settings of a queue that decide where a message goes when it leaves.
   *
   * @param ttl zero is unlimited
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

  /**
   * The time until a chain deletes a message: {@code minMs} if it fails at once in every queue, and
   * {@code maxMs} if nobody receives it.
   */
  record Lifetime(double minMs, double maxMs) {
    static final Lifetime UNLIMITED =
        new Lifetime(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    /** Returns whether this holds for every message, whenever it fails. */
    boolean isAtLeast(Lifetime other) {
      return minMs >= other.maxMs;
    }
  }

  private final Map<String, Expiry> queues;
  private final Map<String, Lifetime> lifetimes = new HashMap<>();

  /** A queue that {@code queues} lacks keeps its messages. */
  DeadLetterChains(Map<String, Expiry> queues) {
    this.queues = queues;
    for (String name : sortTargetsFirst(cycle -> {})) {
      Expiry queue = getExpiry(name);
      double ttlMs = queue.ttl().isZero() ? Double.POSITIVE_INFINITY : queue.ttl().toMillis();
      Lifetime target = getLifetime(queue.deadLetterQueue());
      lifetimes.put(
          name,
          queue.deadLetterQueue().isEmpty()
              ? new Lifetime(ttlMs, ttlMs)
              : new Lifetime(target.minMs(), ttlMs + target.maxMs()));
    }
  }

  Expiry getExpiry(String name) {
    return queues.getOrDefault(name, Expiry.NONE);
  }

  String getTarget(String name) {
    return getExpiry(name).deadLetterQueue();
  }

  Lifetime getLifetime(String name) {
    return lifetimes.getOrDefault(name, Lifetime.UNLIMITED);
  }

  /** Returns {@code firstQueues} and the rest of their chains. */
  Set<String> findReachableQueues(Collection<String> firstQueues) {
    Set<String> reachableQueues = new HashSet<>();
    for (String first : firstQueues) {
      String name = first;
      while (!name.isEmpty() && reachableQueues.add(name)) {
        name = getTarget(name);
      }
    }
    return reachableQueues;
  }

  /**
   * Returns the queues, each after its dead-letter queue.
   *
   * @param cycleSorter gets each cycle with targets last, and may change that order, which is then
   *     reversed
   */
  List<String> sortTargetsFirst(Consumer<List<String>> cycleSorter) {
    List<String> order = new ArrayList<>();
    Set<String> visitedQueues = new HashSet<>();
    for (String first : queues.keySet()) {
      List<String> chain = new ArrayList<>();
      String name = first;
      while (queues.containsKey(name) && visitedQueues.add(name)) {
        chain.add(name);
        name = getTarget(name);
      }
      if (chain.contains(name)) {
        cycleSorter.accept(chain.subList(chain.indexOf(name), chain.size()));
      }
      order.addAll(Lists.reverse(chain));
    }
    return order;
  }
}
