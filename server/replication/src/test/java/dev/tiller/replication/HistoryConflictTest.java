package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestBroker.Disk;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.Row;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.ReplicaStatus.AwaitedBroker;
import dev.tiller.shard.replica.ReplicaStatus.WaitReason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two brokers are restored from backups and vouched for, and then the intact third returns. */
class HistoryConflictTest {
  /** Many election timeouts. */
  private static final int OBSERVATION_MS = 10_000;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final List<TestBroker> restored = cluster.listBrokers().subList(0, 2);
  private final TestBroker intact = cluster.getBroker(3);
  private final List<Disk> backups =
      restored.stream().map(broker -> broker.disk.copyDurableState()).toList();

  /** With 200 writes, the new log is longer than the lost one, and has the same terms. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void shardWaitsAndTheIntactReplicaCanStillRestoreIt(int newWriteCount) {
    loseCommittedEntries(cluster.listBrokers(), newWriteCount);
    List<Row> intactRows = intact.disk.store().listRows();

    intact.start();
    cluster.advanceMs(OBSERVATION_MS);

    assertThat(cluster.findLeader(SHARD_ID)).isNull();
    List<ReplicaStatus> statuses = listStatuses();
    assertThat(statuses).noneMatch(status -> status.role() == ReplicaStatus.Role.LEADER);
    assertThat(statuses)
        .flatExtracting(ReplicaStatus::awaitedBrokers)
        .contains(new AwaitedBroker(3, WaitReason.DIVERGED));
    assertThat(intact.disk.store().listRows()).isEqualTo(intactRows);

    restoreBackups();
    cluster.assertStoresConverge();
  }

  @Test
  void shardResumesOnceTheIntactReplicaIsErased() {
    loseCommittedEntries(cluster.listBrokers(), 0);
    intact.start();
    cluster.waitUntil(() -> cluster.findLeader(SHARD_ID) == null);

    intact.crash();
    intact.disk = Disk.createEmpty();
    intact.start();

    cluster.awaitLeader(SHARD_ID);
    cluster.waitUntil(() -> intact.listReplicas().get(0).verified());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 32})
  void conflictIsReportedAfterTheRestoredBrokersRestartAgain(int restartCount) {
    loseCommittedEntries(restored, 200);
    for (int index = 0; index < restartCount; index++) {
      cluster.awaitCheckpoints();
      restored.forEach(TestBroker::restart);
      vouchForRestoredBrokers();
    }

    intact.start();
    cluster.advanceMs(OBSERVATION_MS);

    List<ReplicaStatus> statuses = listStatuses();
    AwaitedBroker expected = new AwaitedBroker(3, WaitReason.DIVERGED);
    assertThat(statuses.stream().anyMatch(status -> status.awaitedBrokers().contains(expected)))
        .as("%s is in %s", expected, statuses)
        .isTrue();
  }

  private List<ReplicaStatus> listStatuses() {
    return cluster.listBrokers().stream()
        .flatMap(broker -> broker.listReplicas().stream())
        .toList();
  }

  /** The lost entries include a barrier entry of each of {@code restartedBrokers}. */
  private void loseCommittedEntries(List<TestBroker> restartedBrokers, int newWriteCount) {
    restartedBrokers.forEach(TestBroker::restart);
    cluster.assertStoresConverge();
    intact.crash();
    restoreBackups();
    vouchForRestoredBrokers();
    for (int index = 0; index < newWriteCount; index++) {
      CompletableFuture<Integer> count = new CompletableFuture<>();
      cluster.awaitService(SHARD_ID).incrementCounter(0, count::complete);
      cluster.await(count);
    }
    cluster.awaitCheckpoints();
  }

  private void vouchForRestoredBrokers() {
    assertThat(restored)
        .allMatch(broker -> cluster.await(broker.getManager().vouchForReplica(SHARD_ID)));
    cluster.awaitLeader(SHARD_ID);
  }

  private void restoreBackups() {
    restored.forEach(TestBroker::crash);
    for (TestBroker broker : restored) {
      broker.disk = backups.get(broker.id - 1).copyDurableState();
      broker.start();
    }
  }
}
