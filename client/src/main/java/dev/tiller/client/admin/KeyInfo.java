package dev.tiller.client.admin;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The condition of an ordering key and of its first message, the head.
 *
 * @param key null for an unkeyed message
 * @param messageCount leaves out delayed messages
 * @param headMessageId empty if {@code messageCount} is 0
 * @param headReference opaque, URL-safe text for {@link MessageAdmin#retryHead} and {@link
 *     MessageAdmin#discardHead}
 * @param lastError the error of the head's last failed attempt, or empty
 * @param holderWorkerId the ID of the worker that holds the lease, or empty
 * @param holderPrincipal the name of that worker's token
 * @param remaining the time until the lease expires, the backoff ends or the first delayed message
 *     is due
 */
public record KeyInfo(
    @Nullable String key,
    Status status,
    long messageCount,
    String headMessageId,
    String headReference,
    Duration headAge,
    int failedAttempts,
    String lastError,
    String holderWorkerId,
    String holderPrincipal,
    Duration leaseAge,
    Duration remaining) {

  /** What a key is waiting for. */
  public enum Status {
    /** It has no message. */
    EMPTY,
    /** It waits for a worker with a free slot. */
    READY,
    /** A worker holds its lease. */
    LEASED,
    /** Its head has failed and waits for the next attempt. */
    BACKOFF,
    /** Its head has failed and waits for an operator to retry or discard it. */
    PARKED,
    /** Its last commit has outputs that their destination has not yet stored. */
    AWAITING_OUTPUTS,
    /** Its head is an output of a commit whose other outputs are not yet stored. */
    HELD,
    /** It has only delayed messages. */
    DELAYED,
    /** A newer broker reported a status that this client does not know. */
    UNRECOGNIZED
  }
}
