package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.AbsorbShards;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RetireShard;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.KeyRange;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first shard splits off the queue {@code audit}, and absorbs that part after its deletion. */
class AbsorptionTest {
  private static final int RETRY_TIME_MS = 500;
  private static final long SPLIT_KEY = RouteKeys.getQueueStart(AUDIT);

  private final TestCluster cluster = new TestCluster();
  private final TestShard absorber = cluster.getShard(DISPATCH);
  private final TestShard billingShard = cluster.getShard(BILLING);

  @Test
  void uncommittedMergeReleasesNoHoldOfTheNextLeader() {
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();
    for (int index = 0; index < 10; index++) {
      commitOutputs(AUDIT, createMessage(BILLING, "b", "raises the part's positions"));
    }
    cluster.catalog.deleteQueue(AUDIT);
    cluster.loop.advanceMs(TestCluster.TIMING.sessionRetentionMs() * 2);
    startDrain();
    AbsorbShards absorption = retirePart();

    billingShard.setReachable(false);
    commitOutputs(DISPATCH, createMessage(BILLING, "b", "x"), createMessage(TRACKING, "t", "1"));
    TestWorker trackingWorker = cluster.subscribeWorker(TRACKING, 10);
    absorber.store.setCommitsPaused(true);
    submitAbsorption(absorption);
    billingShard.setReachable(true);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(trackingWorker.drainMessages()).containsExactly("1");

    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    billingShard.setReachable(false);
    commitOutputs(DISPATCH, createMessage(BILLING, "b", "y"), createMessage(TRACKING, "t", "2"));
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(trackingWorker.takeGrants()).isEmpty();

    billingShard.setReachable(true);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(trackingWorker.drainMessages()).containsExactly("2");
  }

  /** The late copy has the end key that the absorber had before the split, and now has again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferToTheUnsplitShardIsRefusedAfterTheMerge(boolean isSentDuringDrain) {
    List<Call> transfers = new ArrayList<>();
    absorber.transferInterceptor =
        call -> {
          if (call.getBody() instanceof TransferView) {
            transfers.add(new RecordingCall(call.getBody(), TestPrincipal.BROKER));
            call.fail(FailureCode.UNAVAILABLE, "the transfer is delayed");
          } else {
            absorber.service.onCall(call);
          }
        };
    commitOutputs(BILLING, createMessage(AUDIT, "a", "output"));
    cluster.catalog.deleteQueue(AUDIT);
    if (isSentDuringDrain) {
      startDrain();
      transfers.clear();
      cluster.loop.advanceMs(RETRY_TIME_MS);
    }
    // For the source, that equals an earlier split of which it has not heard.
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();
    absorber.setReachable(true);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(startDrain()).allMatch(call -> call.getFinalResponse().hasCatalogVersionLogged());
    cluster.loop.advanceMs(RETRY_TIME_MS);
    AbsorbShards absorption = retirePart();
    assertThat(submitAbsorption(absorption).getFinalResponse().hasFailure()).isFalse();
    absorber.range = new KeyRange(0, absorption.getNewEndKey());
    absorber.failOver();
    cluster.loop.runUntilIdle();

    assertThat(transfers).isNotEmpty();
    transfers.forEach(absorber.service::onCall);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(cluster.subscribeWorker(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, 10).drainMessages())
        .containsExactly("output");
  }

  private void commitOutputs(int queueId, OutgoingMessage... outputs) {
    cluster.sendMessages(queueId, "k", "input");
    TestWorker worker = cluster.subscribeWorker(queueId, 1);
    worker.commit(worker.takeOnlyGrant(), outputs);
  }

  private List<RecordingCall> startDrain() {
    List<RecordingCall> calls = new ArrayList<>();
    for (TestShard shard : cluster.shards) {
      Request.Builder request = Request.newBuilder();
      request.getLogCatalogVersionBuilder().setRouteKey(shard.range.start()).setNewGeneration(1);
      calls.add(cluster.submitRequest(shard.range.start(), request, TestPrincipal.BROKER));
    }
    return calls;
  }

  private AbsorbShards retirePart() {
    KeyRange range = cluster.findShard(SPLIT_KEY).range;
    Request.Builder request = Request.newBuilder();
    request
        .getTransferBuilder()
        .setRetireShard(
            RetireShard.newBuilder()
                .setStartKey(range.start())
                .setEndKey(range.end())
                .setRangeVersion(1));
    RecordingCall call = cluster.submitRequest(SPLIT_KEY, request, TestPrincipal.BROKER);
    assertThat(call.getFinalResponse().getTransfer().hasFinalRow()).isTrue();
    return AbsorbShards.newBuilder()
        .setOldEndKey(range.start())
        .setNewEndKey(range.end())
        .setRangeVersion(1)
        .addFinalRows(call.getFinalResponse().getTransfer().getFinalRow())
        .build();
  }

  private RecordingCall submitAbsorption(AbsorbShards absorption) {
    Request.Builder request = Request.newBuilder();
    request.getTransferBuilder().setAbsorbShards(absorption);
    return cluster.submitRequest(0, request, TestPrincipal.BROKER);
  }
}
