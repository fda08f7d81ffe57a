package dev.tiller.queue.merge;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.RetireShard;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Handles {@link RetireShard}. A shard is empty if no table has a row, except those that describe
 * the shard itself, the counts of its queues and their ended leases. A new table therefore counts
 * without a change here.
 */
public final class ShardRetirer {
  private static final Set<Integer> IGNORED_TABLES =
      Set.of(
          Tables.SHARD,
          Tables.QUEUE,
          // All queues of the range are deleted, so a merge answers their handles as unknown.
          Tables.REVOCATION,
          Tables.WATERMARK,
          Tables.TOKEN_ISSUER,
          Tables.EARLIER_WATERMARKS);

  private final ShardRuntime runtime;
  private final ShardRow.Builder row;
  private final Runnable onUnused;
  private boolean isBusy;

  /** The scans see every batch up to this one. */
  private long scannedBatch;

  /** The call whose scans have found no row, until the next seal decides it. */
  private @Nullable Call scannedCall;

  /** {@code onUnused} runs whenever the controller reports that the shard has no living queue. */
  public ShardRetirer(ShardRuntime runtime, ShardMetadata metadata, Runnable onUnused) {
    this.onUnused = onUnused;
    this.runtime = runtime;
    row = metadata.getRow();
  }

  /** Handles a broker's request. */
  public void onRetireShard(Call call) {
    RetireShard request = getRequest(call);
    long version = request.getRangeVersion();
    if (request.getStartKey() != runtime.range.start()) {
      call.fail(runtime.createWrongShard());
    } else if (isBusy) {
      call.fail(FailureCode.UNAVAILABLE, "an earlier request to retire the shard is running");
    } else if (request.getEndKey() != runtime.range.end()
        || !row.getLegacyDelaysMigrated()
        || (version != 0 && version <= getLastEndedVersion())) {
      refuseRetirement(call);
    } else if (version == 0) {
      onUnused.run();
      // The controller repeats this query for a shard that stays, so it writes no log entry.
      scanTables(
          call, streamDataTables().iterator(), () -> call.respond(FinalRows.createAnswer(row)));
    } else {
      isBusy = true;
      runtime.store.afterCommit(
          () -> {
            scannedBatch = runtime.store.getCommittedBatch();
            scanTables(
                call,
                streamDataTables().iterator(),
                () -> {
                  scannedCall = call;
                  runtime.store.requestCommit();
                });
          });
    }
  }

  /** Call it after every other write of the seal, except that of the shard row. */
  public void beforeSeal() {
    Call call = scannedCall;
    if (call == null) {
      return;
    }
    scannedCall = null;
    long version = getRequest(call).getRangeVersion();
    if (streamDataTables()
            .anyMatch(table -> runtime.store.getLastBatchOfTable(table) > scannedBatch)
        || !runtime.store.tryRestartService()) {
      refuseRetirement(call);
    } else {
      row.setRetiredVersion(version);
      runtime.respondAfterCommit(call, FinalRows.createAnswer(row));
    }
  }

  private void scanTables(Call call, PrimitiveIterator.OfInt tables, Runnable onEmpty) {
    if (tables.hasNext()) {
      scanTable(
          call,
          RowKey.of(tables.nextInt(), runtime.range.start()),
          () -> scanTables(call, tables, onEmpty));
    } else {
      onEmpty.run();
    }
  }

  private void scanTable(Call call, RowKey from, Runnable onEmpty) {
    TableScan.scanPage(
        runtime,
        from,
        runtime.range.end(),
        1,
        page -> {
          RowKey nextKey = page.nextKey();
          if (!page.rows().isEmpty()) {
            refuseRetirement(call);
          } else if (nextKey != null) {
            scanTable(call, nextKey, onEmpty);
          } else {
            onEmpty.run();
          }
        });
  }

  /** The controller then gives the range to new queues, so a late copy must be refused too. */
  private void refuseRetirement(Call call) {
    long version = getRequest(call).getRangeVersion();
    if (version == 0) {
      call.respond(Response.newBuilder());
      return;
    }
    isBusy = false;
    row.setRefusedRetirementVersion(Math.max(row.getRefusedRetirementVersion(), version));
    runtime.respondAfterCommit(call, Response.newBuilder());
  }

  /** A split may have started this shard at the key of one that an earlier attempt retired. */
  private long getLastEndedVersion() {
    return Math.max(row.getRefusedRetirementVersion(), row.getMerges().getRangeVersion());
  }

  private static IntStream streamDataTables() {
    return IntStream.rangeClosed(1, RowKey.MAX_TABLE)
        .filter(table -> !IGNORED_TABLES.contains(table));
  }

  private static RetireShard getRequest(Call call) {
    return call.getRequest().getTransfer().getRetireShard();
  }
}
