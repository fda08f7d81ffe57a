package dev.tiller.verifier.attribution;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.verifier.attribution.Samples.WaitInterval;
import dev.tiller.verifier.workload.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Joins consecutive waits of a similar duration into intervals, and keeps the longest of each stage
 * and step. Not thread-safe.
 */
final class WaitTimeline {
  private static final int MAX_GAP_MS = 2 * WaitSampler.WINDOW_MS;
  private static final int MAX_CLOSED_COUNT = 50_000;

  /** Coarser bounds compress better. */
  private static final int RESOLUTION_MS = 100;

  /** The waits of one {@code magnitude} differ by less than a factor of 2. */
  private record Key(Wait.Stage stage, int shardId, int sourceId, int magnitude) {}

  private final Schedule schedule;
  private final Map<Key, WaitInterval> openIntervals = new LinkedHashMap<>();
  private List<WaitInterval> closedIntervals = new ArrayList<>();

  WaitTimeline(Schedule schedule) {
    this.schedule = schedule;
  }

  /** Adds a wait that was sampled {@code timeMs} after the start of the run. */
  void addWait(int sourceId, Wait wait, int timeMs) {
    int waitMs = (int) Math.min(Integer.MAX_VALUE / 2, wait.getDurationMs());
    int startMs = Math.floorDiv(timeMs - waitMs, RESOLUTION_MS) * RESOLUTION_MS;
    int endMs = (Math.floorDiv(timeMs, RESOLUTION_MS) + 1) * RESOLUTION_MS;
    int targetId = wait.getTargetId();
    Key key = new Key(wait.getStage(), wait.getShardId(), sourceId, Integer.highestOneBit(waitMs));
    WaitInterval open = openIntervals.get(key);
    // The target of a short wait is whichever happened to be slowest.
    if (open != null
        && startMs - open.computeEndMs() <= MAX_GAP_MS
        && (targetId == open.targetId() || waitMs < WaitSampler.WINDOW_MS)) {
      startMs = Math.min(startMs, open.startMs());
      endMs = Math.max(endMs, open.computeEndMs());
      targetId = waitMs > open.maxWaitMs() ? targetId : open.targetId();
      waitMs = Math.max(waitMs, open.maxWaitMs());
    } else if (open != null) {
      closedIntervals.add(open);
      if (closedIntervals.size() > MAX_CLOSED_COUNT) {
        closedIntervals = new ArrayList<>(selectIntervals(closedIntervals, MAX_CLOSED_COUNT / 2));
      }
    }
    openIntervals.put(
        key,
        new WaitInterval(
            key.stage, key.shardId, sourceId, targetId, startMs, endMs - startMs, waitMs));
  }

  List<WaitInterval> listIntervals(int maxCount) {
    List<WaitInterval> intervals = new ArrayList<>(closedIntervals);
    intervals.addAll(openIntervals.values());
    return selectIntervals(removeCoveredIntervals(intervals), maxCount).stream()
        .sorted(Comparator.comparing(WaitInterval::stage).thenComparingInt(WaitInterval::startMs))
        .toList();
  }

  /**
   * Removes each interval within one of longer waits at its location, such as an earlier sample.
   */
  private static List<WaitInterval> removeCoveredIntervals(List<WaitInterval> intervals) {
    Function<WaitInterval, List<?>> location =
        interval ->
            List.of(interval.stage(), interval.shardId(), interval.sourceId(), interval.targetId());
    Map<List<?>, List<WaitInterval>> intervalsByLocation =
        intervals.stream().collect(Collectors.groupingBy(location));
    return intervals.stream()
        .filter(
            inner ->
                intervalsByLocation.getOrDefault(location.apply(inner), List.of()).stream()
                    .noneMatch(outer -> outer.coversInterval(inner)))
        .toList();
  }

  private List<WaitInterval> selectIntervals(List<WaitInterval> intervals, int maxCount) {
    long firstStepMs = schedule.steps().get(0).startUs() / 1000;
    return SampleLimits.selectLongest(
        intervals.stream().filter(interval -> interval.computeEndMs() >= firstStepMs).toList(),
        interval ->
            List.of(interval.stage(), schedule.findLatestStep(1000L * interval.computeEndMs())),
        WaitInterval::maxWaitMs,
        maxCount);
  }
}
