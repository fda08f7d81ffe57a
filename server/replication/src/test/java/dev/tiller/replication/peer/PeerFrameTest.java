package dev.tiller.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Barrier;
import dev.tiller.raft.Entry;
import dev.tiller.raft.Memberships;
import dev.tiller.raft.ProcessClaim;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.HistoryConflict;
import dev.tiller.raft.RaftMessage.TimeoutNow;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftMessage.VoteResponse;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.raft.Verification;
import dev.tiller.replication.fixture.Mutator;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.shard.DiskReserve;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerFrameTest {
  private PeerFrameWriter writer = new PeerFrameWriter();

  @Test
  void everyTypeOfMessageSurvivesEncoding() {
    List<ShardMessage> messages = createMessages();
    messages.forEach(writer::addMessage);

    assertThat(decodeWrittenFrame()).isEqualTo(new PeerFrame(500, DiskReserve.LOW, 36, messages));
  }

  @Test
  void frameRetainsAPayloadUntilItIsDiscarded() {
    SharedBuffer payload = SharedBuffer.allocate(Long.BYTES);
    payload.putLong(0, 42);
    List<Entry> entries = List.of(new Entry(2, 1, 1).withPayload(payload));
    writer.addMessage(createMessage(new AppendRequest(1, 1, entries, 1, 0, 0, null)));
    payload.release();

    ShardMessage.Raft decoded = (ShardMessage.Raft) decodeWrittenFrame().messages().get(0);

    assertThat(((AppendRequest) decoded.message().body()).entries().get(0).payload().getLong(0))
        .isEqualTo(42);
    assertThatThrownBy(payload::retain).hasMessageContaining("already released");
  }

  @Test
  void mutatedFrameIsRefusedOrCanBeEncodedAgain() {
    ByteString frame = encodeEveryType();
    Random random = new Random(1);

    long decodedCount =
        IntStream.range(0, 10_000)
            .filter(index -> tryDecodeFrame(Mutator.mutateBytes(frame, random)))
            .count();

    assertThat(decodedCount).isBetween(1000L, 9000L);
  }

  ByteString encodeEveryType() {
    createMessages().forEach(writer::addMessage);
    Entry entry = new Entry(2, 1, 1).withPayload(SharedBuffer.wrap(new byte[8]));
    writer.addMessage(createMessage(new AppendRequest(1, 1, List.of(entry), 1, 0, 0, null)));
    return takeWrittenFrame();
  }

  /** Returns false if {@code encoded} is malformed. */
  boolean tryDecodeFrame(ByteString encoded) {
    PeerFrame frame;
    try {
      frame = PeerFrame.decodeFrame(SharedBuffer.copyOf(encoded));
    } catch (MalformedBufferException exception) {
      return false;
    }
    for (ShardMessage message : frame.messages()) {
      writer.addMessage(message);
      assertThat(decodeWrittenFrame().messages()).singleElement().hasSameClassAs(message);
    }
    return true;
  }

  private static List<ShardMessage> createMessages() {
    Barrier barrier = Barrier.newBuilder().setReplicaId(3).setProcessId(-9).setIndex(203).build();
    SnapshotMetadata state =
        SnapshotMetadata.newBuilder().setIndex(199).addBarriers(barrier).build();
    List<Entry> entries =
        List.of(
            new Entry(201, 4, 3),
            new Entry(202, 5, 4).withMembership(Memberships.ofVoters(List.of(1, 2))),
            new Entry(203, 5, 5).withBarrier(barrier));
    return List.of(
        createMessage(new AppendRequest(200, 3, entries, 199, -7, 150, state)),
        createMessage(new HistoryConflict()),
        createMessage(new AppendResponse(1, 2, 3, 4, 5)),
        new ShardMessage.Control(PeerMessage.newBuilder().setShardId(9).build()),
        createMessage(new VoteRequest(true, 1L << 40, 6, 5)),
        createMessage(new VoteResponse(false, true, 7, Long.MIN_VALUE)),
        createMessage(new TimeoutNow()));
  }

  private static ShardMessage createMessage(RaftMessage.Body body) {
    return new ShardMessage.Raft(
        300,
        new RaftMessage(
            2, 8, -1, Verification.EMPTY, new ProcessClaim(-3, Long.MAX_VALUE, 7), body));
  }

  private PeerFrame decodeWrittenFrame() {
    return PeerFrame.decodeFrame(SharedBuffer.copyOf(takeWrittenFrame()));
  }

  private ByteString takeWrittenFrame() {
    SharedBuffer encoded = SharedBuffer.concatenate(writer.completeFrame(500, DiskReserve.LOW, 36));
    writer.discard();
    writer = new PeerFrameWriter();
    ByteString frame = encoded.copyToByteString();
    encoded.release();
    return frame;
  }
}
