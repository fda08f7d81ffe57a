package dev.tiller.replication.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.MemoryStore;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RecentBatches;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BufferStackTest {
  private static final RowKey KEY = RowKey.of(1, 7);
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  private final BufferMemory memory = new BufferMemory(1);
  private final BufferStack buffers = new BufferStack(memory);
  private final MemoryStore store = new MemoryStore();

  @Test
  void insertionAndDeletionCancelAcrossAPut() {
    applyMutation(MutationType.INSERT, KEY, VALUE);
    applyMutation(MutationType.PUT, KEY, VALUE.concat(VALUE));
    applyMutation(MutationType.DELETE, KEY, ByteString.EMPTY);

    assertThat(createBatch(buffers.freezeBuffer()).getOperations()).isEmpty();
  }

  @Test
  void deletionOfAnOlderRowSurvivesAReinsertion() {
    applyMutation(MutationType.DELETE, KEY, ByteString.EMPTY);
    applyMutation(MutationType.INSERT, KEY, VALUE);
    applyMutation(MutationType.DELETE, KEY, ByteString.EMPTY);

    assertThat(createBatch(buffers.freezeBuffer()).getOperations())
        .containsExactly(new CheckpointBatch.Delete(RowKeys.encodeKey(KEY)));
  }

  @Test
  void shortLivedRowsReuseTheirMemory() {
    for (int index = 0; index < 10_000; index++) {
      applyMutation(MutationType.INSERT, RowKey.of(1, index), ByteString.copyFrom(new byte[2000]));
      applyMutation(MutationType.DELETE, RowKey.of(1, index), ByteString.EMPTY);
    }
    assertThat(memory.getTotalBytes()).isBetween(2000L, 10_000L);

    buffers.releaseBuffer(buffers.freezeBuffer());
    assertThat(memory.getTotalBytes()).isZero();
  }

  @Test
  void scanContinuesPastManyDeletions() {
    for (int index = 0; index < 10_000; index++) {
      applyMutation(MutationType.DELETE, RowKey.of(1, index), ByteString.EMPTY);
    }
    applyMutation(MutationType.PUT, RowKey.of(1, 10_000), VALUE);

    assertThat(scanRows(RowKey.of(1, 0), RowKey.of(1, 20_000), 5, 100))
        .containsExactly(new Row(RowKey.of(1, 10_000), VALUE));
  }

  @Test
  void scanStaysOrderedWhileItsIndexGrowsAndShrinks() {
    Random random = new Random(1);
    TreeMap<RowKey, Row> model = new TreeMap<>();
    for (int round = 0; round < 40; round++) {
      for (int count = 0; count < 500; count++) {
        Row row =
            new Row(
                RowKey.of(1, random.nextInt(5000)),
                ByteString.copyFrom(new byte[random.nextInt(40)]));
        boolean isNew = model.put(row.key(), row) == null;
        applyMutation(isNew ? MutationType.INSERT : MutationType.PUT, row.key(), row.value());
      }
      RowKey start = RowKey.of(1, round % 8 == 7 ? 0 : random.nextInt(5000));
      RowKey end = RowKey.of(1, round % 8 == 7 ? 5000 : start.routeKey() + 1000);
      model
          .subMap(start, end)
          .keySet()
          .forEach(key -> applyMutation(MutationType.DELETE, key, ByteString.EMPTY));
      model.subMap(start, end).clear();

      RowKey from = RowKey.of(1, random.nextInt(2500));
      RowKey to = RowKey.of(1, from.routeKey() + 3000);
      assertThat(scanRows(from, to, 300, 1 << 20))
          .isEqualTo(List.copyOf(model.subMap(from, to).values()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readsAgreeWithASortedMapAcrossCheckpoints(int seed) {
    Random random = new Random(seed);
    TreeMap<RowKey, ByteString> model = new TreeMap<>();
    ArrayDeque<WriteBuffer> frozenBuffers = new ArrayDeque<>();
    for (int step = 0; step < 20_000; step++) {
      mutateRow(random, model);
      RowKey key = drawKey(random);
      assertThat(readRow(key)).isEqualTo(model.get(key));
      int action = random.nextInt(100 * seed * seed);
      if (action == 0) {
        frozenBuffers.add(buffers.freezeBuffer());
      } else if (action == 1 && !frozenBuffers.isEmpty()) {
        store.write(createBatch(frozenBuffers.getFirst()));
        buffers.releaseBuffer(frozenBuffers.removeFirst());
      } else if (action < 8) {
        RowKey end = RowKey.of(key.table(), key.routeKey() + 1 + random.nextInt(20));
        List<Row> expectedRows = new ArrayList<>();
        model.subMap(key, end).forEach((rowKey, value) -> expectedRows.add(new Row(rowKey, value)));
        assertThat(scanRows(key, end, 1 + random.nextInt(8), 1 + random.nextInt(2000)))
            .isEqualTo(expectedRows);
      }
    }
  }

  private void mutateRow(Random random, TreeMap<RowKey, ByteString> model) {
    RowKey key = drawKey(random);
    if (random.nextInt(5) < 2) {
      model.remove(key);
      applyMutation(MutationType.DELETE, key, ByteString.EMPTY);
      return;
    }
    byte[] bytes = new byte[random.nextInt(random.nextInt(200) == 0 ? 100_000 : 300)];
    random.nextBytes(bytes);
    ByteString value = ByteString.copyFrom(bytes);
    boolean isInsertion = model.put(key, value) == null && random.nextInt(4) > 0;
    applyMutation(isInsertion ? MutationType.INSERT : MutationType.PUT, key, value);
  }

  private static RowKey drawKey(Random random) {
    String suffix = (random.nextBoolean() ? "\0" : "éé").repeat(random.nextInt(4));
    return new RowKey(
        1 + random.nextInt(2), random.nextInt(40) - 1, ByteString.copyFromUtf8(suffix));
  }

  private void applyMutation(MutationType type, RowKey key, ByteString value) {
    RecentBatches batches = new RecentBatches(1);
    Payloads.addMutation(batches, type, key, value);
    Payloads.applyMutations(
        buffers, new MutationDecoder().reset(Payloads.takePayload(batches, null)));
  }

  private ByteString readRow(RowKey key) {
    BufferedRow row = buffers.findRow(Payloads.encodeKey(key));
    return row != null ? row.copyValue() : store.multiGet(List.of(RowKeys.encodeKey(key))).get(0);
  }

  private List<Row> scanRows(RowKey from, RowKey to, int maxRows, int maxBytes) {
    List<Row> rows = new ArrayList<>();
    for (RowKey next = from; next != null; ) {
      ScanResult page = buffers.startScan(next, to, maxRows, maxBytes).readPage(store, () -> {});
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(maxRows);
      rows.addAll(page.rows());
      next = page.nextKey();
    }
    return rows;
  }

  private static CheckpointBatch createBatch(WriteBuffer buffer) {
    CheckpointBatch batch = new CheckpointBatch();
    buffer.addToBatch(batch);
    return batch;
  }
}
