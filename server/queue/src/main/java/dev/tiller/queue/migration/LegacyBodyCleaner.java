package dev.tiller.queue.migration;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.wire.AwaitOutbox;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import java.util.List;

/**
 * Deletes the staged bodies of data format 1 whose commits were never decided. A body has a marker
 * row until a message refers to it, which can only come from a row in its source's outbox.
 */
final class LegacyBodyCleaner {
  private final ShardRuntime runtime;

  LegacyBodyCleaner(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  void startCleaning() {
    TableScan.scanTable(runtime, Tables.BODY_MARKER, runtime.range, this::cleanPage, () -> {});
  }

  private void cleanPage(List<Row> markers, Runnable continuation) {
    DependentTask page = new DependentTask();
    for (Row marker : markers) {
      page.addDependency();
      awaitSource(marker, page);
    }
    page.start(continuation);
  }

  private void awaitSource(Row marker, DependentTask page) {
    runtime.sendTransfer(
        Longs.fromByteArray(marker.value().toByteArray()),
        TransferRequest.newBuilder().setAwaitOutbox(AwaitOutbox.getDefaultInstance()),
        response -> {
          if (response.hasFailure()) {
            runtime.scheduleTask(runtime.timing.tickMs(), () -> awaitSource(marker, page));
          } else {
            deleteIfOrphaned(marker, page);
          }
        });
  }

  private void deleteIfOrphaned(Row marker, DependentTask page) {
    runtime.store.get(
        marker.key(),
        value -> {
          if (value != null) {
            runtime.store.delete(marker.key());
            runtime.store.delete(marker.key().withTable(Tables.BODY));
          }
          page.resolveDependency();
        });
  }
}
