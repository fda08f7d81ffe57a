package dev.tiller.client.admin;

import dev.tiller.protocol.Limits;

/**
 * Selects the queues with the highest values. An empty string does not restrict the result.
 *
 * @param namePrefix the start of the name
 * @param nameContains a part of the name, compared without case
 * @param maxCount from 1 to {@link #MAX_COUNT}
 */
public record RankingQuery(QueueOrder order, String namePrefix, String nameContains, int maxCount) {
  /** The most queues that one ranking returns. */
  public static final int MAX_COUNT = Limits.MAX_RANKED_QUEUES;

  /** Selects among all queues. */
  public RankingQuery(QueueOrder order, int maxCount) {
    this(order, "", "", maxCount);
  }
}
