package dev.tiller.recovery;

import static dev.tiller.recovery.RecordedPipelines.QUEUES;
import static dev.tiller.recovery.RecordedPipelines.TEMPORARY;
import static dev.tiller.recovery.RecordedPipelines.UNLINKED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueQuery;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.StoredState;
import dev.tiller.recovery.RecoveryReport.AffectedQueue;
import dev.tiller.recovery.RecoveryReport.Loss;
import dev.tiller.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a forced recovery's list with what the clients were told, and drains every queue. */
class RecoveryScenarioTest {
  private static final long FIRST_SEED = Long.getLong("recovery.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("recovery.seedCount", 12);

  /** By queue and key: the fencing tokens of the commits that the recovered cluster has. */
  private final Map<String, Map<String, List<String>>> storedTokens = new HashMap<>();

  private RecoverySimulation simulation;
  private RecoveryReport report;
  private TillerClient client;

  static LongStream listSeeds() {
    return LongStream.iterate(FIRST_SEED, seed -> seed + 1)
        .filter(seed -> new RecoverySimulation(seed).hasSuitableCluster())
        .limit(SEED_COUNT);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void queueLosesAndRepeatsOnlyWhatTheListSays(long seed) throws IOException {
    simulation = new RecoverySimulation(seed);
    report = simulation.recoverCluster(simulation.runUntilDisksAreLost(), seed % 2 == 0);
    assertThat(report.rollbackEvidence()).as("seed %d", seed).isNull();

    List<String> queues = drainQueues();

    queues.forEach(queue -> storedTokens.put(queue, readTokens(queue)));
    for (String queue : queues) {
      simulation.pipelines.listKeys(queue).forEach(key -> checkKey(seed, queue, key));
    }
    // If a survivor is older than a merge, the deleted watermarks leave every repeat possible.
    boolean mayHaveMerged = !queues.contains(TEMPORARY);
    assertThat(report.queues())
        .filteredOn(queue -> queue.name().equals(UNLINKED) && queue.loss() == Loss.NONE)
        .as("seed %d", seed)
        .allMatch(
            queue ->
                mayHaveMerged && queue.mayRepeat() && !queue.upstream() && !queue.downstream());
  }

  private void checkKey(long seed, String queue, String key) {
    AffectedQueue entry =
        report.queues().stream()
            .filter(listed -> listed.name().equals(queue))
            .findAny()
            .orElse(new AffectedQueue(queue, Loss.NONE, false, false, false));
    List<String> tokens = getTokens(queue, key);
    String description = "seed %d, key %s of %s".formatted(seed, key, entry);
    if (entry.loss() == Loss.NONE) {
      assertThat(tokens)
          .as(description)
          .containsAll(simulation.pipelines.getConfirmedTokens(queue, key));
    }
    if (entry.loss().compareTo(Loss.COMMITS) <= 0 && simulation.pipelines.isConfirmed(queue, key)) {
      assertThat(tokens).as(description).isNotEmpty();
    }
    if (entry.loss() == Loss.NONE && !entry.mayRepeat()) {
      int inputCount = countInputs(queue, key);
      // A queue that was deleted, or whose sends are not repeated, no longer shows its inputs.
      assertThat(tokens.size())
          .as(description)
          .isBetween(key.startsWith(TEMPORARY) ? 0 : inputCount, inputCount);
    }
  }

  /** Returns the number of commits with an output for the key, or 1 if it was sent. */
  private int countInputs(String queue, String key) {
    return Math.max(
        1,
        RecordedPipelines.listSources(queue).stream()
            .mapToInt(source -> getTokens(source, key).size())
            .sum());
  }

  private List<String> getTokens(String queue, String key) {
    return storedTokens.getOrDefault(queue, Map.of()).getOrDefault(key, List.of());
  }

  /** Repeats all sends and handles all messages. Returns the queues that exist. */
  private List<String> drainQueues() {
    SimulatedCluster cluster = simulation.getCluster();
    client = cluster.createTokenClient(cluster.createClientThread("new-application"), "");
    List<String> names =
        cluster
            .awaitSuccess(() -> client.getAdminClient().listQueues(new QueueQuery("", "", "", 100)))
            .queues()
            .stream()
            .map(QueueInfo::name)
            .toList();
    List<String> queues = QUEUES.stream().filter(names::contains).toList();
    simulation.pipelines.listRepeatedSends(client).forEach(send -> cluster.awaitSuccess(send));
    queues.forEach(queue -> simulation.pipelines.startWorker(client, queue));
    for (String queue : queues) {
      QueueStats stats = readStats(queue);
      for (int second = 0; second < 120 && !isDrained(stats); second++) {
        cluster.getScheduler().runForMs(1000);
        stats = readStats(queue);
      }
      assertThat(stats).as(queue).matches(RecoveryScenarioTest::isDrained);
    }
    return queues;
  }

  private static boolean isDrained(QueueStats stats) {
    return stats.ready() == 0 && stats.leased() == 0 && stats.outboxLag().isZero();
  }

  private QueueStats readStats(String queue) {
    return simulation
        .getCluster()
        .awaitSuccess(() -> client.getAdminClient().getMessageAdmin().getQueueStats(queue));
  }

  private Map<String, List<String>> readTokens(String queue) {
    Map<String, List<String>> tokens = new HashMap<>();
    String cursor = null;
    do {
      Page<StoredState> page =
          simulation
              .getCluster()
              .awaitResult(
                  client.getAdminClient().getMessageAdmin().listStates(queue, cursor, 1000));
      page.items()
          .forEach(state -> tokens.put(state.key(), RecordedPipelines.parseTokens(state.state())));
      cursor = page.nextCursor();
    } while (cursor != null);
    return tokens;
  }
}
