package dev.tiller.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.raft.Entry;
import dev.tiller.raft.Memberships;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.TimeoutNow;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftMessage.VoteResponse;
import dev.tiller.raft.Verification;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.shard.DiskReserve;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerFrameTest {
  private final PeerFrameWriter writer = new PeerFrameWriter();

  @Test
  void everyTypeOfMessageSurvivesEncoding() {
    List<Entry> entries =
        List.of(
            new Entry(201, 4, 3),
            new Entry(202, 5, 4).withMembership(Memberships.ofVoters(List.of(1, 2))));
    List<ShardMessage> messages =
        List.of(
            createMessage(new AppendRequest(200, 3, entries, 199, -7, 150)),
            createMessage(new AppendResponse(1, 2, 3, 4, 5)),
            new ShardMessage.Control(PeerMessage.newBuilder().setShardId(9).build()),
            createMessage(new VoteRequest(true, 1L << 40, 6)),
            createMessage(new VoteResponse(false, true, 7, Long.MIN_VALUE)),
            createMessage(new TimeoutNow()));
    messages.forEach(writer::addMessage);

    assertThat(decodeWrittenFrame()).isEqualTo(new PeerFrame(500, DiskReserve.LOW, messages));
  }

  @Test
  void frameRetainsAPayloadUntilItIsDiscarded() {
    SharedBuffer payload = SharedBuffer.allocate(Long.BYTES);
    payload.putLong(0, 42);
    List<Entry> entries = List.of(new Entry(2, 1, 1).withPayload(payload));
    writer.addMessage(createMessage(new AppendRequest(1, 1, entries, 1, 0, 0)));
    payload.release();

    ShardMessage.Raft decoded = (ShardMessage.Raft) decodeWrittenFrame().messages().get(0);

    assertThat(((AppendRequest) decoded.message().body()).entries().get(0).payload().getLong(0))
        .isEqualTo(42);
    assertThatThrownBy(payload::retain).hasMessageContaining("already released");
  }

  private static ShardMessage createMessage(RaftMessage.Body body) {
    return new ShardMessage.Raft(300, new RaftMessage(2, 8, -1, Verification.EMPTY, body));
  }

  private PeerFrame decodeWrittenFrame() {
    SharedBuffer encoded = SharedBuffer.concatenate(writer.completeFrame(500, DiskReserve.LOW));
    writer.discard();
    PeerFrame frame = PeerFrame.decodeFrame(SharedBuffer.copyOf(encoded.copyToByteString()));
    encoded.release();
    return frame;
  }
}
