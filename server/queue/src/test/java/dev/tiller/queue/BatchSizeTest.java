package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.PREPARES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestWorker.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that have waited are resumed together, but must not form one large log entry. */
class BatchSizeTest {
  private static final int MAX_BATCH_BYTES = 20_000;
  private static final int REQUEST_COUNT = 40;
  private static final String BODY = "x".repeat(MAX_BATCH_BYTES / 2);

  private final TestCluster cluster = new TestCluster();
  private final TestShard source = cluster.getShard(DISPATCH);
  private final TestShard destination = cluster.getShard(BILLING);

  @BeforeEach
  void limitBatches() {
    cluster.shards.forEach(shard -> shard.store.setMaxBatchBytes(MAX_BATCH_BYTES));
  }

  @Test
  void transferToManyKeysInMemoryRewritesNoRowsWithLongErrors() {
    TestCluster large = new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 1 << 30);
    List<String> prefixes = List.of("a", "b");
    int keyCount = 5100;
    Nack.Builder nack = Nack.newBuilder().setAction(Nack.Action.PARK).setError("e".repeat(1024));
    TestWorker worker = large.subscribeWorker(BILLING, 2 * keyCount);
    prefixes.forEach(prefix -> large.sendToKeys(BILLING, prefix, keyCount, 0));
    worker.takeGrants().forEach(grant -> worker.nack(grant, nack));
    TestShard shard = large.getShard(BILLING);
    shard.setReachable(false);
    for (String prefix : prefixes) {
      large
          .openProducer(DISPATCH)
          .send(
              1,
              IntStream.range(0, keyCount)
                  .mapToObj(index -> createMessage(BILLING, prefix + index, ""))
                  .toArray(OutgoingMessage[]::new));
    }
    shard.store.setMaxBatchBytes(1 << 20);
    shard.store.takeLargestBatchBytes();

    shard.setReachable(true);
    large.loop.advanceMs(3000);

    assertThat(shard.store.takeLargestBatchBytes()).isLessThan(2 << 20);
    assertThat(large.sumStatistic(BILLING, ShardQueueStats::getStoredTotal))
        .isEqualTo(4 * keyCount);
  }

  @Test
  void commitsWriteNothingWhileTheBrokersBatchMemoryIsFull() {
    cluster.sendToKeys(DISPATCH, "k", REQUEST_COUNT, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, REQUEST_COUNT);
    source.store.setMaxBatchBytes(Long.MAX_VALUE);
    source.store.setBatchMemoryFull(true);
    List<RecordingCall> commits =
        worker.takeGrants().stream()
            .map(grant -> worker.commit(grant, createMessage(AUDIT, "a", BODY)))
            .toList();
    cluster.loop.advanceMs(100);

    source.store.setMaxBatchBytes(MAX_BATCH_BYTES);
    source.store.setBatchMemoryFull(false);
    cluster.loop.advanceMs(1000);

    assertThat(commits)
        .hasSize(REQUEST_COUNT)
        .allMatch(call -> call.getFinalResponse().hasCommit());
    assertBatchesWereBounded(source);
  }

  @Test
  void commitsBehindOneTransfer() {
    for (int index = 0; index < REQUEST_COUNT; index++) {
      cluster.sendMessages(DISPATCH, "k" + index, "1", "2");
    }
    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder()
                .addQueueIds(DISPATCH)
                .setCredit(REQUEST_COUNT)
                .setMaxRunLength(2));
    destination.setReachable(false);
    List<RecordingCall> commits = new ArrayList<>();
    for (Grant grant : worker.takeGrants()) {
      worker.commit(createCommit(grant, createMessage(BILLING, "b", "")).setMessageCount(1));
      commits.add(
          worker.commit(
              createCommit(grant, createMessage(AUDIT, "a", BODY))
                  .setFirstIndex(1)
                  .setMessageCount(1)));
    }

    destination.setReachable(true);
    cluster.loop.advanceMs(1000);

    assertThat(commits)
        .hasSize(REQUEST_COUNT)
        .allMatch(call -> call.getFinalResponse().hasCommit());
    assertBatchesWereBounded(source);
  }

  @Test
  void commitsBehindReadsOfANewLeader() {
    cluster.sendToKeys(DISPATCH, "k", REQUEST_COUNT, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, REQUEST_COUNT);
    source.failOver();
    source.store.setMaxBatchBytes(MAX_BATCH_BYTES);
    source.store.pauseReads(key -> key.table() == Tables.KEY);
    List<RecordingCall> commits =
        worker.takeGrants().stream()
            .map(grant -> worker.commit(grant, createMessage(AUDIT, "a", BODY)))
            .toList();

    source.store.resumeReads();
    cluster.loop.advanceMs(3000);

    assertThat(commits)
        .hasSize(REQUEST_COUNT)
        .allMatch(call -> call.getFinalResponse().hasCommit());
    assertBatchesWereBounded(source);
  }

  @Test
  void sendsBehindOneReadKeepTheirOrder() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    source.store.pauseReads(key -> true);
    List<String> bodies =
        IntStream.range(0, REQUEST_COUNT).mapToObj(index -> index + BODY).toList();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      producer.send(index + 1, createMessage(AUDIT, "a", bodies.get(index)));
    }

    source.store.resumeReads();
    cluster.loop.advanceMs(1000);

    assertBatchesWereBounded(source);
    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages()).isEqualTo(bodies);
  }

  @Test
  void sendsOfOneProducerAreNotOvertakenByLaterCommits() {
    cluster.sendToKeys(DISPATCH, "k", REQUEST_COUNT, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, REQUEST_COUNT);
    TestProducer producer = cluster.openProducer(DISPATCH);
    source.store.pauseReads(key -> true);
    List<String> sentBodies = IntStream.range(0, 8).mapToObj(index -> index + BODY).toList();
    for (int index = 0; index < sentBodies.size(); index++) {
      producer.send(index + 1, createMessage(AUDIT, "a", sentBodies.get(index)));
    }
    worker.takeGrants().forEach(grant -> worker.commit(grant, createMessage(AUDIT, "a", BODY)));

    source.store.resumeReads();
    cluster.loop.advanceMs(1000);

    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages())
        .map(body -> body.charAt(0))
        .hasSize(sentBodies.size() + REQUEST_COUNT)
        .isSorted();
  }

  @Test
  void transfersBehindOneRead() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    destination.store.pauseReads(key -> true);
    List<RecordingCall> sends =
        IntStream.range(0, REQUEST_COUNT)
            .mapToObj(index -> producer.send(index + 1, createMessage(BILLING, "b", BODY)))
            .toList();

    destination.store.resumeReads();
    cluster.loop.advanceMs(1000);

    assertThat(sends).allMatch(call -> call.getFinalResponse().hasSend());
    assertBatchesWereBounded(destination);
  }

  @Test
  void keyRowsOfRevokedGrants() {
    int keyCount = 400;
    cluster.sendToKeys(DISPATCH, "k".repeat(1000), keyCount, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 0);
    worker.addCredit(keyCount);
    cluster.loop.advanceMs(100);
    assertThat(worker.takeGrants()).hasSize(keyCount);
    source.store.takeLargestBatchBytes();

    worker.reconnect();

    assertBatchesWereBounded(source);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getLeasedCount)).isZero();
  }

  @Test
  void decisionsOfPreparedCommitsBehindOneTransfer() {
    List<RecordingCall> commits = prepareRuns(40, 100);

    destination.resumeCommits();
    cluster.loop.advanceMs(1000);

    assertThat(commits).allMatch(call -> call.getFinalResponse().hasCommit());
    assertThat(source.store.takeLargestBatchBytes()).isLessThan(PREPARES.maxBytes() + 200_000L);
  }

  @Test
  void decisionsOfRecoveredPrepares() {
    prepareRuns(REQUEST_COUNT, 5);
    source.failOver();
    source.store.setMaxBatchBytes(MAX_BATCH_BYTES);

    destination.resumeCommits();
    cluster.loop.advanceMs(1000);

    assertThat(cluster.metrics.recoveredPrepares.count()).isEqualTo(REQUEST_COUNT);
    assertBatchesWereBounded(source);
  }

  @Test
  void catalogBarriersBehindOneRecovery() {
    List<RecordingCall> calls =
        submitDuringRecovery(
            Request.newBuilder()
                .setLogCatalogVersion(
                    LogCatalogVersion.newBuilder()
                        .setRouteKey(source.range.start())
                        .setVersion(7)));

    assertThat(calls).allMatch(call -> call.getFinalResponse().hasCatalogVersionLogged());
    ByteString shardRow = source.rows.get(ShardMetadata.getRowKey(source.range.start()));
    assertThat(RowCodec.parseRow(ShardRow.parser(), shardRow).getMinCatalogVersion()).isEqualTo(7);
    assertBatchesWereBounded(source);
  }

  @Test
  void sessionOpensBehindOneRecovery() {
    SessionId.Builder sessionId = SessionId.newBuilder().setRouteKey(source.range.start());

    List<RecordingCall> calls =
        submitDuringRecovery(
            Request.newBuilder().setOpenSession(OpenSession.newBuilder().setSession(sessionId)));

    assertThat(calls).allMatch(call -> call.getFinalResponse().hasSessionOpened());
    assertBatchesWereBounded(source);
  }

  @Test
  void purgeOfALongKey() {
    cluster.sendMessages(
        DISPATCH, "k".repeat(1000), Collections.nCopies(200, "").toArray(String[]::new));
    source.store.takeLargestBatchBytes();

    long purgedCount =
        cluster
            .callAdmin(
                RouteKeys.getQueueStart(DISPATCH),
                ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance()))
            .getShardAdmin()
            .getPurgedCount();

    assertThat(purgedCount).isEqualTo(200);
    assertBatchesWereBounded(source);
  }

  /** Submits many copies of {@code request} to a new leader, and then lets its recovery end. */
  private List<RecordingCall> submitDuringRecovery(Request.Builder request) {
    cluster.catalog.outdated = true;
    source.failOver();
    source.store.setMaxBatchBytes(MAX_BATCH_BYTES);
    List<RecordingCall> calls =
        IntStream.range(0, 2000)
            .mapToObj(
                index -> cluster.submitRequest(source.range.start(), request, TestPrincipal.BROKER))
            .toList();
    assertThat(calls).noneMatch(RecordingCall::isEnded);
    cluster.catalog.outdated = false;
    cluster.loop.advanceMs(1000);
    return calls;
  }

  /** Commits runs of long keys, whose outputs the destination stores without committing. */
  private List<RecordingCall> prepareRuns(int keyCount, int runLength) {
    cluster.sendMessages(BILLING, "b", "loads the queue");
    cluster.openProducer(DISPATCH).send(1, createMessage(BILLING, "b", "loads the routing table"));
    for (int index = 0; index < keyCount; index++) {
      cluster.sendMessages(
          DISPATCH,
          "k".repeat(1000) + index,
          Collections.nCopies(runLength, "").toArray(String[]::new));
      cluster.loop.advanceMs(100);
    }
    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder()
                .addQueueIds(DISPATCH)
                .setCredit(keyCount)
                .setMaxRunLength(runLength));
    cluster.loop.advanceMs(1000);
    destination.store.setCommitsPaused(true);
    OutgoingMessage output = createMessage(BILLING, "b", "x".repeat(PREPARES.minSavedBytes()));
    List<RecordingCall> commits =
        worker.takeGrants().stream().map(grant -> worker.commit(grant, output)).toList();
    assertThat(commits).hasSize(keyCount);
    source.store.takeLargestBatchBytes();
    return commits;
  }

  private static void assertBatchesWereBounded(TestShard shard) {
    assertThat(shard.store.takeLargestBatchBytes()).isLessThan(2L * MAX_BATCH_BYTES);
  }
}
