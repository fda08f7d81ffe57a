package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Memberships;
import dev.tiller.raft.ProcessClaim;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.Verification;
import dev.tiller.replication.fixture.Mutator;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.SnapshotChunk;
import dev.tiller.replication.format.SnapshotOffer;
import dev.tiller.replication.format.SnapshotRow;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Damages one of the frames with which a peer creates a replica by snapshot. */
class PeerFrameFuzzTest {
  private static final int SHARD_ID = 1000;
  private static final int SENDER_ID = 2;
  private static final long START_KEY = 1L << 40;
  private static final ShardCheckpoint CHECKPOINT =
      Records.createFirstCheckpoint(
          new KeyRange(START_KEY, START_KEY + 100), Memberships.ofVoters(List.of(1, 2)), SENDER_ID);

  private int malformedCount;

  @Test
  void damagedFrameNeitherHaltsTheBrokerNorTouchesOtherRanges() {
    long installedCount = 0;
    for (int seed = 0; seed < Integer.getInteger("seedCount", 1500); seed++) {
      TestCluster cluster = new TestCluster(seed, 1, 1);
      cluster.incrementCounters(1);
      TestBroker broker = cluster.getBroker(1);
      broker.isIsolated = true;
      deliverFrames(cluster, broker);
      installedCount += broker.getMetric("snapshots.installed");
      broker.restart();
      cluster.incrementCounters(1);

      for (Row row : broker.disk.store().listRows()) {
        long key = row.key().routeKey();
        assertThat(broker.host.listRoutes())
            .filteredOn(route -> route.getStartKey() <= key && key < route.getEndKey())
            .as("owners of %s with seed %d", row.key(), seed)
            .hasSize(1);
      }
    }
    assertThat(malformedCount).isPositive();
    assertThat(installedCount).isPositive();
  }

  private void deliverFrames(TestCluster cluster, TestBroker broker) {
    List<ByteString> frames = createFrames();
    int damagedIndex = cluster.random.nextInt(frames.size());
    frames.set(damagedIndex, Mutator.mutateBytes(frames.get(damagedIndex), cluster.random));
    for (ByteString frame : frames) {
      try {
        broker.receiveFrame(SENDER_ID, frame);
      } catch (MalformedBufferException e) {
        malformedCount++;
      }
      cluster.advanceMs(100);
    }
  }

  private static List<ByteString> createFrames() {
    RaftMessage heartbeat =
        new RaftMessage(
            SENDER_ID,
            2,
            1,
            Verification.UNVERIFIED,
            new ProcessClaim(-3, 0),
            new AppendRequest(1, 1, List.of(), 0, 0, 0, null));
    SnapshotOffer.Builder offer =
        SnapshotOffer.newBuilder().setTerm(2).setBaseIndex(1).setCheckpoint(CHECKPOINT);
    List<ByteString> frames = new ArrayList<>();
    frames.add(TestBroker.encodeFrame(new ShardMessage.Raft(SHARD_ID, heartbeat)));
    for (PeerMessage.Builder message :
        List.of(
            PeerMessage.newBuilder().setSnapshotOffer(offer),
            PeerMessage.newBuilder().setSnapshotChunk(createChunk(1)),
            PeerMessage.newBuilder().setSnapshotChunk(createChunk(2).setCheckpoint(CHECKPOINT)))) {
      frames.add(
          TestBroker.encodeFrame(new ShardMessage.Control(message.setShardId(SHARD_ID).build())));
    }
    return frames;
  }

  private static SnapshotChunk.Builder createChunk(int sequence) {
    ByteString key = RowKeys.encodeBound(sequence, START_KEY);
    return SnapshotChunk.newBuilder()
        .setSequence(sequence)
        .addRows(SnapshotRow.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8("1")));
  }
}
