package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverdueLeaseTest {
  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);
  private final TestWorker lateWorker = cluster.subscribeWorker(DISPATCH, 1);
  private Grant grant;

  @BeforeEach
  void passDeadlineBehindReadyKeys() {
    List.of("a", "b", "c").forEach(key -> cluster.sendMessages(DISPATCH, key, key));
    grant = lateWorker.takeOnlyGrant();
    cluster.loop.advanceMs(grant.getLeaseMs() + 1);
    assertThat(cluster.metrics.expiredLeases.count()).isZero();
  }

  @Test
  void lateCommitIsRejectedBeforeTheExpiryIsRecorded() {
    assertThat(getFailureCode(lateWorker.commit(grant))).isEqualTo(FailureCode.LEASE_EXPIRED);

    cluster.loop.advanceMs(200);
    assertThat(cluster.metrics.expiredLeases.count()).isEqualTo(1);
  }

  @Test
  void messageIsRedeliveredAsSoonAsItsQueueRunsOutOfReadyKeys() {
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("b", "c", "a");
  }

  @Test
  void expiryIsRecordedWithoutAnyWorker() {
    cluster.loop.advanceMs(200);

    assertThat(cluster.metrics.expiredLeases.count()).isEqualTo(1);
  }
}
