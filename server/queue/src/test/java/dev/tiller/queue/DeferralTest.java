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
import dev.tiller.queue.runtime.Tables;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 50})
  void keysThatAreDeferredAgainAndAgainDoNotStarveTheTail(int delayMs) {
    cluster.sendToKeys(DISPATCH, "deferred", 300, 0);
    cluster.loop.advanceMs(TestCluster.TIMING.tickMs());
    cluster.sendToKeys(DISPATCH, "tail", 20, 0);
    assertThat(cluster.getShard(DISPATCH).countRows(Tables.TAIL)).isEqualTo(20);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);

    int committedCount = 0;
    for (int grantCount = 0; grantCount < 1000; grantCount++) {
      Grant grant = worker.takeOnlyGrant();
      if (TestWorker.getBodies(List.of(grant)).get(0).startsWith("tail")) {
        worker.commit(grant);
        committedCount++;
      } else {
        worker.nack(grant, createDeferral(delayMs));
      }
      cluster.loop.advanceMs(1);
      worker.addCredit(1);
    }

    assertThat(committedCount).isEqualTo(20);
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
