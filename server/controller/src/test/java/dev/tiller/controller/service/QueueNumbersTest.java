package dev.tiller.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.wire.ClusterRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class QueueNumbersTest {
  private static final int QUEUE_COUNT = 10_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  @ExpectedToFail(
      value = "Two leaders that start from one copy can skip a similar count of numbers",
      withExceptions = AssertionFailedError.class)
  void restoredLeaderNeverRepeatsANumberOfALostLeader() {
    ClusterRecord copy = ClusterRecord.newBuilder().setLastQueueNumber(1).build();
    int collisionCount = 0;

    for (int restoreIndex = 0; restoreIndex < 500; restoreIndex++) {
      Set<Integer> lostNumbers = allocateNumbers(copy);
      if (allocateNumbers(copy).stream().anyMatch(lostNumbers::contains)) {
        collisionCount++;
      }
    }

    assertThat(collisionCount).as("restores that repeat a queue number").isEqualTo(0);
  }

  /** Returns the numbers that a new leader allocates if it starts from {@code copy}. */
  private Set<Integer> allocateNumbers(ClusterRecord copy) {
    QueueNumbers allocator = new QueueNumbers(false, random);
    Set<Integer> numbers = new HashSet<>();
    ClusterRecord cluster = copy;
    for (int index = 0; index < QUEUE_COUNT; index++) {
      cluster = allocator.allocateNumber(cluster).build();
      numbers.add(cluster.getLastQueueNumber());
    }
    return numbers;
  }
}
