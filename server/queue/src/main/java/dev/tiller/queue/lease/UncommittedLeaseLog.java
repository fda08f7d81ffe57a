package dev.tiller.queue.lease;

import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.queue.ordering.Lease;
import dev.tiller.queue.rows.RevocationRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.IssuerHistory;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Records each grant that ended without committing all its messages. An issued token that is
 * neither live nor recorded here was committed, so a commit itself writes no receipt.
 */
final class UncommittedLeaseLog {
  /** What became of messages of a grant that is no longer live. */
  enum Outcome {
    COMMITTED,
    REVOKED,
    UNKNOWN
  }

  private final ShardRuntime runtime;
  private final ShardRow.Builder shardRow;
  private final IssuerHistory issuers;
  private boolean trimming;

  UncommittedLeaseLog(ShardRuntime runtime, ShardMetadata metadata) {
    this.runtime = runtime;
    issuers = metadata.getIssuers();
    shardRow = metadata.getRow();
  }

  /**
   * Moves the horizon once per retention time, and deletes the rows below it, including those that
   * an earlier leader left.
   *
   * @param minLiveToken supplies the lowest token of a live lease, or the next token
   */
  void trimIfDue(LongSupplier minLiveToken) {
    long nowMs = shardRow.getTickClockMs();
    if (nowMs - shardRow.getHorizonMovedAtMs() >= runtime.timing.revocationRetentionMs()) {
      shardRow
          .setTokenHorizon(Math.max(shardRow.getTokenHorizon(), shardRow.getNextTokenHorizon()))
          .setHorizonMovedAtMs(nowMs)
          .setNextTokenHorizon(minLiveToken.getAsLong());
    }
    long horizon = shardRow.getTokenHorizon();
    if (!trimming && shardRow.getTrimmedTokenHorizon() < horizon) {
      trimming = true;
      TableScan.scanTable(
          runtime,
          Tables.REVOCATION,
          runtime.range,
          this::trimPage,
          () -> {
            trimming = false;
            shardRow.setTrimmedTokenHorizon(horizon);
          });
    }
  }

  void recordRevocation(long routeKey, Lease lease) {
    RevocationRow row =
        RevocationRow.newBuilder().setFirstRevokedIndex(lease.getCommittedCount()).build();
    runtime.store.insert(getRowKey(routeKey, lease.firstToken), row.toByteString());
  }

  /**
   * Reports the outcome of a run's messages below {@code endIndex}. The batch that ended the grant
   * must have committed.
   */
  void readOutcome(LeaseView handle, int endIndex, Consumer<Outcome> callback) {
    runtime.store.get(
        getRowKey(handle.routeKey(), handle.firstToken()),
        value -> {
          if (value != null) {
            RevocationRow row = RowCodec.parseRow(RevocationRow.parser(), value);
            callback.accept(
                endIndex <= row.getFirstRevokedIndex() ? Outcome.COMMITTED : Outcome.REVOKED);
          } else if (handle.firstToken() < shardRow.getTokenHorizon()
              || issuers.isIssuerForgotten(handle.firstToken())) {
            callback.accept(Outcome.UNKNOWN);
          } else {
            callback.accept(Outcome.COMMITTED);
          }
        });
  }

  private void trimPage(List<Row> rows, Runnable continuation) {
    List<RowKey> expiredKeys =
        rows.stream()
            .filter(row -> getToken(row) < shardRow.getTokenHorizon())
            .map(Row::key)
            .toList();
    TableScan.deleteRows(runtime, expiredKeys, continuation);
  }

  private static long getToken(Row row) {
    long token = Tables.getLeadingNumber(row.key());
    return token != 0
        ? token
        : RowCodec.parseRow(AdminCursor.parser(), row.value()).getRedriveToken();
  }

  private static RowKey getRowKey(long routeKey, long firstToken) {
    return Tables.createKey(Tables.REVOCATION, routeKey, firstToken);
  }
}
