package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.ShardAdminRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferralTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void deferredMessageBlocksItsKeyAcrossAFailoverAndKeepsItsAttempt() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(1));
    cluster.sendMessages(DISPATCH, "k", "first", "second");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.nack(worker.takeOnlyGrant(), createDeferral(3000));
    cluster.failOver(DISPATCH);
    worker = cluster.subscribeWorker(DISPATCH, 1);

    cluster.loop.advanceMs(2999);
    assertThat(worker.takeGrants()).isEmpty();
    cluster.loop.advanceMs(600);

    Grant grant = worker.takeOnlyGrant();
    assertThat(TestWorker.getBodies(List.of(grant))).containsExactly("first");
    assertThat(grant.getAttempt()).isEqualTo(1);
  }

  @Test
  void deferralEndsWithItsMessage() {
    cluster.sendMessages(DISPATCH, "k", "first");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    worker.nack(worker.takeOnlyGrant(), createDeferral(60_000));

    cluster.callAdmin(
        RouteKeys.getQueueStart(DISPATCH),
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance()));
    cluster.sendMessages(DISPATCH, "k", "second");

    assertThat(worker.drainMessages()).containsExactly("second");
  }

  @Test
  void deferralNeedsFeatureLevel4() {
    cluster.catalog.featureLevel = FeatureLevel.V3;
    cluster.sendMessages(DISPATCH, "k", "first");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);

    assertThat(getFailureCode(worker.nack(worker.takeOnlyGrant(), createDeferral(1))))
        .isEqualTo(FailureCode.UNSUPPORTED_VERSION);
  }

  private static Nack.Builder createDeferral(int delayMs) {
    return Nack.newBuilder().setAction(Nack.Action.DEFER).setDelayMs(delayMs);
  }
}
