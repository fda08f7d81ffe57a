package dev.tiller.replication.list;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.BulkBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.KeyValue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListBulkBatchTest {
  @Test
  void listsBecomeReadableChunksWithSummaries() {
    CheckpointStore store = TestBroker.Disk.createEmpty().store();
    List<KeyValue> rows = new ArrayList<>();
    // The positions continue from the first list into the second.
    for (int position = 0; position < 600; position++) {
      RowKey key = RowKey.ofListRow(RowKey.FIRST_LIST_TABLE, position / 300, position);
      rows.add(new KeyValue(RowKeys.encodeKey(key), ByteString.copyFromUtf8("value " + position)));
    }

    try (BulkBatch batch = new ListBulkBatch(store, () -> {})) {
      rows.forEach(row -> batch.put(row.key(), row.value()));
      batch.finish();
      batch.write();
    }

    ListReader reader =
        new ListReader(store, new ValueReader((ranges, onProgress) -> List.of(), () -> {}));
    assertThat(reader.scan(ListKeys.START_KEY, ListKeys.END_KEY, 1000, Long.MAX_VALUE).rows())
        .isEqualTo(rows);
    assertThat(
            store
                .scan(ListKeys.SUMMARY_START_KEY, ListKeys.SUMMARY_END_KEY, 1000, Long.MAX_VALUE)
                .rows())
        .map(summary -> ListKeys.getPosition(summary.key()))
        .containsExactly(255L, 299L, 555L, 599L);
  }
}
