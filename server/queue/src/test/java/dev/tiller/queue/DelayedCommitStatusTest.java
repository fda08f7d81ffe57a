package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a shard reports while the replies to its commits wait for another shard. */
class DelayedCommitStatusTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void reportsCommitsThatWaitForAnUnavailableShard() {
    cluster.getShard(BILLING).setReachable(false);

    for (int index = 0; index < 10; index++) {
      cluster.sendMessages(DISPATCH, "key" + index, "input");
      TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
      var call = worker.commit(worker.takeOnlyGrant(), createMessage(BILLING, "k", "output"));
      cluster.loop.advanceMs(1000);
      checkState(
          !call.isEnded() || call.getFinalResponse().hasFailure(), "commit %s succeeded", index);
    }

    assertThat(cluster.getShard(DISPATCH).service.isRefusingCommits()).isTrue();
  }

  @Test
  void reportsASingleCommitFromAfterAFailoverUntilItsOutputIsStored() {
    QueueService source = cluster.getShard(DISPATCH).service;
    cluster.sendMessages(DISPATCH, "key", "input");
    cluster.loop.advanceMs(10_000);
    cluster.getShard(BILLING).setReachable(false);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.commit(worker.takeOnlyGrant(), createMessage(BILLING, "k", "output"));

    cluster.loop.advanceMs(2000);
    assertThat(source.isRefusingCommits()).isFalse();
    cluster.loop.advanceMs(20_000);
    assertThat(source.isRefusingCommits()).isTrue();
    assertThat(source.isRefusingForwarding()).isFalse();

    cluster.getShard(BILLING).setReachable(true);
    cluster.loop.advanceMs(1000);
    assertThat(source.isRefusingCommits()).isFalse();
  }
}
