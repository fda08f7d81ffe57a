package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.ScanResult;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Reads every stored row of {@code range}, and then runs one of two callbacks on {@code loop}. */
public record RangeVerifier(
    OpenStorage storage,
    Executor loop,
    KeyRange range,
    Runnable onIntact,
    Consumer<CorruptionException> onDamage) {
  private static final int PAGE_BYTES = 1 << 20;

  /** Starts to read, with one page in flight. */
  public void start() {
    readTable(1);
  }

  private void readTable(int table) {
    readPage(table, RowKeys.encodeBound(table, range.start()));
  }

  private void readPage(int table, ByteString startKey) {
    ByteString endKey = RowKeys.encodeBound(table, range.end());
    storage.submitRead(
        () -> storage.getStore().scanOnce(startKey, endKey, PAGE_BYTES),
        loop,
        page -> onPageRead(table, page),
        onDamage);
  }

  private void onPageRead(int table, ScanResult page) {
    if (page.limitReached()) {
      readPage(table, page.getResumeKey());
    } else if (table < RowKey.MAX_TABLE) {
      readTable(table + 1);
    } else {
      onIntact.run();
    }
  }
}
