package dev.tiller.queue.producer;

import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cache of session rows, which evicts the least recently used. */
final class SessionTable {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final Map<RowKey, Session> sessions = new HashMap<>();
  private final ReferenceLinkedOpenHashSet<Session> idleSessions =
      new ReferenceLinkedOpenHashSet<>();

  SessionTable(ShardRuntime runtime, ShardMetadata metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
  }

  /**
   * Starts {@code operation} with {@code body}, after the session's earlier operations and once its
   * row is in memory.
   */
  void runOperation(RowKey rowKey, DependentTask operation, Consumer<Session> body) {
    Session cachedSession = sessions.get(rowKey);
    Session session = cachedSession != null ? cachedSession : loadSession(rowKey, operation);
    pinSession(session);
    operation.runAfter(session.lastOperation);
    session.lastOperation = operation;
    operation.start(
        () -> {
          body.accept(session);
          pinUntilCommit(session);
          session.pinCount--;
        });
  }

  /** Returns the session if it is in memory and no operation waits for it, or else null. */
  @Nullable Session findReadySession(RowKey rowKey) {
    Session session = sessions.get(rowKey);
    return session != null && session.lastOperation != null && session.lastOperation.isFinished()
        ? session
        : null;
  }

  /** Keeps a session in memory until reads see the open batch. */
  void pinUntilCommit(Session session) {
    if (session.pinningBatch != runtime.store.getOpenBatch()) {
      session.pinningBatch = runtime.store.getOpenBatch();
      pinSession(session);
      unpinAfterCommit(session);
    }
  }

  /** Saves the read of a key that has never been used. An operation on it must follow. */
  void markAbsent(RowKey rowKey) {
    // A request may have guessed the key, in which case its absence is cached or being read.
    if (!sessions.containsKey(rowKey)) {
      addSession(rowKey);
    }
  }

  /** Stores {@code content} with the present time as that of the session's last use. */
  void writeRow(Session session, SessionRow.Builder content) {
    SessionRow row =
        session.rowKey.table() == Tables.NAMED_SESSION
            ? setNamedSessionTimes(session.row, content).build()
            : content.setLastUsedTickClockMs(metadata.getTickClockMs()).build();
    if (session.row == null) {
      runtime.store.insert(session.rowKey, row.toByteString());
    } else {
      runtime.store.put(session.rowKey, row.toByteString());
    }
    session.row = row;
  }

  void deleteRow(Session session) {
    runtime.store.delete(session.rowKey);
    session.row = null;
  }

  /** Later operations need not wait for the read, because they are ordered after this one. */
  private Session loadSession(RowKey rowKey, DependentTask operation) {
    Session session = addSession(rowKey);
    operation.addDependency();
    runtime.store.get(
        session.rowKey,
        value -> {
          session.row = value == null ? null : RowCodec.parseRow(SessionRow.parser(), value);
          operation.resolveDependency();
        });
    return session;
  }

  private Session addSession(RowKey rowKey) {
    Session session = new Session(RowCodec.copyKey(rowKey));
    sessions.put(session.rowKey, session);
    runtime.sessionMemory.addBytes(Session.HEAP_BYTES);
    return session;
  }

  private void pinSession(Session session) {
    if (session.pinCount++ == 0) {
      idleSessions.remove(session);
    }
  }

  private void unpinAfterCommit(Session session) {
    runtime.store.afterCommit(
        () -> {
          if (--session.pinCount > 0) {
            return;
          }
          if (session.row == null) {
            evictSession(session);
          } else {
            idleSessions.add(session);
          }
          while (!idleSessions.isEmpty() && runtime.sessionMemory.isExhausted()) {
            evictSession(idleSessions.removeFirst());
          }
        });
  }

  private void evictSession(Session session) {
    sessions.remove(session.rowKey);
    runtime.sessionMemory.releaseBytes(Session.HEAP_BYTES);
  }

  private SessionRow.Builder setNamedSessionTimes(
      @Nullable SessionRow previous, SessionRow.Builder content) {
    long nowMs = runtime.loop.getWallClockMs();
    if (content.getLastSequence() != (previous == null ? 0 : previous.getLastSequence())) {
      content.setLastSentAtMs(nowMs);
    } else if (content.getLastSequence() > 0 && content.getLastSentAtMs() == 0) {
      // The row of an earlier release has only this upper bound.
      content.setLastSentAtMs(content.getLastUsedAtMs());
    }
    return content.setLastUsedAtMs(nowMs);
  }
}
