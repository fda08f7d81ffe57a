package dev.tiller.simulator.fleet;

import java.util.Map;

/**
 * The machines and the network of a simulated fleet.
 *
 * @param costScale multiplies the cost of messages, rows and bytes, so that brokers saturate at
 *     rates that one thread can simulate
 * @param speedRatio the speed of the fastest broker's cores divided by that of the slowest
 * @param clientCount the number of clients of each load
 * @param partCount the number of parts among which the clients of a load are divided
 * @param settings overrides of the brokers' default settings, which are then scaled
 */
public record FleetSpec(
    long seed,
    int brokerCount,
    int coreCount,
    double costScale,
    double speedRatio,
    double diskMbPerS,
    double minRoundTripMs,
    double maxRoundTripMs,
    int clientCount,
    int partCount,
    Map<String, String> settings) {

  public FleetSpec {
    requireRange("the number of brokers", brokerCount, 1, 200);
    requireRange("the number of cores", coreCount, 1, 64);
    requireRange("the cost scale", costScale, 1, 200);
    requireRange("the speed ratio", speedRatio, 1, 100);
    requireRange("the rate of a disk in MB/s", diskMbPerS, 1, 100_000);
    requireRange("the minimum round trip", minRoundTripMs, 0, 1000);
    requireRange("the maximum round trip", maxRoundTripMs, minRoundTripMs, 1000);
    requireRange("the number of clients", clientCount, 1, 1000);
    requireRange("the number of parts", partCount, 1, clientCount);
  }

  long divideByScale(long realValue) {
    return (long) Math.ceil(realValue / costScale);
  }

  static void requireRange(String name, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          name + " must be from " + min + " to " + max + ", but is " + value);
    }
  }
}
