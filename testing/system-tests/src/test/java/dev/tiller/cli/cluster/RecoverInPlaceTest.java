package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.backup.DirectoryLocation;
import dev.tiller.broker.server.OfflineStorage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.Waiting;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.recovery.RecoveryInstaller;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.recovery.Recovery;
import dev.tiller.replication.store.OpenStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoverInPlaceTest extends RecoveryScenario {
  @Test
  void survivorsOfTwoLostDisksKeepTheirIntactShards() throws IOException, InterruptedException {
    startClusterUnderLoad(6);
    List<LocalBroker> voters = listBrokersOfASourceShard();
    List<LocalBroker> lostBrokers = voters.subList(0, 2);
    lostBrokers.forEach(broker -> broker.getProcess().kill());
    killBrokers();
    for (LocalBroker broker : lostBrokers) {
      moveData(broker, oldDirectory);
    }
    List<LocalBroker> survivors = new ArrayList<>(cluster.getBrokers());
    survivors.removeAll(lostBrokers);
    LocalBroker survivor = voters.get(2);

    JsonNode outdated = planRecovery();
    appendToWal(survivor);
    assertThat(applyRecovery(outdated, cluster.getDirectory()).errorOutput())
        .contains("has changed since");
    JsonNode result = planRecovery();
    assertThat(applyRecovery(result, oldDirectory).errorOutput()).contains("removes the broker");
    interruptRecovery(result, survivor);
    survivor.disableCrashReports();
    survivor.start();
    Waiting.requireWithin("the refusal", RecordedLoad.TIMEOUT, () -> !survivor.isAlive());
    assertThat(survivor.readLogTail()).contains("repeat \"tiller cluster apply-recovery\"");

    assertThat(
            applyRecovery(result, cluster.getDirectory())
                .parseResult()
                .get("changed_count")
                .asInt())
        .isEqualTo(4);
    assertThat(
            applyRecovery(result, cluster.getDirectory())
                .parseResult()
                .get("changed_count")
                .asInt())
        .isZero();

    assertThat(result.at("/in_place/kept_shard_count").asInt()).isPositive();
    assertThat(result.get("queues")).isNotEmpty();
    survivors.forEach(LocalBroker::start);
    survivors.forEach(cluster::awaitReady);
    assertThat(getStatus().clusterId())
        .isEqualTo(result.get("cluster_id").asText())
        .isNotEqualTo(result.get("old_cluster_id").asText());
    verifyNewLoad("new-", result);

    survivors.forEach(broker -> broker.getProcess().kill());
    Files.move(
        oldDirectory.resolve(lostBrokers.get(0).getDataDirectory().getFileName()),
        lostBrokers.get(0).getDataDirectory());
    // Otherwise the empty broker could join the returning one, which lists its address.
    lostBrokers.get(1).addArguments(List.of("--cluster-id", result.get("cluster_id").asText()));
    cluster.getBrokers().forEach(LocalBroker::start);
    Waiting.requireWithin(
        "the refusal of the old disk",
        RecordedLoad.TIMEOUT,
        () -> lostBrokers.get(0).readLogTail().contains(result.get("cluster_id").asText()));
    lostBrokers.get(0).getProcess().kill();
    cluster.awaitReady(lostBrokers.get(1));
    verifyNewLoad("later-", result);
    assertThat(getStatus().brokers()).hasSize(5);
  }

  private List<LocalBroker> listBrokersOfASourceShard() {
    long routeKey;
    try (TillerClient client = connectClient()) {
      routeKey = RouteKeys.getQueueStart(client.getAdminClient().getQueue("source-0").join().id());
    }
    ClusterStatus status = getStatus();
    ClusterStatus.Shard shard =
        status.shards().stream()
            .filter(other -> other.startKey() <= routeKey && routeKey < other.endKey())
            .findAny()
            .orElseThrow();
    return status.brokers().stream()
        .filter(broker -> shard.replicaIds().contains(broker.brokerId()))
        .map(broker -> cluster.getBrokerByAddress(broker.address()))
        .toList();
  }

  private JsonNode planRecovery() {
    return RecoverCommandRun.runCommand(
            cluster.getDirectory(),
            "--in-place",
            "--to",
            directory.resolve("recovery"),
            "--yes",
            "--json")
        .parseResult();
  }

  private RecoverCommandRun applyRecovery(JsonNode plan, Path path) {
    return RecoverCommandRun.runClusterCommand(
        "apply-recovery",
        path,
        "--from",
        directory.resolve("recovery"),
        "--recovery-id",
        plan.get("backup_id").asText(),
        "--json");
  }

  /** Logs a term, as a broker does that runs for a moment. */
  private static void appendToWal(LocalBroker broker) {
    try (OfflineStorage storage = new OfflineStorage(broker.getDataDirectory())) {
      OpenStorage.Parts parts =
          Recovery.recoverData(storage.createHostStorage(), 0, -1, records -> {}).storage();
      long position = parts.wal().getDurablePosition();
      parts
          .wal()
          .newAppender(Runnable::run, durable -> {})
          .append(WalRecord.newBuilder().setTerm(1).build());
      Waiting.requireWithin(
          "the flush", RecordedLoad.TIMEOUT, () -> parts.wal().getDurablePosition() > position);
      parts.wal().close();
      parts.store().close();
    }
  }

  /** Fails at the first queue shard, after the old replicas are deleted. */
  private void interruptRecovery(JsonNode plan, LocalBroker broker) throws IOException {
    Path location = directory.resolve("recovery");
    String recoveryId = plan.get("backup_id").asText();
    RecoveryInstaller installer =
        new RecoveryInstaller(new DirectoryLocation(location), recoveryId);
    SavedMembership saved = installer.checkDirectory(broker.getDataDirectory()).orElseThrow();
    try (OfflineStorage storage = new OfflineStorage(broker.getDataDirectory())) {
      assertThatThrownBy(
              () -> installer.applyRecovery(saved, storage.createHostStorage(), -(1L << 40)))
          .hasMessageContaining("Nothing was deleted");
    }
    assertThat(installer.checkDirectory(broker.getDataDirectory())).contains(saved);
    Path files = location.resolve(recoveryId);
    Path hiddenFiles = Files.move(files, directory.resolve("hidden"));
    Files.copy(
        hiddenFiles.resolve("shard-0-0.rows"),
        Files.createDirectory(files).resolve("shard-0-0.rows"));
    try (OfflineStorage storage = new OfflineStorage(broker.getDataDirectory())) {
      assertThatThrownBy(
              () -> installer.applyRecovery(saved, storage.createHostStorage(), 1L << 40))
          .hasMessageContaining("is missing");
    }
    Directories.deleteRecursively(files);
    Files.move(hiddenFiles, files);
  }
}
