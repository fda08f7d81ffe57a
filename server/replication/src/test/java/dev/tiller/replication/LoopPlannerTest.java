package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.LoopPlanner.LoopLoad;
import dev.tiller.replication.LoopPlanner.Migration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LoopPlannerTest {
  private static final LoopLoad IDLE_LOOP = new LoopLoad(0.2, Map.of());
  private static final LoopLoad BUSY_LOOP = new LoopLoad(0.9, Map.of(1, 550L, 2, 350L, 3, 100L));

  private final LoopPlanner planner = new LoopPlanner();

  @Test
  void migratesTheShardThatLeavesTheLowestPeak() {
    assertThat(planTwoIntervals(IDLE_LOOP, BUSY_LOOP)).isEqualTo(new Migration(2, 1, 0));
  }

  @Test
  void ignoresALoopThatIsBusiestForOneInterval() {
    assertThat(planner.planMigration(List.of(IDLE_LOOP, BUSY_LOOP))).isNull();
    assertThat(planner.planMigration(List.of(BUSY_LOOP, IDLE_LOOP))).isNull();
  }

  @Test
  void choosesAnotherShardThanTheOneThatJustMigrated() {
    planTwoIntervals(IDLE_LOOP, BUSY_LOOP);

    assertThat(planTwoIntervals(BUSY_LOOP, IDLE_LOOP)).isEqualTo(new Migration(1, 0, 1));
  }

  @Test
  void keepsTheOnlyBusyShardOfALoop() {
    assertThat(planTwoIntervals(IDLE_LOOP, new LoopLoad(0.9, Map.of(1, 1000L, 2, 1L)))).isNull();
  }

  @Test
  void keepsTheShardsOfALoopWithLowUtilization() {
    LoopLoad source = new LoopLoad(0.49, Map.of(1, 500L, 2, 500L));

    assertThat(planTwoIntervals(new LoopLoad(0, Map.of()), source)).isNull();
  }

  private @Nullable Migration planTwoIntervals(LoopLoad... loads) {
    assertThat(planner.planMigration(List.of(loads))).isNull();
    return planner.planMigration(List.of(loads));
  }
}
