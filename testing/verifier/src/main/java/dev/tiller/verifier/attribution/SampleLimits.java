package dev.tiller.verifier.attribution;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** How many samples of each kind one part keeps, which bounds the size of its file. */
public record SampleLimits(
    int messageCount, int stallCount, int clientWaitCount, int brokerWaitCount) {
  /** A run in one process writes no file. */
  public static final SampleLimits WHOLE_RUN = new SampleLimits(10_000, 2000, 20_000, 20_000);

  /** Returns the limits of one part. Part 0 uses most of its space for the brokers' waits. */
  public static SampleLimits forPart(int partIndex, int partCount) {
    if (partCount == 1) {
      return WHOLE_RUN;
    }
    int count = Math.min(400, 50_000 / partCount);
    return partIndex == 0
        ? new SampleLimits(count, count / 4, 2 * count, 3200)
        : new SampleLimits(count, count / 4, 8 * count, 0);
  }

  /** Returns at most {@code maxCount} elements: the longest of each group, in equal numbers. */
  static <T> List<T> selectLongest(
      Collection<T> elements, Function<T, ?> group, ToIntFunction<T> durationMs, int maxCount) {
    record Ranked<E>(int rank, E element) {}
    Map<Object, Integer> countsByGroup = new HashMap<>();
    List<Ranked<T>> ranked = new ArrayList<>();
    for (T element :
        elements.stream().sorted(Comparator.comparingInt(durationMs).reversed()).toList()) {
      ranked.add(new Ranked<>(countsByGroup.merge(group.apply(element), 1, Integer::sum), element));
    }
    return ranked.stream()
        .sorted(Comparator.comparingInt(Ranked::rank))
        .limit(maxCount)
        .map(Ranked::element)
        .toList();
  }
}
