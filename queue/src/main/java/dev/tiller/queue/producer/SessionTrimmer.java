package dev.tiller.queue.producer;

import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.Operation;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import java.util.List;

/** Deletes idle anonymous sessions, one page per commit. */
public final class SessionTrimmer {
  private static final int SCANS_PER_RETENTION_TIME = 4;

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
  public void onTick() {
    long nowMs = shardRow.getTickClockMs();
    long intervalMs = runtime.timing.sessionRetentionMs() / SCANS_PER_RETENTION_TIME;
    if (!scanning && nowMs - shardRow.getSessionsTrimmedAtMs() >= intervalMs) {
      scanning = true;
      TableScan.scanTable(
          runtime,
          Tables.ANONYMOUS_SESSION,
          runtime.range,
          this::trimPage,
          () -> {
            scanning = false;
            shardRow.setSessionsTrimmedAtMs(nowMs);
          });
    }
  }

  private void trimPage(List<Row> rows, Runnable continuation) {
    List<Row> expiredRows =
        rows.stream()
            .filter(row -> isExpired(RowCodec.parseRow(SessionRow.parser(), row.value())))
            .toList();
    Operation page = new Operation();
    for (Row row : expiredRows) {
      page.addDependency();
      sessions.runOperation(
          row.key(),
          new Operation(),
          session -> {
            if (session.row != null && isExpired(session.row)) {
              sessions.deleteRow(session);
              runtime.metrics.expiredSessions.increment();
            }
            page.resolveDependency();
          });
    }
    page.start(
        expiredRows.isEmpty() ? continuation : () -> runtime.store.afterCommit(continuation));
  }

  private boolean isExpired(SessionRow row) {
    return shardRow.getTickClockMs() - row.getLastUsedTickClockMs()
        > runtime.timing.sessionRetentionMs();
  }
}
