package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The system properties {@code raft.firstSeed} and {@code raft.seedCount} select other seeds. */
class RaftSimulationTest {
  private static final int DEFAULT_SEED_COUNT = 1000;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void groupIsSafeUnderFaultsAndConvergesAfterThem(boolean replacesProcess, boolean demotesVoters) {
    long firstSeed = Long.getLong("raft.firstSeed", 1);
    long seedCount = Long.getLong("raft.seedCount", DEFAULT_SEED_COUNT);
    Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();

    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .mapToObj(seed -> runSeed(seed, replacesProcess, demotesVoters))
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
      assertThat(eventCounts.containsKey("damage during a demotion")).isEqualTo(demotesVoters);
      assertThat(eventCounts.containsKey("replaced demoted voter")).isEqualTo(demotesVoters);
      assertThat(eventCounts.containsKey("change during a demotion")).isEqualTo(demotesVoters);
    }
  }

  @Test
  void seedReproducesItsRun() {
    assertThat(runSeed(7, false, true)).isEqualTo(runSeed(7, false, true));
  }

  private static Map<String, Long> runSeed(
      long seed, boolean replacesProcess, boolean demotesVoters) {
    try {
      return new RaftSimulation(seed, replacesProcess, demotesVoters).run();
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("seed " + seed + " failed: " + failure.getMessage(), failure);
    }
  }
}
