package dev.tiller.simulator.fleet;

import dev.tiller.broker.Broker;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.runtime.Hardware;
import dev.tiller.simulator.runtime.SimulatedThread;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One machine of a fleet, with its own hardware and metrics. */
record FleetBroker(SimulatedBroker machine, double speed, Hardware hardware, MeterRegistry meters) {
  /** The totals of a broker at one time. */
  record Sample(
      long cpuNanos,
      long diskNanos,
      List<Long> loopNanos,
      Map<String, Double> counts,
      CompletableFuture<List<ReplicaStatus>> replicas) {}

  Sample takeSample() {
    Map<String, Double> counts = new TreeMap<>();
    for (Meter meter : meters.getMeters()) {
      String name =
          meter.getId().getName()
              + meter.getId().getTags().stream()
                  .map(tag -> "." + tag.getValue())
                  .collect(Collectors.joining());
      if (meter instanceof Counter counter) {
        counts.put(name, counter.count());
      } else if (meter instanceof FunctionCounter counter) {
        counts.put(name, counter.count());
      }
    }
    Broker broker = machine.findBroker();
    return new Sample(
        hardware.cores().getMeanUsedNanos(),
        hardware.disk().getMeanUsedNanos(),
        machine.getLoops().stream().map(SimulatedThread::getBusyNanos).toList(),
        counts,
        broker == null
            ? CompletableFuture.completedFuture(List.of())
            : broker.getReplicaHost().getReplicaManager().listReplicas());
  }

  /** Returns the activity since {@code start}, which was taken {@code elapsedNanos} ago. */
  BrokerActivity measureActivity(Sample start, double elapsedNanos) {
    Sample end = takeSample();
    Map<String, Double> increases = new TreeMap<>(end.counts());
    increases.replaceAll((name, count) -> count - start.counts().getOrDefault(name, 0.0));
    increases.values().removeIf(increase -> increase == 0);
    List<Double> loopUtilizations =
        IntStream.range(0, end.loopNanos().size())
            .mapToLong(index -> end.loopNanos().get(index) - start.loopNanos().get(index))
            .mapToObj(busyNanos -> busyNanos / elapsedNanos)
            .toList();
    return new BrokerActivity(
        machine.toString(),
        speed,
        (end.cpuNanos() - start.cpuNanos()) / elapsedNanos,
        loopUtilizations,
        (end.diskNanos() - start.diskNanos()) / elapsedNanos,
        listLedShardIds(start),
        increases);
  }

  private static List<Integer> listLedShardIds(Sample sample) {
    return sample.replicas().getNow(List.of()).stream()
        .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
        .map(ReplicaStatus::shardId)
        .sorted()
        .toList();
  }
}
