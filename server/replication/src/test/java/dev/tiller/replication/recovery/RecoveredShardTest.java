package dev.tiller.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.Entry;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.format.StoredEntry;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.rows.PayloadLocation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays a damaged WAL. A record that no shard claims counts as lost for all of them. */
class RecoveredShardTest {
  private static final int APPLIED_INDEX = 86;
  private static final int TERM = 2;

  private final RecoveredShard shard = new RecoveredShard(1, new BufferMemory(1));

  RecoveredShardTest() {
    shard.setCheckpoint(
        ShardCheckpoint.newBuilder()
            .setApplied(SnapshotMetadata.newBuilder().setIndex(APPLIED_INDEX).setTerm(TERM))
            .build());
    shard.onWalDamaged();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void logIsCompleteOnlyIfAllSkippedEntriesWereRelocated(int relocatedCount) {
    shard.replayRecord(0, PayloadLocation.UNKNOWN_OFFSET, createRecord(APPLIED_INDEX + 2, TERM));
    shard.replayRecord(1, PayloadLocation.UNKNOWN_OFFSET, createRecord(APPLIED_INDEX + 3, TERM));
    for (int offset = 1; offset <= relocatedCount; offset++) {
      StoredEntry entry = createRecord(APPLIED_INDEX + offset, TERM).getEntry();
      shard.replayRecord(
          1 + offset,
          PayloadLocation.UNKNOWN_OFFSET,
          WalRecord.newBuilder().setRelocatedEntry(entry).build());
    }

    shard.finishReplay();

    assertThat(shard.getHardState().getLostRecords()).isEqualTo(relocatedCount < 3);
  }

  @Test
  void claimsItsFirstEntryIfThePredecessorWasRelocated() {
    DamagedRecord damaged = shard.deferClaim(createRecord(APPLIED_INDEX + 2, TERM));
    assertThat(damaged.isAttributed()).isFalse();

    StoredEntry predecessor = createRecord(APPLIED_INDEX + 1, TERM).getEntry();
    shard.replayRecord(
        1,
        PayloadLocation.UNKNOWN_OFFSET,
        WalRecord.newBuilder().setRelocatedEntry(predecessor).build());

    assertThat(damaged.isAttributed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unattributedRecordCountsAsLostUnlessAnAppendFollows(boolean hasLaterAppend) {
    shard.addPossibleLoss(new DamagedRecord(new Entry(APPLIED_INDEX + 9, TERM, TERM)));
    if (hasLaterAppend) {
      shard.replayRecord(1, PayloadLocation.UNKNOWN_OFFSET, createRecord(APPLIED_INDEX + 1, TERM));
    }

    shard.finishReplay();

    assertThat(shard.getHardState().getLostRecords()).isEqualTo(!hasLaterAppend);
  }

  @Test
  void refusesAnEntryThatCannotFollowItsLog() {
    assertThat(shard.claimDamagedRecord(createRecord(APPLIED_INDEX + 2, TERM - 1))).isFalse();

    shard.replayRecord(0, PayloadLocation.UNKNOWN_OFFSET, createRecord(APPLIED_INDEX + 1, TERM));
    assertThat(shard.claimDamagedRecord(createRecord(APPLIED_INDEX + 3, TERM))).isFalse();
  }

  private static WalRecord createRecord(long index, long term) {
    return WalRecord.newBuilder()
        .setEntry(StoredEntry.newBuilder().setIndex(index).setTerm(term).setPreviousTerm(term))
        .build();
  }
}
