package dev.tiller.simulator.fleet;

import com.google.common.math.Quantiles;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** What all brokers did in an interval. */
public record FleetActivity(
    double seconds, List<BrokerActivity> brokers, Map<String, Double> framesByKind) {
  public static final String SPLITS = "tiller.controller.splits";
  public static final String MOVES = "tiller.controller.moves";
  public static final String LEADER_TRANSFERS = "tiller.controller.leader.transfers";
  public static final String EXPIRED_LEASES = "tiller.leases.expired";
  public static final String COMMITTED_MESSAGES = "tiller.messages.committed";

  public double sumCounts(String counterName) {
    return brokers.stream().mapToDouble(broker -> broker.getCount(counterName)).sum();
  }

  public double computeControllerChangesPerMinute() {
    return (sumCounts(SPLITS) + sumCounts(MOVES) + sumCounts(LEADER_TRANSFERS)) * 60 / seconds;
  }

  /** Returns a percentile, from 0 to 100, of {@code figure} over the brokers. */
  public double computePercentile(int percentile, ToDoubleFunction<BrokerActivity> figure) {
    return Quantiles.percentiles()
        .index(percentile)
        .compute(brokers.stream().mapToDouble(figure).toArray());
  }
}
