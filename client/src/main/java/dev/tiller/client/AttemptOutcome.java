package dev.tiller.client;

/** How one call of a handler has ended. */
public enum AttemptOutcome {
  /** Its effects are committed. */
  COMMITTED,
  /** Its commit, or the nack that carried its decision, was refused or never sent. */
  COMMIT_FAILED,
  /** Its commit, or the nack that carried its decision, may have taken effect. */
  COMMIT_UNKNOWN,
  /** The handler threw, or its stage failed. */
  HANDLER_FAILED,
  /** The handler called {@link Transaction#nack}. */
  NACKED,
  /** The handler called {@link Transaction#defer}. */
  DEFERRED,
  /** The handler called {@link Transaction#deadLetter}. */
  DEAD_LETTERED,
  /** The handler called {@link Transaction#park}. */
  PARKED,
  /** The handler called {@link Transaction#abandon}. */
  ABANDONED
}
