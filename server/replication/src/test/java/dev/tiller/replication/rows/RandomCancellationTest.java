package dev.tiller.replication.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RecentBatches;
import dev.tiller.transport.buffer.BufferTracker;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares replicas with a map. Each applies, releases, checkpoints and restarts at its own times,
 * and takes each entry, compacted or not, from any replica that has it.
 */
class RandomCancellationTest {
  private record SealedBatch(SharedBuffer payload, Map<RowKey, ByteString> rows) {}

  private final BufferTracker tracker = new BufferTracker();
  private final RecentBatches batches = new RecentBatches(1);
  private final TestRows leader = new TestRows();
  private final List<TestRows> replicas =
      List.of(leader, new TestRows(), new TestRows(), new TestRows());
  private final ArrayDeque<SealedBatch> uncommittedBatches = new ArrayDeque<>();
  private final List<RowKey> keys = new ArrayList<>();
  private final Map<RowKey, ByteString> writtenRows = new HashMap<>();
  private final Map<Long, ByteString> valuesByPosition = new HashMap<>();
  private Map<RowKey, ByteString> committedRows = Map.of();
  private SplittableRandom random;

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @BeforeEach
  void installTracker() {
    BufferTracker.setCurrent(tracker);
  }

  @AfterEach
  void checkForLeaks() {
    BufferTracker.setCurrent(null);
    batches.clear();
    for (TestRows replica : replicas) {
      replica.held.discardEntries();
      assertThat(replica.memory.getHeldBytes()).isZero();
    }
    assertThat(tracker.getUnreleasedCount()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasAgreeWithAMap(int seed) {
    random = new SplittableRandom(seed);
    for (int index = 0; index < 2 << seed % 6; index++) {
      keys.add(new RowKey(1 + index % 2, index / 8, ByteString.copyFrom(new byte[index % 8 * 19])));
    }
    for (int step = 0; step < 10_000; step++) {
      TestRows replica = replicas.get(random.nextInt(replicas.size()));
      switch (random.nextInt(8)) {
        case 0 -> sealBatch();
        case 1 -> commitBatch();
        case 2 -> checkLeaderReads();
        case 3 -> replicateEntries(replica, random.nextInt(8));
        case 4 -> maintainReplica(replica, random.nextInt(6 << seed / 6));
        default -> writeRow();
      }
    }
    replicas.forEach(this::checkRows);
  }

  private void maintainReplica(TestRows replica, int action) {
    switch (action) {
      case 0 -> replica.writeCheckpoint();
      case 1 -> replica.held.applyEntriesExceptNewest(random.nextInt(5));
      case 2 -> replicas.get(random.nextInt(1, replicas.size())).restart();
      case 3 -> checkRows(replica);
      default -> {
        long expiryIndex = replica.log.size() - random.nextInt(10 * action);
        List<Long> indexes = replica.releaseEntries(expiryIndex, 1000L << random.nextInt(20));
        if (replica == leader) {
          indexes.forEach(batches::releaseBatches);
          batches.trimCapacity();
        }
        replica.held.trimCapacity();
      }
    }
  }

  private void writeRow() {
    RowKey key = keys.get(random.nextInt(keys.size()));
    ByteString value = null;
    MutationType type = MutationType.DELETE;
    if (random.nextInt(5) < 2) {
      writtenRows.remove(key);
    } else {
      byte[] bytes = new byte[random.nextInt(300)];
      random.nextBytes(bytes);
      value = ByteString.copyFrom(bytes);
      boolean isInsertion = writtenRows.put(key, value) == null && random.nextInt(4) > 0;
      type = isInsertion ? MutationType.INSERT : MutationType.PUT;
    }
    long position = Payloads.addMutation(batches, type, key, value);
    valuesByPosition.put(position, value);
    assertThat(readValue(position)).isEqualTo(value);
  }

  private void sealBatch() {
    uncommittedBatches.add(new SealedBatch(batches.sealBatch(null), Map.copyOf(writtenRows)));
  }

  private void commitBatch() {
    SealedBatch batch = uncommittedBatches.poll();
    if (batch != null) {
      leader.commitEntry(batch.payload());
      committedRows = batch.rows();
    }
  }

  private void replicateEntries(TestRows replica, int maxCount) {
    int lastIndex = Math.min(leader.log.size(), replica.log.size() + maxCount);
    while (replica.log.size() < lastIndex) {
      TestRows source = replicas.get(random.nextInt(replicas.size()));
      int index = replica.log.size() + 1;
      if (index <= source.log.size()) {
        SharedBuffer payload =
            random.nextInt(4) == 0 ? source.log.get(index - 1) : source.compactEntry(index);
        replica.commitEntry(SharedBuffer.copyOf(payload.copyToByteString()));
      }
    }
  }

  private void checkLeaderReads() {
    RowKey key = keys.get(random.nextInt(keys.size()));
    assertThat(readLeaderRow(key, batches.getOpenBatch())).isEqualTo(writtenRows.get(key));
    assertThat(readLeaderRow(key, leader.log.size())).isEqualTo(committedRows.get(key));
    long position = valuesByPosition.size() - random.nextInt(300);
    assertThat(readValue(position)).isIn(null, valuesByPosition.get(position));
  }

  private void checkRows(TestRows replica) {
    replicateEntries(replica, leader.log.size());
    replica.held.applyEntries();
    keys.forEach(key -> assertThat(replica.readRow(key)).isEqualTo(committedRows.get(key)));
  }

  private ByteString readLeaderRow(RowKey key, long lastBatch) {
    long position = batches.findPosition(Payloads.encodeKey(key), lastBatch);
    return position == RowStore.NO_POSITION ? leader.readRow(key) : readValue(position);
  }

  private ByteString readValue(long position) {
    return new BufferedRow(batches.readValue(position)).copyValue();
  }
}
