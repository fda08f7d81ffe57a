package dev.tiller.client;

/**
 * Why an operation did not succeed. Every code except {@link #OUTCOME_UNKNOWN} is a refusal: the
 * operation has not taken effect and never will. The HTTP API uses the same names.
 */
public enum ErrorCode {
  /** The operation may have taken effect, or may still do so. */
  OUTCOME_UNKNOWN,
  /** No leader was reachable before the timeout, or the client was closed. */
  UNAVAILABLE,
  /** A broker, a queue or the client's send buffer stayed full until the timeout. */
  OVERLOADED,
  /** A parameter is malformed or out of range. */
  INVALID_REQUEST,
  /** A size or count is above its limit. */
  TOO_LARGE,
  /** The queue does not exist. */
  QUEUE_NOT_FOUND,
  /** The producer name was opened again, so this epoch can no longer send. */
  FENCED_EPOCH,
  /** A send skips a sequence, or a commit skips an earlier message of its key. */
  SEQUENCE_GAP,
  /**
   * The producer was never opened, was deleted, or has stopped at a failed send. An earlier call
   * with the same sequence may have stored the message.
   */
  SESSION_EXPIRED,
  /**
   * The lease has ended. For a commit, it ended without one, and the message is delivered again. A
   * renewal or nack also gets this code after a successful commit.
   */
  LEASE_EXPIRED,
  /**
   * The queue has trimmed its records from the creation time of an idempotent send. This call
   * stored nothing, but an earlier call with the same idempotency key may have.
   */
  IDEMPOTENCY_KEY_EXPIRED,
  /** The token is missing, unknown or revoked. */
  UNAUTHENTICATED,
  /** The token lacks a right that the operation needs. */
  PERMISSION_DENIED,
  /** The cluster holds its maximum number of queues, producer names or tokens. */
  QUOTA_EXCEEDED,
  /**
   * The feature needs {@code tiller cluster upgrade}, or the client and the broker have no protocol
   * version in common.
   */
  UNSUPPORTED_VERSION,
  /** The broker, token, producer or key of an administrative operation does not exist. */
  NOT_FOUND,
  /**
   * An administrative operation conflicts with the current state, or an idempotency key was used
   * for other content.
   */
  CONFLICT,
  /** An HTTP request lacks its guard against late copies. This client always sends the guard. */
  GUARD_REQUIRED
}
