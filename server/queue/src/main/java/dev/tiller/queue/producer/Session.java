package dev.tiller.queue.producer;

import dev.tiller.protocol.wire.SessionId;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/** A producer session's row in memory, or the knowledge that there is none. */
final class Session {
  /** The heap size of a session with a typical name and its index entries. */
  static final int HEAP_BYTES = 400;

  final RowKey rowKey;

  /** Null if the session does not exist. */
  @Nullable SessionRow row;

  /** The operations that wait or run, and the uncommitted batches that have used it. */
  int pinCount;

  /** The last batch that has pinned the session. */
  long pinningBatch;

  @Nullable DependentTask lastOperation;

  Session(RowKey rowKey) {
    this.rowKey = rowKey;
  }

  static RowKey getRowKey(SessionId id) {
    return id.getName().isEmpty()
        ? Tables.createKey(Tables.ANONYMOUS_SESSION, id.getRouteKey(), id.getNumber())
        : new RowKey(Tables.NAMED_SESSION, id.getRouteKey(), id.getNameBytes());
  }
}
