package dev.tiller.cli.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.queue.QueueWriteOrder.RoutingChanges;
import dev.tiller.cli.queue.QueueWriteOrder.Write;
import dev.tiller.cli.queue.QueueWriteOrder.Writes;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Applies random files to random chains of dead-letter queues, and checks each state between. */
class QueueWriteOrderTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
  private static final int FILE_COUNT = 50_000;
  private static final long[] TTLS_S = {0, 2, 30, 1000};

  /** The seconds that each failed attempt takes. The last stands for no worker. */
  private static final double[] ATTEMPT_DURATIONS_S = {0, 1, 20, Double.POSITIVE_INFINITY};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void noStateBetweenTwoWritesDeletesAMessageSoonerThanTheOldAndTheNewSettings() {
    int refusalCount = 0;
    for (int count = 0; count < FILE_COUNT; count++) {
      List<String> oldNames = NAMES.subList(0, random.nextInt(3, NAMES.size() + 1));
      Map<String, QueueOptions> oldQueues = new LinkedHashMap<>();
      oldNames.forEach(name -> oldQueues.put(name, drawOptions(name, oldNames)));
      Map<String, QueueOptions> entries = new LinkedHashMap<>();
      for (String name : NAMES) {
        if (!oldQueues.containsKey(name)) {
          entries.put(name, drawOptions(name, NAMES));
        } else if (random.nextInt(4) > 0) {
          entries.put(name, omitSomeSettings(drawOptions(name, NAMES)));
        }
      }
      String oldDestination = oldNames.get(random.nextInt(oldNames.size()));
      String newDestination = NAMES.get(random.nextInt(NAMES.size()));
      RoutingChanges routing =
          oldDestination.equals(newDestination)
              ? new RoutingChanges(Set.of(), Set.of())
              : new RoutingChanges(
                  Set.of(oldDestination),
                  random.nextBoolean()
                      ? Set.of(newDestination)
                      : Set.of(oldDestination, newDestination));

      Writes writes;
      try {
        writes = QueueWriteOrder.orderWrites(entries, oldQueues, routing);
      } catch (IllegalArgumentException refusal) {
        assertThat(entries.size() > 1 || !routing.oldDestinations().isEmpty()).isTrue();
        refusalCount++;
        continue;
      }
      verifyWrites(writes, oldQueues, entries, oldDestination, newDestination);
    }
    assertThat(refusalCount).isLessThan(FILE_COUNT / 10);
  }

  private static void verifyWrites(
      Writes writes,
      Map<String, QueueOptions> oldQueues,
      Map<String, QueueOptions> entries,
      String oldDestination,
      String newDestination) {
    Map<String, QueueOptions> newQueues = new HashMap<>(oldQueues);
    entries.forEach((name, entry) -> applyWrite(newQueues, new Write(name, entry)));
    Map<String, QueueOptions> queues = new HashMap<>(oldQueues);
    for (boolean isRerouted : List.of(false, true)) {
      List<Write> phaseWrites = isRerouted ? writes.afterTopics() : writes.beforeTopics();
      for (int index = -1; index < phaseWrites.size(); index++) {
        if (index >= 0) {
          Write write = phaseWrites.get(index);
          verifyOmittedSettings(write.options(), entries.get(write.queue()));
          String target = applyWrite(queues, write).deadLetterQueue();
          assertThat(target.isEmpty() || queues.containsKey(target)).isTrue();
        }
        for (String name : oldQueues.keySet()) {
          verifyLifetimes(queues, name, oldQueues, name, newQueues, name);
        }
        String destination = isRerouted ? newDestination : oldDestination;
        verifyLifetimes(queues, destination, oldQueues, oldDestination, newQueues, newDestination);
      }
    }
    assertThat(queues).isEqualTo(newQueues);
  }

  /** A repeated run could not restore a setting that the file omits. */
  private static void verifyOmittedSettings(QueueOptions written, QueueOptions entry) {
    assertThat(entry.messageTtl() != null || written.messageTtl() == null).isTrue();
    assertThat(entry.maxAttempts() != null || written.maxAttempts() == null).isTrue();
    assertThat(entry.deadLetterQueue() != null || written.deadLetterQueue() == null).isTrue();
  }

  private static void verifyLifetimes(
      Map<String, QueueOptions> queues,
      String first,
      Map<String, QueueOptions> oldQueues,
      String oldFirst,
      Map<String, QueueOptions> newQueues,
      String newFirst) {
    for (double attemptS : ATTEMPT_DURATIONS_S) {
      double expectedS =
          Math.min(
              computeLifetimeS(oldQueues, oldFirst, attemptS),
              computeLifetimeS(newQueues, newFirst, attemptS));
      if (computeLifetimeS(queues, first, attemptS) < expectedS) {
        throw new AssertionError(
            "attempts of %s s: %s in %s, between %s in %s and %s in %s"
                .formatted(attemptS, first, queues, oldFirst, oldQueues, newFirst, newQueues));
      }
    }
  }

  /** Follows a message of {@code first} until the last queue of its chain deletes it. */
  private static double computeLifetimeS(
      Map<String, QueueOptions> queues, String first, double attemptS) {
    double lifetimeS = 0;
    String name = first;
    for (int count = 0; count < NAMES.size(); count++) {
      QueueOptions queue = queues.get(name);
      double ttlS =
          queue.messageTtl().isZero() ? Double.POSITIVE_INFINITY : queue.messageTtl().toSeconds();
      name = queue.deadLetterQueue();
      if (name.isEmpty()) {
        return lifetimeS + ttlS;
      }
      lifetimeS += queue.maxAttempts() == 0 ? ttlS : Math.min(ttlS, queue.maxAttempts() * attemptS);
    }
    return Double.POSITIVE_INFINITY;
  }

  private static QueueOptions applyWrite(Map<String, QueueOptions> queues, Write write) {
    QueueOptions current = queues.getOrDefault(write.queue(), createOptions(Duration.ZERO, 10, ""));
    QueueOptions options = write.options();
    QueueOptions result =
        createOptions(
            Objects.requireNonNullElse(options.messageTtl(), current.messageTtl()),
            Objects.requireNonNullElse(options.maxAttempts(), current.maxAttempts()),
            Objects.requireNonNullElse(options.deadLetterQueue(), current.deadLetterQueue()));
    queues.put(write.queue(), result);
    return result;
  }

  private QueueOptions drawOptions(String name, List<String> names) {
    String target = names.get(random.nextInt(names.size()));
    return createOptions(
        Duration.ofSeconds(TTLS_S[random.nextInt(TTLS_S.length)]),
        5 * random.nextInt(3),
        target.equals(name) || random.nextInt(4) == 0 ? "" : target);
  }

  private QueueOptions omitSomeSettings(QueueOptions options) {
    return createOptions(
        random.nextInt(4) == 0 ? null : options.messageTtl(),
        random.nextInt(4) == 0 ? null : options.maxAttempts(),
        random.nextInt(4) == 0 ? null : options.deadLetterQueue());
  }

  private static QueueOptions createOptions(Duration ttl, Integer maxAttempts, String target) {
    return new QueueOptions(
        null, maxAttempts, null, null, null, null, target, null, null, null, null, ttl, null);
  }
}
