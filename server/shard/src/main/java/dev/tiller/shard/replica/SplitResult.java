package dev.tiller.shard.replica;

/** How an attempt to split a shard ended. */
public enum SplitResult {
  /** Every child runs on this broker. */
  APPLIED,
  /**
   * The shard cannot split at present, or the command is repeated or out of date. No request was
   * delayed.
   */
  NOT_READY,
  /**
   * Requests were paused, but the service or the leadership ended the attempt. It may yet apply.
   */
  ABORTED,
  /** No route key divides the shard as requested. */
  INDIVISIBLE
}
