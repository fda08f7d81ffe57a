package dev.tiller.replication;

import static dev.tiller.replication.fixture.CounterService.HISTORY_TABLE;
import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;

import com.google.protobuf.ByteString;
import dev.tiller.raft.RaftSettings;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 leads at first, so broker 3 is the deferred voter. The durations are simulated time. */
class RowExchangeTest {
  private static final int ELECTION_TICKS = 4;
  private static final RowKey TRANSIENT_KEY = RowKey.of(HISTORY_TABLE, 1);

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker firstLeader = cluster.getBroker(1);
  private final TestBroker deferredVoter = cluster.getBroker(3);

  /**
   * The log of the deferred voter ends with the deletion of a row whose insertion it omits. That
   * voter is elected, applies the insertion, and fetches the row before the deletion commits.
   */
  @ParameterizedTest
  @ValueSource(ints = {500, 525, 550, 575, 600})
  void fetchedRowIsDeletedAlthoughItsInsertionWasOmitted(int flushStallMs) {
    cluster.assertStoresConverge();
    RowStore store = firstLeader.findService(SHARD_ID).store;
    cluster.waitUntil(
        () -> {
          insertAndDeleteRow(store);
          return firstLeader.getMetric("omitted.bytes") > 2000;
        });
    insertAndDeleteRow(store);
    cluster.advanceMs(2L * SETTINGS.tickMs());
    cluster.listBrokers().forEach(TestBroker::crash);
    deferredVoter.disk.store().damageRow(RowKey.of(HISTORY_TABLE, 0));
    cluster.listBrokers().forEach(broker -> storeLeaderHint(broker, deferredVoter.id));
    // It requests the rows while it still holds the insertion.
    deferredVoter.settings = createSettings(ELECTION_TICKS);

    deferredVoter.start();
    cluster.advanceMs(1000);
    List<TestBroker> followers = cluster.listBrokers().subList(0, 2);
    followers.forEach(TestBroker::start);
    cluster.waitUntil(() -> deferredVoter.listReplicas().get(0).leaderId() == deferredVoter.id);
    followers.forEach(follower -> follower.flushThread.pause());
    cluster.advanceMs(flushStallMs);
    followers.forEach(follower -> follower.flushThread.resume());

    cluster.waitUntil(() -> !deferredVoter.disk.store().hasDamagedRows());
    cluster.assertStoresConverge();
  }

  private static void storeLeaderHint(TestBroker broker, int leaderId) {
    ByteString key = MetadataKind.CHECKPOINT.createKey(SHARD_ID);
    ShardCheckpoint checkpoint =
        Records.parseRecord(
            ShardCheckpoint.parser(), broker.disk.store().multiGet(List.of(key)).get(0));
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(key, checkpoint.toBuilder().setLeaderId(leaderId).build().toByteString());
    broker.disk.store().write(batch);
  }

  private static ReplicationSettings createSettings(int electionTicks) {
    return new ReplicationSettings(
        SETTINGS.tickMs(),
        new RaftSettings(electionTicks, 60, 512, 2048, 2048),
        SETTINGS.maxBatchBytes(),
        SETTINGS.maxUncommittedBytes(),
        SETTINGS.deferralBytesPerSecond(),
        SETTINGS.checkpoints(),
        SETTINGS.disk(),
        SETTINGS.snapshots(),
        SETTINGS.scrub());
  }

  private void insertAndDeleteRow(RowStore store) {
    store.insert(TRANSIENT_KEY, ByteString.copyFrom(new byte[100]));
    awaitCommit(store);
    store.delete(TRANSIENT_KEY);
    awaitCommit(store);
  }

  private void awaitCommit(RowStore store) {
    CompletableFuture<Boolean> commit = new CompletableFuture<>();
    store.afterCommit(() -> commit.complete(true));
    cluster.await(commit);
  }
}
