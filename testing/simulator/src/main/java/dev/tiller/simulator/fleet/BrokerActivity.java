package dev.tiller.simulator.fleet;

import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * What one broker did in an interval. Utilizations are from 0 to 1.
 *
 * @param speed the speed of its cores relative to the median broker's
 * @param ledShardIds the shards that it led at the start; the controller is shard 0
 * @param counts the increase of each counter that changed
 */
public record BrokerActivity(
    String host,
    double speed,
    double cpuUtilization,
    List<Double> loopUtilizations,
    double diskUtilization,
    List<Integer> ledShardIds,
    Map<String, Double> counts) {

  public double busiestLoopUtilization() {
    return Collections.max(loopUtilizations);
  }

  public double getCount(String counterName) {
    return counts.getOrDefault(counterName, 0.0);
  }
}
