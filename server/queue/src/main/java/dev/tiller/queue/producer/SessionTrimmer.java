package dev.tiller.queue.producer;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.util.List;

/** Deletes idle anonymous sessions, one page per commit. */
public final class SessionTrimmer implements ShardComponent {
  private static final int SCANS_PER_RETENTION_TIME = 4;

  /** The default timeout of a send, after which its retries have ended. */
  private static final long UNUSED_SHARD_RETENTION_MS = 60_000;

  private final ShardRuntime runtime;
  private final ShardRow.Builder shardRow;
  private final SessionTable sessions;
  private boolean scanning;

  SessionTrimmer(ShardRuntime runtime, ShardMetadata metadata, SessionTable sessions) {
    this.runtime = runtime;
    this.sessions = sessions;
    shardRow = metadata.getRow();
  }

  /** Starts a scan if one is due. */
  @Override
  public void onTick() {
    long nowMs = shardRow.getTickClockMs();
    long intervalMs = runtime.timing.sessionRetentionMs() / SCANS_PER_RETENTION_TIME;
    if (!scanning && nowMs - shardRow.getSessionsTrimmedAtMs() >= intervalMs) {
      scanning = true;
      TableScan.scanTable(
          runtime,
          Tables.ANONYMOUS_SESSION,
          runtime.range,
          (rows, continuation) -> trimPage(rows, runtime.timing.sessionRetentionMs(), continuation),
          () -> {
            scanning = false;
            shardRow.setSessionsTrimmedAtMs(nowMs);
          });
    }
  }

  /**
   * Deletes the briefly idle sessions that producers opened for this shard's own queues, all of
   * which are deleted. Such a session has the start of the range as its route key.
   */
  public void trimShardSessions() {
    if (!scanning) {
      scanning = true;
      TableScan.scanTable(
          runtime,
          Tables.ANONYMOUS_SESSION,
          new KeyRange(runtime.range.start(), runtime.range.start() + 1),
          (rows, continuation) -> trimPage(rows, UNUSED_SHARD_RETENTION_MS, continuation),
          () -> scanning = false);
    }
  }

  /** Returns the refusal of a request for {@code session}, which has no row. */
  Response.Builder createSessionExpired(Session session, String detail) {
    Failure.Builder failure = Failures.create(FailureCode.SESSION_EXPIRED, detail).toBuilder();
    if (session.rowKey.table() == Tables.ANONYMOUS_SESSION) {
      failure.setMinIdleMs(computeMinIdleMs());
    }
    return Response.newBuilder().setFailure(failure);
  }

  /** An earlier leader, or a shard without queues, may have had a shorter retention time. */
  private long computeMinIdleMs() {
    long retentionMs = runtime.timing.sessionRetentionMs();
    return shardRow.hasTrimmedSessionUsedAtMs()
        ? Math.min(retentionMs, shardRow.getTickClockMs() - shardRow.getTrimmedSessionUsedAtMs())
        : retentionMs;
  }

  private void trimPage(List<Row> rows, long retentionMs, Runnable continuation) {
    List<Row> expiredRows =
        rows.stream()
            .filter(
                row -> isExpired(RowCodec.parseRow(SessionRow.parser(), row.value()), retentionMs))
            .toList();
    DependentTask page = new DependentTask();
    for (Row row : expiredRows) {
      page.addDependency();
      sessions.runOperation(
          row.key(),
          new DependentTask(),
          session -> {
            if (session.row != null && isExpired(session.row, retentionMs)) {
              shardRow.setTrimmedSessionUsedAtMs(
                  Math.max(
                      shardRow.getTrimmedSessionUsedAtMs(), session.row.getLastUsedTickClockMs()));
              sessions.deleteRow(session);
              runtime.metrics.expiredSessions.increment();
            }
            page.resolveDependency();
          });
    }
    page.start(
        expiredRows.isEmpty() ? continuation : () -> runtime.store.afterCommit(continuation));
  }

  private boolean isExpired(SessionRow row, long retentionMs) {
    return shardRow.getTickClockMs() - row.getLastUsedTickClockMs() > retentionMs;
  }
}
