package dev.tiller.protocol;

import dev.tiller.protocol.wire.QueueRank;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** Keeps the queues with the highest positive values. Of equal values, the lower name wins. */
public final class TopQueues {
  private static final Comparator<QueueRank> HIGHEST_FIRST =
      Comparator.comparingLong(QueueRank::getValue).reversed().thenComparing(QueueRank::getName);

  private final TreeSet<QueueRank> ranks = new TreeSet<>(HIGHEST_FIRST);
  private final int maxCount;

  /** Creates an empty selection of at most {@code maxCount} queues. */
  public TopQueues(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns the value below which {@link #addRank} has no effect. */
  public long getMinValue() {
    return ranks.size() < maxCount ? 1 : ranks.last().getValue();
  }

  /** Adds a queue, which may displace the lowest one. */
  public void addRank(QueueRank rank) {
    if (rank.getValue() >= getMinValue() && ranks.add(rank) && ranks.size() > maxCount) {
      ranks.pollLast();
    }
  }

  /** Returns the queues, the highest value first. */
  public List<QueueRank> listRanks() {
    return List.copyOf(ranks);
  }
}
