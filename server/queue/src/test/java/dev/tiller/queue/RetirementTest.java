package dev.tiller.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import org.junit.jupiter.api.Test;

class RetirementTest {
  private final TestCluster cluster = new TestCluster();
  private final TestShard shard = cluster.getShard(TestCluster.TRACKING);

  @Test
  void shardIsEmptyUntilItHasAMessage() {
    assertThat(isReportedEmpty()).isTrue();

    cluster.sendMessages(TestCluster.TRACKING, "key", "body");

    assertThat(isReportedEmpty()).isFalse();
  }

  @Test
  void shardWithOnlyAnEndedIsolationClaimIsEmpty() {
    long lockKey = TestCluster.getRouteKey(TestCluster.TRACKING, "lock");
    Request.Builder request = Request.newBuilder();
    request
        .getTransferBuilder()
        .getAcquireIsolationLockBuilder()
        .setLockKey(lockKey)
        .getClaimBuilder()
        .setClaimId(1);
    cluster.submitRequest(lockKey, request, TestPrincipal.BROKER);

    // The first query tells the shard that it has no queue.
    isReportedEmpty();
    cluster.loop.advanceMs(60_000);

    assertThat(isReportedEmpty()).isTrue();
  }

  private boolean isReportedEmpty() {
    Request.Builder request = Request.newBuilder();
    request
        .getTransferBuilder()
        .getRetireShardBuilder()
        .setStartKey(shard.range.start())
        .setEndKey(shard.range.end());
    RecordingCall call = cluster.submitRequest(shard.range.start(), request, TestPrincipal.BROKER);
    cluster.loop.runUntilIdle();
    Response response = call.getFinalResponse();
    return !response.hasFailure() && response.hasTransfer();
  }
}
