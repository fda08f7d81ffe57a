package dev.tiller.queue.runtime;

/**
 * A broker's budgets for work in progress. Work that holds a page may wait for a move. No other
 * holder waits for a budget, so they cannot deadlock.
 *
 * @param memory the heap that the budgets share
 * @param pages the rows that a background scan has read, until it has processed them
 * @param moves the messages that are due, expire or become dead letters, until their batch commits
 * @param keyScans the pages of key rows that deliveries wait for, while they are read
 * @param tailReads the rows of tails from the start of their read until they count as prefetched
 * @param outgoingTransfers transfers from the start of their read until their response
 * @param incomingTransfers transfers from their arrival until their response
 * @param copies the copies of a topic's messages, until their batch commits
 */
public record WorkBudgets(
    WorkMemory memory,
    WorkBudget pages,
    WorkBudget moves,
    WorkBudget keyScans,
    WorkBudget tailReads,
    WorkBudget outgoingTransfers,
    WorkBudget incomingTransfers,
    WorkBudget copies) {

  private static final long MIN_LIMIT_BYTES = 4 * WorkBudget.MAX_SMALL_BYTES;

  /** A refusal delays its whole stream, so a few transfers of the default size always fit. */
  private static final long MIN_INCOMING_BYTES = 16 << 20;

  /** Sizes the budgets for a broker whose queues have {@code totalBytes}. */
  static WorkBudgets createForTotal(long totalBytes, WorkMemory memory) {
    return new WorkBudgets(
        memory,
        createBudget(totalBytes * 4 / 100, MIN_LIMIT_BYTES, memory),
        createBudget(totalBytes * 6 / 100, MIN_LIMIT_BYTES, memory),
        createBudget(totalBytes * 6 / 100, MIN_LIMIT_BYTES, memory),
        createBudget(totalBytes * 6 / 100, MIN_LIMIT_BYTES, memory),
        createBudget(totalBytes * 6 / 100, MIN_LIMIT_BYTES, memory),
        createBudget(totalBytes * 10 / 100, MIN_INCOMING_BYTES, memory),
        createBudget(totalBytes * 12 / 100, MIN_LIMIT_BYTES, memory));
  }

  private static WorkBudget createBudget(long shareBytes, long minBytes, WorkMemory memory) {
    return new WorkBudget(
        Math.max(minBytes, shareBytes), Math.max(minBytes, shareBytes / 4), memory);
  }
}
