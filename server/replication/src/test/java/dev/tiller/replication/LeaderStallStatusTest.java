package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ShardContext;
import dev.tiller.shard.replica.ReplicaStatus.Stall;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LeaderStallStatusTest {
  private static final int UNUSED_TABLE = 9;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);
  private final ShardContext context = leader.findService(SHARD_ID).context;

  @Test
  void reportsThatSendsAreRefusedForACheckpoint() {
    stallCheckpoint(1);

    verifyStall(Stall.WRITE, leader.checkpointThread::resume);
  }

  @Test
  void reportsThatSendsAreDelayedForACheckpoint() {
    stallCheckpoint(0.5);
    assertThat(context.store().isOverloaded()).isFalse();
    context.waits().addCondition(Wait.Stage.ADMISSION, () -> true);

    verifyStall(Stall.WRITE, leader.checkpointThread::resume);
  }

  @Test
  void reportsAReadThatDoesNotComplete() {
    leader.readThread.pause();
    context.store().get(createKey(0), value -> {});

    verifyStall(Stall.READ, leader.readThread::resume);
  }

  @Test
  void reportsAServiceThatDoesNotRecover() {
    AtomicBoolean recovering = new AtomicBoolean(true);
    context.waits().addCondition(Wait.Stage.RECOVERY, recovering::get);

    verifyStall(Stall.RECOVERY, () -> recovering.set(false));
  }

  @Test
  void reportsAServiceThatRefusesCommits() {
    leader.findService(SHARD_ID).isRefusingCommits = true;

    assertThat(getStall()).isEqualTo(Stall.OUTPUT_SPACE);
  }

  @Test
  void reportsAServiceThatRefusesForwarding() {
    leader.findService(SHARD_ID).isRefusingForwarding = true;

    assertThat(getStall()).isEqualTo(Stall.FORWARDING_SPACE);
  }

  private void stallCheckpoint(double writePressure) {
    leader.checkpointThread.pause();
    for (int index = 0; context.store().getWritePressure() < writePressure; index++) {
      context.store().put(createKey(index), ByteString.copyFrom(new byte[500]));
      cluster.advanceMs(100);
    }
  }

  private void verifyStall(Stall expected, Runnable endStall) {
    cluster.advanceMs(1000);
    assertThat(getStall()).isEqualTo(Stall.NONE);
    cluster.advanceMs(2000);
    assertThat(getStall()).isEqualTo(expected);
    endStall.run();
    cluster.advanceMs(2000);
    assertThat(getStall()).isEqualTo(Stall.NONE);
  }

  private static RowKey createKey(int index) {
    return new RowKey(UNUSED_TABLE, 0, ByteString.copyFromUtf8("row" + index));
  }

  private Stall getStall() {
    return leader.listReplicas().get(0).stall();
  }
}
