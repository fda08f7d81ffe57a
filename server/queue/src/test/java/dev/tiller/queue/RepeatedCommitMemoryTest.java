package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Commit;
import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

class RepeatedCommitMemoryTest extends PreparedCommitFixture {
  private static final int REPETITION_COUNT = 20_000;

  @Test
  void repetitionsThatTimeOutLeaveNothingWhileTheDestinationIsUnavailable() throws JMException {
    destination.setReachable(false);
    Commit.Builder commit = leaseMessage("k", createMessage(BILLING, "b", "output"));
    long initialCount = countLiveOutboxObjects();

    for (int index = 0; index < REPETITION_COUNT; index++) {
      worker.commit(commit);
    }
    cluster.loop.advanceMs(6000);

    assertThat(countLiveOutboxObjects() - initialCount).isLessThan(REPETITION_COUNT / 2);
    restoreDestination();
    assertThat(drainOutputs()).containsExactly("output");
  }

  /** A line of the histogram has a rank, the number of instances, their bytes and their class. */
  private static long countLiveOutboxObjects() throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {null},
                new String[] {String[].class.getName()});
    return histogram
        .toString()
        .lines()
        .filter(line -> line.contains(" dev.tiller.queue.outbox.Wait"))
        .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[1]))
        .sum();
  }
}
