package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.TRACKING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.RedriveMessages;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.RecordingCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A redrive of messages that wait in a queue's tail. */
class TailRedriveTest {
  private static final int KEY_COUNT = 700;
  private static final long SPLIT_KEY = RouteKeys.ofHash(DISPATCH, Integer.MIN_VALUE);

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);
  private final TestShard shard = cluster.getShard(DISPATCH);

  @Test
  void stepOfARedriveAdmitsOnlyTheMessagesThatItMoves() {
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);

    ShardAdminResponse response = runRedriveStep(openRedrive());

    assertThat(response.getRedriveProgress().getMovedCount()).isEqualTo(TINY_SIZES.pageRows());
    assertThat(shard.countRows(Tables.KEY)).isEqualTo(TINY_SIZES.maxReadyKeys());
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.V4, FeatureLevel.V5})
  void redriveOfATailMovesNoMessageThatReturnsAfterASplit(int level) {
    cluster.catalog.featureLevel = level;
    cluster.sendToKeys(DISPATCH, "k", 40, 0);
    ShardAdminResponse response = runRedriveStep(openRedrive());
    long movedCount = response.getRedriveProgress().getMovedCount();
    for (int step = 0; step < 8; step++) {
      response = runRedriveStep(response.getNextCursor());
      movedCount += response.getRedriveProgress().getMovedCount();
    }
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();
    TestWorker worker = cluster.subscribeWorker(TRACKING, 40);
    for (String body : worker.drainMessages()) {
      cluster.sendMessages(DISPATCH, body, body);
    }

    while (response.hasNextCursor()) {
      response = runRedriveStep(response.getNextCursor());
      movedCount += response.getRedriveProgress().getMovedCount();
    }

    assertThat(movedCount).isEqualTo(40);
  }

  private AdminCursor openRedrive() {
    return runRedriveStep(
            AdminCursor.newBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH)).build())
        .getNextCursor();
  }

  private ShardAdminResponse runRedriveStep(AdminCursor cursor) {
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder()
            .setCursor(cursor)
            .setRedriveMessages(RedriveMessages.newBuilder().setTargetQueueId(TRACKING));
    RecordingCall call =
        cluster.submitRequest(cursor.getRouteKey(), Request.newBuilder().setShardAdmin(request));
    cluster.loop.advanceMs(1000);
    return call.getFinalResponse().getShardAdmin();
  }
}
