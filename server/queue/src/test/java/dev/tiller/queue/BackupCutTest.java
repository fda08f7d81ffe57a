package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each test orders the shards' cuts around one kind of message, and then restores all of them. */
class BackupCutTest extends PreparedCommitFixture {
  private static final long CUT_NUMBER = 7;
  private static final OutgoingMessage SMALL_OUTPUT = createMessage(BILLING, "b", "small");

  @Test
  void transferCutsTheDestinationBeforeItStoresALaterOutput() {
    Commit.Builder commit = leaseMessage("k", SMALL_OUTPUT);
    cutShard(source);
    assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isTrue();

    restoreCuts();

    assertThat(readState("k")).isEmpty();
    assertThat(drainOutputs()).isEmpty();
  }

  @Test
  void acknowledgementCutsTheSourceEvenIfTheTransferArrivedBeforeTheCut() {
    Commit.Builder commit = leaseMessage("k", SMALL_OUTPUT);
    destination.store.pauseReads(key -> true);
    RecordingCall call = worker.commit(commit);
    cutShard(destination);
    assertThat(call.isEnded()).isFalse();
    destination.store.resumeReads();
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(source.countRows(Tables.OUTBOX)).isZero();

    restoreCuts();

    assertThat(readState("k")).isEqualTo("s");
    assertThat(drainOutputs()).containsExactly("small");
  }

  @Test
  void watermarkQueryCutsTheDestinationBeforeItFencesTheSource() {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    captureTransfers();
    worker.commit(commit);
    cutShard(source);
    cluster.failOver(DISPATCH);
    cluster.failOver(DISPATCH);
    restoreDestination();

    restoreCuts();

    assertThat(source.service.isRolledBack()).isFalse();
    assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isTrue();
    assertThat(drainOutputs()).containsExactly(BODY);
  }

  @Test
  void watermarkCutsTheSourceBeforeItFinishesALaterPrepare() {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    cutShard(destination);
    deliverCopy(transfers.get(0));
    cluster.failOver(DISPATCH);
    restoreDestination();
    assertThat(readState("k")).isEqualTo("s");

    restoreCuts();

    assertThat(readState("k")).isEmpty();
    assertThat(drainOutputs()).isEmpty();
  }

  @Test
  void releaseCutsADestinationBeforeItDeliversPartOfALaterCommit() {
    TestWorker consumer = cluster.subscribeWorker(TRACKING, 1);
    assertThat(consumer.drainMessages()).containsExactly("small");
    Commit.Builder commit = leaseMessage("k", SMALL_OUTPUT, createMessage(TRACKING, "t", "held"));
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    cutShard(destination);
    deliverCall(transfers.get(0));
    assertThat(consumer.drainMessages()).containsExactly("held");

    restoreCuts();

    assertThat(drainOutputs()).containsExactly("small");
    assertThat(cluster.subscribeWorker(TRACKING, 1).drainMessages()).containsExactly("held");
  }

  @Test
  void neitherANewLeaderNorAChildRepeatsACut() {
    cutShard(destination);
    Map<RowKey, ByteString> cut = destination.cuts.get(CUT_NUMBER);
    cluster.sendMessages(BILLING, "b", "after the cut");
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();

    cluster.shards.forEach(this::cutShard);

    assertThat(destination.cuts).containsExactly(Map.entry(CUT_NUMBER, cut));
    assertThat(cluster.findShard(SPLIT_KEY).cuts).isEmpty();
  }

  private void cutShard(TestShard shard) {
    LogCatalogVersion.Builder request =
        LogCatalogVersion.newBuilder().setRouteKey(shard.range.start()).setCutNumber(CUT_NUMBER);
    RecordingCall call =
        cluster.submitRequest(
            shard.range.start(),
            Request.newBuilder().setLogCatalogVersion(request),
            TestPrincipal.BROKER);
    assertThat(call.getFinalResponse().hasCatalogVersionLogged()).isTrue();
  }

  private void restoreCuts() {
    cluster.shards.forEach(this::cutShard);
    cluster.shards.forEach(shard -> shard.restoreRows(shard.cuts.get(CUT_NUMBER)));
    restoreDestination();
  }
}
