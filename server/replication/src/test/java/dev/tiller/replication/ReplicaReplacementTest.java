package dev.tiller.replication;

import static dev.tiller.replication.fixture.CounterService.COUNTER_TABLE;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.recovery.ReplicaReplacement;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.CorruptionException;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stopped broker whose store is damaged keeps one shard and gets another. */
class ReplicaReplacementTest {
  private static final int NEW_SHARD_ID = 100;
  private static final Row NEW_ROW =
      new Row(RowKey.of(COUNTER_TABLE, 100), ByteString.copyFrom(new byte[Long.BYTES]));

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker broker = cluster.getBroker(2);

  @BeforeEach
  void stopBroker() {
    cluster.assertStoresConverge();
    broker.crash();
  }

  @Test
  void damagedRowOfAKeptShardIsRepairedAfterTheStart() throws IOException {
    RowKey damagedKey = RowKey.of(COUNTER_TABLE, 5);
    broker.disk.store().damageRow(damagedKey);
    assertThatThrownBy(() -> broker.disk.store().multiGet(List.of(RowKeys.encodeKey(damagedKey))))
        .isInstanceOf(CorruptionException.class);

    addReplica();

    verifyRepair();
  }

  @Test
  void damagedSummaryOfAListDoesNotStopTheReplacement() throws IOException {
    // The summaries of a list table have its number plus 0x80.
    broker
        .disk
        .store()
        .damageKey(ByteString.copyFrom(new byte[] {(byte) (RowKey.FIRST_LIST_TABLE + 0x80), 0}));

    addReplica();

    verifyRepair();
  }

  private void addReplica() throws IOException {
    Iterator<Row> rows = List.of(NEW_ROW).iterator();
    try (ReplicaReplacement replacement = new ReplicaReplacement(broker)) {
      replacement.deleteReplicas(Set.of(SHARD_ID), "record", ByteString.EMPTY);
      replacement.addReplica(
          NEW_SHARD_ID,
          new KeyRange(100, 101),
          List.of(broker.id),
          () -> Iterators.getNext(rows, null));
      replacement.finish("record", ByteString.EMPTY);
      assertThat(replacement.estimateFreedBytes(Set.of())).isZero();
    }
  }

  private void verifyRepair() {
    broker.start();
    cluster.waitUntil(() -> broker.getMetric("stores.replaced") == 1);

    assertThat(broker.disk.store().listRows())
        .contains(NEW_ROW)
        .containsAll(cluster.getBroker(1).disk.store().listRows());
  }
}
