package dev.tiller.queue.flow;

/** What a queue's ready keys wait for, and how far that limits its sends and arrivals. */
public enum BacklogState {
  /** No key is ready, or they wait only for slow or absent workers. */
  NOT_WAITING_FOR_BROKER(Double.POSITIVE_INFINITY),

  /**
   * They wait for the broker, and are recent enough to be in memory, where they cost least. Storing
   * is charged more than delivering, so this backlog shrinks.
   */
  RECENT(1),

  /**
   * They wait for the broker behind a tail that is seconds old. Producers need not wait for it to
   * drain: the queue may store two messages for each that it delivers. See
   * journal/sends-beside-a-backlog.md.
   */
  STANDING(3);

  /** The tokens that sends and arrivals each get for one that deliveries use. */
  final double quotaFactor;

  BacklogState(double quotaFactor) {
    this.quotaFactor = quotaFactor;
  }
}
