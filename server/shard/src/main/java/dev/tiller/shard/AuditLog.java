package dev.tiller.shard;

import com.google.protobuf.MessageOrBuilder;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs administrative changes. A line precedes the commit of its change, so a crash can leave a
 * line without a change but no change without a line. Thread-safe.
 */
public final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);

  private AuditLog() {}

  /** Logs like {@link #writeLine} a change in the open batch, which waits for the line. */
  public static void recordChange(
      RowStore store, Principal principal, String action, MessageOrBuilder parameters) {
    store.addPrecondition(writeLine(principal, action, parameters));
  }

  /**
   * Logs one line for an accepted change, which must wait for the result.
   *
   * @param action must contain no unvalidated text
   * @param parameters are escaped and truncated, and must contain no secret
   * @return see {@link AuditLine#getWriteResult}
   */
  public static CompletableFuture<Void> writeLine(
      Principal principal, String action, MessageOrBuilder parameters) {
    AuditLine line =
        new AuditLine(
            "principal=%s action=%s %s"
                .formatted(principal.getName(), action, AuditParameters.formatMessage(parameters)));
    LOGGER.info("Audit: {}", line);
    return line.getWriteResult();
  }
}
