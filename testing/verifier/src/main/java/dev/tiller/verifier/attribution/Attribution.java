package dev.tiller.verifier.attribution;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the stalls and the slowest 1% of one step waited. docs/internals/attribution.md defines the
 * fields.
 *
 * @param slowestByStage percentages of the slowest 1%, highest first
 * @param slowestByBroker likewise
 * @param longestWaits the longest sampled wait of each stage, whether or not it ended
 */
public record Attribution(
    Map<String, Double> slowestByStage,
    Map<Integer, Double> slowestByBroker,
    List<Share> slowest,
    List<Stall> stalls,
    List<Cause> longestWaits,
    Map<String, Long> incidents,
    List<Usage> brokers,
    List<Usage> parts) {
  static final double SLOWEST_FRACTION = 0.01;

  /** A percentage of the slowest 1%. The path is that of the message with the median latency. */
  public record Share(double percent, @JsonUnwrapped Cause cause) {}

  /** The longest of the simultaneous stalls with one cause. {@code startS} includes the warm-up. */
  public record Stall(double startS, long durationMs, String queue, @JsonUnwrapped Cause cause) {}

  /**
   * The highest values among the event loops of a broker or a load part.
   *
   * @param loopLagPercent the share of time in which the sampling timer was overdue
   * @param maxSchedulingDelayMs how late a part's generator made a send; null for a broker
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Usage(
      int id,
      long loopBusyPercent,
      long loopLagPercent,
      long maxLoopLagMs,
      @Nullable Long maxSchedulingDelayMs) {}
}
