package dev.tiller.shard;

import java.util.concurrent.CompletableFuture;

/** The argument of an {@link AuditLog} event. Only the logging thread may use its future. */
public final class AuditLine {
  private final String text;
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  /** Creates a line that counts as written when the logger returns. */
  public AuditLine(String text) {
    this.text = text;
  }

  /** Lets an asynchronous appender report that the line is written only with {@code write}. */
  public void addPendingWrite(CompletableFuture<?> write) {
    written = CompletableFuture.allOf(written, write);
  }

  /** Returns a future that completes once the line is written, and fails if no output takes it. */
  public CompletableFuture<Void> getWriteResult() {
    return written;
  }

  @Override
  public String toString() {
    return text;
  }
}
