package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.tiller.cli.SharedCluster;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of broker processes under load, which is recovered from {@link #oldDirectory}. */
abstract class RecoveryScenario {
  @TempDir Path directory;
  Path oldDirectory;
  LocalCluster cluster;
  RecordedLoad oldLoad;

  @AfterEach
  void stopCluster() throws InterruptedException {
    if (oldLoad != null) {
      oldLoad.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  /** Starts a cluster in which every busy shard defers a replica. */
  void startClusterUnderLoad(int brokerCount) throws IOException {
    oldDirectory = Files.createDirectories(directory.resolve("old"));
    cluster =
        LocalCluster.builder(brokerCount)
            .directory(directory.resolve("cluster"))
            .configureBrokers(
                broker ->
                    broker
                        .addJvmFlags(SharedCluster.JVM_FLAGS)
                        .putSetting("replication.deferral-bytes-per-second", "1024"))
            .start();
    try (TillerClient client = connectClient()) {
      for (String prefix : List.of("source-", "sink-")) {
        for (String queue : RecordedLoad.listQueues(prefix)) {
          client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT).join();
        }
      }
    }
    oldLoad = new RecordedLoad(cluster, "old-");
    oldLoad.awaitProgress(3000);
  }

  TillerClient connectClient() {
    return cluster.createClientBuilder().requestTimeout(RecordedLoad.TIMEOUT).build();
  }

  ClusterStatus getStatus() {
    try (TillerClient client = connectClient()) {
      return client.getAdminClient().getClusterStatus(true).join();
    }
  }

  void killBrokers() throws InterruptedException {
    cluster.getBrokers().forEach(broker -> broker.getProcess().kill());
    oldLoad.close();
  }

  static void moveData(LocalBroker broker, Path targetParent) throws IOException {
    Path target =
        Files.createDirectories(targetParent).resolve(broker.getDataDirectory().getFileName());
    Files.move(broker.getDataDirectory(), target);
  }

  /** Recovers onto the same addresses, checks the new cluster, and returns the command's result. */
  JsonNode recoverAndVerify() throws IOException, InterruptedException {
    for (LocalBroker broker : cluster.getBrokers()) {
      if (Files.exists(broker.getDataDirectory())) {
        Directories.deleteRecursively(broker.getDataDirectory());
      }
      broker.start();
    }
    Map<Path, HashCode> expectedHashes = hashFiles(oldDirectory);

    JsonNode result =
        RecoverCommandRun.recoverCluster(
            oldDirectory, directory.resolve("backup"), cluster.getBootstrap());

    assertThat(hashFiles(oldDirectory)).isEqualTo(expectedHashes);
    assertThat(getStatus().clusterId())
        .isEqualTo(result.get("cluster_id").asText())
        .isNotEqualTo(result.get("old_cluster_id").asText());
    verifyNewLoad("new-", result);
    return result;
  }

  /**
   * Checks that a new load is exact, and that the old one lost and repeated only what is listed.
   */
  void verifyNewLoad(String idPrefix, JsonNode result) throws InterruptedException {
    Map<String, String> lossesByQueue = new HashMap<>();
    result
        .get("queues")
        .forEach(
            queue -> lossesByQueue.put(queue.get("name").asText(), queue.get("loss").asText()));
    try (RecordedLoad load = new RecordedLoad(cluster, idPrefix)) {
      load.awaitProgress(1000);
      load.drainQueues();
      for (int index = 0; index < RecordedLoad.PIPELINE_COUNT; index++) {
        Map<String, Integer> counts = load.readCommitCounts(index);
        assertThat(load.savedIds.get(index))
            .isNotEmpty()
            .allMatch(id -> counts.getOrDefault(id, 0) == 1);

        Set<String> oldIds = oldLoad.savedIds.get(index);
        long lostCount = oldIds.stream().filter(id -> !counts.containsKey(id)).count();
        long repeatedCount = counts.values().stream().filter(count -> count > 1).count();
        List<String> losses =
            Stream.of("source-" + index, "sink-" + index)
                .map(lossesByQueue::get)
                .filter(Objects::nonNull)
                .toList();
        System.out.printf(
            "Pipeline %d: %d saved, %d lost, %d repeated, listed as %s%n",
            index, oldIds.size(), lostCount, repeatedCount, losses);
        assertThat(losses).doesNotContain("WHOLE_SHARD");
        assertThat(lostCount == 0 || losses.contains("RECENT"))
            .as("%d lost in %s", lostCount, result)
            .isTrue();
        assertThat(repeatedCount == 0 || !losses.isEmpty())
            .as("%d repeated in %s", repeatedCount, result)
            .isTrue();
      }
      assertThat(Sets.intersection(load.messageIds, oldLoad.messageIds)).isEmpty();
      load.minTokens.forEach(
          (key, token) ->
              assertThat(token).as(key).isGreaterThan(oldLoad.maxTokens.getOrDefault(key, 0L)));
    }
    cluster.requireNoCrash();
  }

  private static Map<Path, HashCode> hashFiles(Path root) throws IOException {
    Map<Path, HashCode> hashes = new HashMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, MoreFiles.asByteSource(file).hash(Hashing.crc32c()));
      }
    }
    return hashes;
  }
}
