package dev.tiller.client.admin;

/** What {@link MessageAdmin#rankQueues} compares. */
public enum QueueOrder {
  /** {@link QueueStats#ready}. Queues without ready messages are left out. */
  DEPTH,
  /** {@link QueueStats#oldestAge}. Queues without messages that are due are left out. */
  AGE,
  /** {@link QueueStats#parkedKeys}. Queues without parked keys are left out. */
  PARKED,
  /** The recent rate of stores, commits and failed attempts. Unused queues are left out. */
  RATE,
  /** Like {@link #DEPTH}, among the queues that have received a dead letter. */
  DEAD_LETTERS
}
