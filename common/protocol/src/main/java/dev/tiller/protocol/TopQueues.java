package dev.tiller.protocol;

import dev.tiller.protocol.wire.QueueRank;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps the queues with the highest positive values. Of equal values, the lower name wins. A value
 * that is only an upper bound displaces no exact one, and is kept in addition.
 */
public final class TopQueues {
  private static final Comparator<QueueRank> HIGHEST_FIRST =
      Comparator.comparingLong(QueueRank::getValue).reversed().thenComparing(QueueRank::getName);

  private final TreeSet<QueueRank> ranks = new TreeSet<>(HIGHEST_FIRST);
  private final TreeSet<QueueRank> upperBounds = new TreeSet<>(HIGHEST_FIRST);
  private final int maxCount;

  /** Creates an empty selection of at most {@code maxCount} queues with exact values. */
  public TopQueues(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns the value below which {@link #addRank} has no effect. */
  public long getMinValue() {
    return ranks.size() < maxCount ? 1 : ranks.last().getValue();
  }

  /** Adds a queue, which may displace the lowest one. */
  public void addRank(QueueRank rank) {
    TreeSet<QueueRank> selection = rank.getUpperBound() ? upperBounds : ranks;
    int maxSize = rank.getUpperBound() ? Limits.MAX_RANKED_QUEUES : maxCount;
    if (rank.getValue() >= getMinValue() && selection.add(rank) && selection.size() > maxSize) {
      selection.pollLast();
    }
  }

  /** Returns the queues, the highest value first. */
  public List<QueueRank> listRanks() {
    return Stream.concat(ranks.stream(), upperBounds.stream())
        .filter(rank -> rank.getValue() >= getMinValue())
        .sorted(HIGHEST_FIRST)
        .toList();
  }
}
