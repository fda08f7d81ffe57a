package dev.tiller.verifier.measurement;

import static dev.tiller.verifier.measurement.MetricNames.ACTIVE_LEASES;
import static dev.tiller.verifier.measurement.MetricNames.WAL_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.workload.Schedule.Interval;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsageAccumulatorTest {
  private final UsageAccumulator accumulator = new UsageAccumulator(new Interval(100, 300, 1), 50);

  @Test
  void interpolatesAtTheBoundariesAndSurvivesARestart() {
    accumulator.addSample("a", 0, Map.of(WAL_BYTES, 0.0));
    accumulator.addSample("a", 200, Map.of(WAL_BYTES, 2000.0));
    accumulator.addSample("a", 250, Map.of(WAL_BYTES, 30.0));
    accumulator.addSample("a", 350, Map.of(WAL_BYTES, 38.0));

    assertThat(accumulator.createSnapshot().increases()).containsEntry(WAL_BYTES, 1034.0);
  }

  @Test
  void omitsTheLeasesOfABrokerThatStoppedAnswering() {
    accumulator.addSample("a", 110, Map.of(ACTIVE_LEASES, 10.0));
    accumulator.addSample("b", 120, Map.of(ACTIVE_LEASES, 5.0));
    accumulator.addSample("b", 220, Map.of(ACTIVE_LEASES, 14.0));

    assertThat(accumulator.createSnapshot().peakLeases()).isEqualTo(15);
  }
}
