package dev.tiller.queue.runtime;

import dev.tiller.queue.flow.FlowSettings;

/** The intervals and sizes of the queue service. */
public record QueueServiceSettings(
    Timing timing, Sizes sizes, Prepares prepares, FlowSettings flow) {
  public static final QueueServiceSettings DEFAULT =
      new QueueServiceSettings(
          new Timing(500, 500, 600_000, 3_600_000, 1000),
          new Sizes(256, 1 << 20, 100_000, 1 << 20, 1 << 20, 8 << 20, 16 << 10, 2_000_000),
          new Prepares(256, 8 << 20, 1000),
          FlowSettings.DEFAULT);

  /**
   * Intervals.
   *
   * @param reconnectGraceMs by how much a change of the leader extends a lease at most, beyond the
   *     time without a leader
   * @param tickMs how often the shard checks for deleted queues and rows to trim. While deadlines
   *     exist, it logs its clock twice as often.
   * @param revocationRetentionMs how long a retried commit gets a definite answer, at least
   * @param sessionRetentionMs how long an idle anonymous session is kept, at least
   * @param splitTimeoutMs how long a split pauses requests for an outbox that makes no progress. It
   *     waits twice as long for one that does.
   */
  public record Timing(
      long reconnectGraceMs,
      long tickMs,
      long revocationRetentionMs,
      long sessionRetentionMs,
      long splitTimeoutMs) {}

  /**
   * Counts and sizes.
   *
   * @param pageRows the rows of one scan, and the keys that one task expires or purges
   * @param pageBytes the bytes of one scan or one response with messages
   * @param maxReadyKeys the ready keys of one queue that a shard keeps in memory
   * @param maxRunBytes the size of a run of more than one message
   * @param maxTransferBytes the size at which a transfer takes no more records
   * @param maxWindowBytes the unacknowledged transfers to one destination
   * @param smallSendBytes the size up to which a send is accepted by an overloaded broker, and up
   *     to which a commit may exceed its messages without waiting
   * @param maxNamedProducers the producer names of one shard
   */
  public record Sizes(
      int pageRows,
      int pageBytes,
      int maxReadyKeys,
      int maxRunBytes,
      int maxTransferBytes,
      int maxWindowBytes,
      int smallSendBytes,
      int maxNamedProducers) {}

  /**
   * The limits of commits whose outputs are written only at their destination.
   *
   * @param minSavedBytes by how much a commit's outputs must exceed its state
   * @param maxBytes the outputs and states of one shard's undecided commits, and separately the
   *     other rows that their decisions write
   * @param timeoutMs how long a commit waits for its destination before it writes to the outbox
   */
  public record Prepares(int minSavedBytes, int maxBytes, long timeoutMs) {}
}
