package dev.tiller.queue.flow;

/** What flow control knows of the waiting messages of one queue on one shard. */
public interface Backlog {
  /** Returns whether ready keys wait for the broker, and not merely for slow or absent workers. */
  boolean isWaitingForBroker();

  /**
   * Returns whether the backlog is seconds old, and so has left memory. Draining it first then
   * saves no work. See journal/sends-beside-a-backlog.md.
   */
  boolean isStanding();
}
