package dev.tiller.cli.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.queue.QueueWriteOrder.Expiry;
import dev.tiller.cli.queue.QueueWriteOrder.Write;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Applies random files to random chains of dead-letter queues, and checks each state between. */
class QueueWriteOrderTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void noStateBetweenTwoWritesExpiresAMessageThatTheOldAndTheNewSettingsKeep() {
    for (int count = 0; count < 20_000; count++) {
      List<String> oldNames = NAMES.subList(0, random.nextInt(3, NAMES.size() + 1));
      Map<String, Expiry> oldQueues = new LinkedHashMap<>();
      oldNames.forEach(name -> oldQueues.put(name, drawExpiry(name, oldNames)));
      Map<String, Expiry> newQueues = new HashMap<>(oldQueues);
      Map<String, QueueOptions> entries = new LinkedHashMap<>();
      for (String name : NAMES) {
        if (!oldQueues.containsKey(name) || random.nextInt(4) > 0) {
          Expiry expiry = drawExpiry(name, NAMES);
          newQueues.put(name, expiry);
          entries.put(
              name,
              QueueOptions.DEFAULT
                  .withMessageTtl(expiry.ttl())
                  .withDeadLetterQueue(expiry.deadLetterQueue()));
        }
      }

      verifyWrites(QueueWriteOrder.orderWrites(entries, oldQueues), oldQueues, newQueues);
    }
  }

  private static void verifyWrites(
      List<Write> writes, Map<String, Expiry> oldQueues, Map<String, Expiry> newQueues) {
    Map<String, Expiry> queues = new HashMap<>(oldQueues);
    for (Write write : writes) {
      Expiry expiry = queues.getOrDefault(write.queue(), Expiry.NONE).withOptions(write.options());
      assertThat(expiry.deadLetterQueue())
          .matches(name -> name.isEmpty() || queues.containsKey(name));
      queues.put(write.queue(), expiry);
      assertThat(oldQueues.keySet())
          .as("from %s to %s, after the write of %s", oldQueues, newQueues, write.queue())
          .filteredOn(name -> !isDeleting(oldQueues, name) && !isDeleting(newQueues, name))
          .noneMatch(name -> isDeleting(queues, name));
    }
    assertThat(queues).isEqualTo(newQueues);
  }

  private Expiry drawExpiry(String name, List<String> names) {
    String target = names.get(random.nextInt(names.size()));
    return new Expiry(
        Duration.ofSeconds(random.nextInt(3)),
        target.equals(name) || random.nextInt(4) == 0 ? "" : target);
  }

  /**
   * Returns whether TTLs alone take a message of {@code first} out of the last queue of a chain.
   */
  private static boolean isDeleting(Map<String, Expiry> queues, String first) {
    String name = first;
    for (int count = 0; count < NAMES.size() && !queues.get(name).ttl().isZero(); count++) {
      name = queues.get(name).deadLetterQueue();
      if (name.isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
