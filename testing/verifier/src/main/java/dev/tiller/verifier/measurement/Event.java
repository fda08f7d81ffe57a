package dev.tiller.verifier.measurement;

/** What a run counts, warm-up and drain included. */
public enum Event {
  SAVED_SEND,
  /** A send that failed with a definite refusal. */
  REFUSED_SEND,
  /** A scheduled send that was never made, because back-pressure lasted beyond its step. */
  SKIPPED_SEND,
  /** A repeated send that was answered as a duplicate. */
  RESEND,
  /** A repeated send that was answered as newly saved, which is a violation. */
  UNDETECTED_RESEND,
  OPENED_SESSION,
  DELIVERY,
  COMMIT,
  COMMITTED_OUTPUT,
  /** A commit that failed with a definite refusal, usually because its lease had expired. */
  REJECTED_COMMIT,
  /** A send or commit whose outcome the client never learned. */
  UNKNOWN_OUTCOME
}
