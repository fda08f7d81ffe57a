package dev.tiller.replication.rows;

import static dev.tiller.shard.mutation.MutationType.DELETE;
import static dev.tiller.shard.mutation.MutationType.INSERT;
import static dev.tiller.shard.mutation.MutationType.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RecentBatches;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CommittedEntryBufferTest {
  private static final RowKey KEY = RowKey.of(1, 7);
  private static final ByteString BODY = ByteString.copyFrom(new byte[2000]);
  private static final ByteString STATE = ByteString.copyFromUtf8("state");
  private static final long UNLIMITED_BYTES = 1L << 40;

  private final RecentBatches batches = new RecentBatches(1);
  private final TestRows leader = new TestRows();

  @AfterEach
  void releaseBatches() {
    batches.clear();
  }

  @Test
  void insertionIsHeldUntilItsDeletionAndNeverReachesTheWriteBuffer() {
    commitMutation(INSERT, KEY, BODY);
    commitMutation(PUT, KEY, BODY);
    assertThat(leader.releaseEntries(0, UNLIMITED_BYTES)).containsExactly(1L);

    commitMutation(DELETE, KEY, ByteString.EMPTY);

    assertThat(leader.releaseEntries(0, UNLIMITED_BYTES)).containsExactly(2L, 3L);
    assertThat(leader.memory.getTotalBytes()).isZero();
  }

  @Test
  void smallInsertionIsNotHeld() {
    commitMutation(INSERT, KEY, STATE);

    assertThat(leader.releaseEntries(0, UNLIMITED_BYTES)).containsExactly(1L);
  }

  @Test
  void expiredInsertionStillCancelsInTheWriteBuffer() {
    commitMutation(INSERT, KEY, BODY);
    commitMutation(PUT, KEY, STATE);
    assertThat(leader.releaseEntries(2, UNLIMITED_BYTES)).containsExactly(1L, 2L);
    assertThat(leader.readRow(KEY)).isEqualTo(STATE);

    commitMutation(DELETE, KEY, ByteString.EMPTY);
    leader.held.applyEntries();

    assertThat(leader.buffers.findRow(Payloads.encodeKey(KEY))).isNull();
  }

  @Test
  void checkpointedInsertionIsDeletedAndCanStillBeOmitted() {
    commitMutation(INSERT, KEY, BODY);
    leader.writeCheckpoint();
    assertThat(leader.releaseEntries(0, UNLIMITED_BYTES)).isEmpty();

    commitMutation(DELETE, KEY, ByteString.EMPTY);
    leader.writeCheckpoint();

    assertThat(leader.readRow(KEY)).isNull();
    assertThat(leader.compactEntry(1).getLength()).isLessThan(16);
  }

  @Test
  void deletionOfAnOmittedInsertionLeavesNoTombstoneEvenAfterACheckpoint() {
    commitMutation(INSERT, KEY, BODY);
    commitMutation(DELETE, KEY, ByteString.EMPTY);
    TestRows follower = new TestRows();

    follower.commitEntry(leader.compactEntry(1));
    follower.writeCheckpoint();
    follower.releaseEntries(0, UNLIMITED_BYTES);
    follower.commitEntry(leader.compactEntry(2));
    follower.held.applyEntries();

    assertThat(follower.buffers.findRow(Payloads.encodeKey(KEY))).isNull();
  }

  @Test
  void rewrittenRowAndRowOfAnotherTableAreNotOmitted() {
    RowKey otherKey = RowKey.of(TestRows.UNOMITTED_TABLE, 7);
    commitMutation(INSERT, KEY, BODY);
    commitMutation(PUT, KEY, BODY);
    commitMutation(INSERT, otherKey, BODY);
    commitMutation(DELETE, KEY, ByteString.EMPTY);
    commitMutation(DELETE, otherKey, ByteString.EMPTY);

    assertThat(List.of(1, 2, 3))
        .allMatch(index -> leader.compactEntry(index).getLength() > BODY.size());
  }

  @Test
  void backlogDisplacesHeldEntries() {
    long bufferBytes = 100_000;
    for (int index = 0; leader.memory.getWriteBufferBytes() < 2 * bufferBytes; index++) {
      assertThat(leader.memory.getTotalBytes()).isLessThan(2 * bufferBytes);
      commitMutation(INSERT, RowKey.of(1, index), BODY);
      leader.releaseEntries(0, bufferBytes);
      assertThat(leader.memory.getHeldBytes()).isLessThan(bufferBytes);
    }

    assertThat(leader.memory.getHeldBytes()).isZero();
  }

  @Test
  void frameThatSeveralEntriesPinIsCountedOnce() {
    Payloads.addMutation(batches, PUT, KEY, STATE);
    SharedBuffer payload = Payloads.takePayload(batches, null);
    SharedBuffer frame = SharedBuffer.allocate(65_536);
    frame.putBytes(0, payload, 0, payload.getLength());

    leader.commitEntry(frame.slice(0, payload.getLength()));
    leader.commitEntry(frame.slice(0, payload.getLength()));
    frame.release();

    assertThat(leader.memory.getTotalBytes()).isBetween(65_536L, 66_536L);
    leader.held.discardEntries();
    assertThat(leader.memory.getTotalBytes()).isZero();
  }

  private void commitMutation(MutationType type, RowKey key, ByteString value) {
    Payloads.addMutation(batches, type, key, value);
    leader.commitEntry(batches.sealBatch(null));
  }
}
