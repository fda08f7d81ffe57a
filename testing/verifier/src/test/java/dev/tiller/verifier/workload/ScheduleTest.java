package dev.tiller.verifier.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.workload.Schedule.Interval;
import dev.tiller.verifier.workload.Workload.Burst;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final long SECOND_US = 1_000_000;

  @Test
  void countsBurstsFromTheEndOfTheWarmupAndClipsThem() {
    Schedule schedule =
        Schedule.create(5, 10, List.of(100.0), List.of(new Burst(2, 4, 2), new Burst(4, 60, 3)));

    assertThat(schedule.segments())
        .containsExactly(
            createInterval(0, 5, 100),
            createInterval(5, 7, 100),
            createInterval(7, 9, 200),
            createInterval(9, 11, 600),
            createInterval(11, 15, 300));
  }

  @Test
  void measuresNeitherTheWarmupNorTheTransitionBetweenRates() {
    Schedule schedule = Schedule.create(5, 10, List.of(100.0, 200.0), List.of());

    assertThat(Stream.of(4, 5, 15, 17, 27).map(second -> schedule.findStep(second * SECOND_US)))
        .containsExactly(-1, 0, -1, 1, -1);
  }

  @Test
  void rampsOnlyTheWarmup() {
    Schedule constant = Schedule.create(20, 5, List.of(100.0, 200.0), List.of());
    Schedule ramped = constant.withWarmupRamp();

    assertThat(ramped.steps()).isEqualTo(constant.steps());
    assertThat(ramped.segments())
        .startsWith(createInterval(0, 2, 10), createInterval(2, 4, 20))
        .endsWith(
            createInterval(18, 20, 100),
            createInterval(20, 25, 100),
            createInterval(25, 27, 200),
            createInterval(27, 32, 200));
  }

  private static Interval createInterval(int startSeconds, int endSeconds, double rate) {
    return new Interval(startSeconds * SECOND_US, endSeconds * SECOND_US, rate);
  }
}
