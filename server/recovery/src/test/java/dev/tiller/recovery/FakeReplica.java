package dev.tiller.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.tiller.raft.Membership;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.replication.recovery.StoppedReplica.Omissions;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.Merge;
import dev.tiller.shard.mutation.Split;
import dev.tiller.storage.CorruptionException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A replica in memory, of the voters 1, 2 and 3, whose entries are all committed at first. */
final class FakeReplica {
  final int shardId;
  final NavigableMap<RowKey, ByteString> rows = new TreeMap<>();
  final List<Split> splits = new ArrayList<>();
  KeyRange range;
  long rangeVersion;
  Merge lastMerge;
  List<Integer> voterIds = List.of(1, 2, 3);
  long term = 2;
  long lastIndex = 100;
  long committedIndex = 100;
  boolean mayLackAcknowledgedEntries;
  Omissions omissions = Omissions.NONE;
  int damagedTable;

  FakeReplica(int shardId, KeyRange range) {
    this.shardId = shardId;
    this.range = range;
  }

  FakeReplica putRow(RowKey key, MessageLite value) {
    rows.put(key, value.toByteString());
    return this;
  }

  StoppedReplica describeLog() {
    SnapshotMetadata.Builder state =
        SnapshotMetadata.newBuilder().setMembership(Membership.newBuilder().addAllVoters(voterIds));
    return new StoppedReplica(
        shardId,
        range,
        rangeVersion,
        state.setIndex(committedIndex).setTerm(2).build(),
        state.setIndex(lastIndex).setTerm(term).build(),
        mayLackAcknowledgedEntries,
        omissions);
  }

  Iterable<Row> scanTable(int table, KeyRange scannedRange) {
    if (table == damagedTable) {
      throw new CorruptionException("block checksum mismatch");
    }
    return rows
        .subMap(RowKey.of(table, scannedRange.start()), RowKey.of(table, scannedRange.end()))
        .entrySet()
        .stream()
        .map(entry -> new Row(entry.getKey(), entry.getValue()))
        .toList();
  }
}
