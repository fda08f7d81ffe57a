package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The system properties {@code raft.firstSeed} and {@code raft.seedCount} select other seeds. */
class RaftSimulationTest {
  private static final int DEFAULT_SEED_COUNT = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupIsSafeUnderFaultsAndConvergesAfterThem(boolean replacesProcess) {
    long firstSeed = Long.getLong("raft.firstSeed", 1);
    long seedCount = Long.getLong("raft.seedCount", DEFAULT_SEED_COUNT);
    Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();

    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .mapToObj(seed -> runSeed(seed, replacesProcess))
        .forEach(
            counts -> counts.forEach((name, count) -> eventCounts.merge(name, count, Long::sum)));

    if (seedCount > DEFAULT_SEED_COUNT) {
      System.out.println(seedCount + " seeds: " + eventCounts);
    }
    if (seedCount >= DEFAULT_SEED_COUNT) {
      assertThat(eventCounts)
          .containsKeys(
              "WAL read",
              "aborted snapshot",
              "change during a replacement",
              "deletion",
              "empty disk",
              "power loss",
              "promotion",
              "removal",
              "rolled-back disk",
              "snapshot",
              "transfer",
              "truncation",
              "unverified leader");
    }
  }

  @Test
  void seedReproducesItsRun() {
    assertThat(runSeed(7, false)).isEqualTo(runSeed(7, false));
  }

  private static Map<String, Long> runSeed(long seed, boolean replacesProcess) {
    try {
      return new RaftSimulation(seed, replacesProcess).run();
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("seed " + seed + " failed: " + failure.getMessage(), failure);
    }
  }
}
