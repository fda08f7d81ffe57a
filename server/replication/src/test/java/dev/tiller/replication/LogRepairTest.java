package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.CounterService;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bit flips in the WAL of a running broker. A broker that halts fails the test. */
class LogRepairTest {
  private static final int DAMAGED_SHARD_ID = 100;
  private static final RowKey KEY = RowKey.of(CounterService.COUNTER_TABLE, DAMAGED_SHARD_ID);
  private static final String LABEL = "<row>";

  /** A sector's stamp may interrupt one of the repetitions. */
  private static final ByteString VALUE = ByteString.copyFromUtf8(LABEL.repeat(2));

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.getBroker(1);

  @BeforeEach
  void createShard() {
    cluster.createShard(
        DAMAGED_SHARD_ID, new KeyRange(DAMAGED_SHARD_ID, DAMAGED_SHARD_ID + 1), List.of(1, 2, 3));
  }

  @Test
  void leaderSendsASnapshotInsteadOfAnAppliedEntry() {
    TestBroker follower = cluster.getBroker(3);
    follower.crash();
    commitRow(KEY, VALUE);
    // These exceed the leader's cache of entries.
    for (int count = 0; count < 4; count++) {
      commitRow(RowKey.of(2, DAMAGED_SHARD_ID), ByteString.copyFrom(new byte[700]));
    }
    leader.disk.files().flipBitIn(LABEL);

    follower.start();
    cluster.awaitReadiness();

    assertThat(follower.getMetric("snapshots.installed")).isEqualTo(1);
    assertThat(cluster.findLeader(DAMAGED_SHARD_ID)).isSameAs(leader);
    assertEveryStoreHasTheRow();
  }

  @Test
  void replicaThatCannotReadAnUnappliedEntryCountsAsEmptyAndReceivesItAgain() {
    commitRow(KEY, VALUE);
    cluster.advanceMs(200);
    cluster.listBrokers().forEach(TestBroker::crash);
    leader.start();
    leader.disk.files().flipBitIn(LABEL);

    cluster.getBroker(2).start();
    cluster.getBroker(3).start();
    cluster.awaitReadiness();

    assertEveryStoreHasTheRow();
    cluster.listBrokers().forEach(TestBroker::restart);
    cluster.awaitReadiness();
    assertEveryStoreHasTheRow();
  }

  @Test
  void shardWaitsIfNoReplicaCanReadAnUnappliedEntry() {
    commitRow(KEY, VALUE);
    cluster.advanceMs(200);
    cluster.listBrokers().forEach(TestBroker::crash);
    for (TestBroker broker : cluster.listBrokers()) {
      broker.start();
      broker.disk.files().flipBitIn(LABEL);
    }

    cluster.advanceMs(10_000);

    assertThat(cluster.findLeader(DAMAGED_SHARD_ID)).isNull();
    assertThat(cluster.findLeader(SHARD_ID)).isNotNull();
  }

  private void commitRow(RowKey key, ByteString value) {
    RowStore store = cluster.awaitService(DAMAGED_SHARD_ID).store;
    CompletableFuture<Boolean> commit = new CompletableFuture<>();
    store.put(key, value);
    store.afterCommit(() -> commit.complete(true));
    cluster.await(commit);
  }

  private void assertEveryStoreHasTheRow() {
    cluster.awaitCheckpoints();
    assertThat(cluster.listBrokers())
        .allSatisfy(
            broker -> assertThat(broker.disk.store().listRows()).contains(new Row(KEY, VALUE)));
  }
}
