package dev.tiller.queue.restore;

import dev.tiller.queue.rows.EpochEnd;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowRewriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Separates a restored shard from what the old cluster did after the backup. Rows of all other
 * tables are copied unchanged. See {@code docs/internals/backup.md}.
 */
public final class QueueRowRewriter implements RowRewriter {
  /** The earliest time on the shard clock that starts a timer. */
  private static final long EXPIRED_DEADLINE_MS = 1;

  private final KeyRange range;
  private final Parameters parameters;
  private boolean hasShardRow;

  public QueueRowRewriter(KeyRange range, Parameters parameters) {
    this.range = range;
    this.parameters = parameters;
  }

  @Override
  public @Nullable Row rewriteRow(Row row) {
    return switch (row.key().table()) {
      case Tables.SHARD -> {
        hasShardRow |= row.key().equals(ShardMetadata.getRowKey(range.start()));
        ShardRow stored = RowCodec.parseRow(ShardRow.parser(), row.value());
        yield new Row(row.key(), rewriteShardRow(stored.toBuilder()).toByteString());
      }
      case Tables.KEY -> expireLease(row);
      case Tables.ANONYMOUS_SESSION -> null;
      case Tables.NAMED_SESSION -> {
        SessionRow stored = RowCodec.parseRow(SessionRow.parser(), row.value());
        yield new Row(row.key(), rewriteNamedSession(stored).toByteString());
      }
      default -> row;
    };
  }

  /** A shard that had stored nothing may still have issued epochs after the backup. */
  @Override
  public List<Row> createMissingRows() {
    if (hasShardRow) {
      return List.of();
    }
    ShardRow row = rewriteShardRow(ShardMetadata.createFirstRow());
    return List.of(new Row(ShardMetadata.getRowKey(range.start()), row.toByteString()));
  }

  /**
   * With the old secret, a lease that was granted after the backup would be neither live nor
   * revoked, so its commit would be reported as committed.
   */
  private ShardRow rewriteShardRow(ShardRow.Builder row) {
    long firstToken = parameters.raiseCounter(row.getNextToken());
    return row.setNextToken(firstToken)
        .setFirstTokenOfCluster(firstToken)
        .setNextNumber(parameters.raiseCounter(row.getNextNumber()))
        .setMaxDeletedEpoch(parameters.raiseCounter(row.getMaxDeletedEpoch()))
        // The anonymous sessions are deleted, and each may have been used until now.
        .setTrimmedSessionUsedAtMs(row.getTickClockMs())
        .setSecretHigh(parameters.secretHigh())
        .setSecretLow(parameters.secretLow())
        .clearMinCatalogVersion()
        .clearRollbackEvidence()
        .clearRetiredVersion()
        .clearMinSourceGeneration()
        .build();
  }

  /** The lease stays, because a prepared commit may need it. The first leader revokes it. */
  private static Row expireLease(Row row) {
    KeyRow stored = RowCodec.parseRow(KeyRow.parser(), row.value());
    if (!stored.hasLease()) {
      return row;
    }
    KeyRow.Builder key = stored.toBuilder();
    key.getLeaseBuilder().setDeadlineMs(EXPIRED_DEADLINE_MS);
    return new Row(row.key(), key.build().toByteString());
  }

  /** Every epoch of the old cluster is below the first one, so no producer reopens unawares. */
  private SessionRow rewriteNamedSession(SessionRow stored) {
    long epoch = parameters.raiseCounter(Math.max(stored.getEpoch(), stored.getLostEpoch()));
    SessionRow.Builder row = stored.toBuilder();
    if (stored.getLastSendEpochEnd().getLastSequence() != stored.getLastSequence()) {
      row.setLastSendEpochEnd(
          EpochEnd.newBuilder()
              .setEpoch(stored.getEpoch())
              .setLastSequence(stored.getLastSequence()));
    }
    if (stored.getFirstEpochBeforeRestore() == 0) {
      row.setFirstEpochBeforeRestore(
          stored.getFirstEpoch() == 0 ? stored.getEpoch() : stored.getFirstEpoch());
    }
    return row.setEpoch(epoch)
        .setFirstEpoch(epoch)
        .clearFirstEpochEstimated()
        .clearLostEpoch()
        .clearFenced()
        .clearOpenId()
        .clearEarlierOpenIds()
        .clearOpenNumber()
        .build();
  }
}
