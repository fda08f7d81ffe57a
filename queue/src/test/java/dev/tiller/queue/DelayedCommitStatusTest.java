package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** What a shard reports while the replies to its commits wait for another shard. */
class DelayedCommitStatusTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  @ExpectedToFail(
      value = "Only refused commits are counted, and these are accepted",
      withExceptions = AssertionFailedError.class)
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
}
