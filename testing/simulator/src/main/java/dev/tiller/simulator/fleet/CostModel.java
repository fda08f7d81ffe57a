package dev.tiller.simulator.fleet;

import dev.tiller.simulator.runtime.Hardware;
import dev.tiller.simulator.runtime.Resource;
import dev.tiller.simulator.runtime.Work;
import java.util.EnumMap;
import java.util.Map;

/** The time that work takes on a fleet's machines. journal/simulated-fleet.md derives it. */
final class CostModel {
  private CostModel() {}

  /** Creates a machine whose cores have {@code speed} times the speed of the median machine's. */
  static Hardware createHardware(FleetSpec spec, double speed) {
    Map<Work, Hardware.Cost> costs = new EnumMap<>(Work.class);
    for (Work work : Work.values()) {
      Hardware.Cost cost = computeCost(work, spec);
      costs.put(
          work, new Hardware.Cost(cost.cpuNanos() / speed, cost.diskNanos(), cost.waitNanos()));
    }
    return new Hardware(new Resource(spec.coreCount()), new Resource(1), costs);
  }

  /** Tasks, frames and syncs are not scaled: batching keeps their rates similar at any load. */
  private static Hardware.Cost computeCost(Work work, FleetSpec spec) {
    double scale = spec.costScale();
    return switch (work) {
      case TASK -> new Hardware.Cost(2000, 0, 0);
      case FRAME -> new Hardware.Cost(50_000, 0, 0);
      case MESSAGE -> new Hardware.Cost(28_000 * scale, 0, 0);
      case NETWORK_BYTE -> new Hardware.Cost(6 * scale, 0, 0);
      case STORE_ROW -> new Hardware.Cost(6000 * scale, 0, 0);
      case STORE_READ -> new Hardware.Cost(10_000, 0, 100_000);
      case DISK_BYTE -> new Hardware.Cost(0, 1000 * scale / spec.diskMbPerS(), 0);
      case DISK_SYNC -> new Hardware.Cost(50_000, 0, 1_000_000);
    };
  }
}
