package dev.tiller.shard;

import com.google.protobuf.MessageOrBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs administrative changes. A line precedes the commit of its change, so a crash can leave a
 * line without a change but no change without a line. Thread-safe.
 */
public final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);

  private AuditLog() {}

  /**
   * Logs one line for an accepted change.
   *
   * @param action must contain no unvalidated text
   * @param parameters are escaped and truncated, and must contain no secret
   */
  public static void recordChange(Principal principal, String action, MessageOrBuilder parameters) {
    if (LOGGER.isInfoEnabled()) {
      LOGGER.info(
          "Audit: principal={} action={} {}",
          principal.getName(),
          action,
          AuditParameters.formatMessage(parameters));
    }
  }
}
