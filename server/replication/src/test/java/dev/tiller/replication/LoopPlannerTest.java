package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.LoopPlanner.LoopLoad;
import dev.tiller.replication.LoopPlanner.Migration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoopPlannerTest {
  private static final LoopLoad IDLE_LOOP = new LoopLoad(0.2, Map.of());
  private static final LoopLoad BUSY_LOOP = new LoopLoad(0.9, Map.of(1, 600.0, 2, 380.0, 3, 20.0));

  private final LoopPlanner planner = new LoopPlanner();

  @Test
  void migratesTheShardThatLeavesTheLowestPeak() {
    assertThat(planUntilConfirmed(IDLE_LOOP, BUSY_LOOP)).containsExactly(new Migration(2, 1, 0));
  }

  @Test
  void exchangesTwoShardsIfNeitherCanMoveAlone() {
    LoopLoad source = new LoopLoad(0.95, Map.of(1, 550.0, 2, 450.0));
    LoopLoad target = new LoopLoad(0.6, Map.of(3, 400.0, 4, 600.0));

    assertThat(planUntilConfirmed(source, target))
        .containsExactly(new Migration(1, 0, 1), new Migration(4, 1, 0));
  }

  @Test
  void ignoresALoopThatIsBusiestForThreeIntervals() {
    for (int count = 0; count < 12; count++) {
      List<LoopLoad> loads =
          count / 3 % 2 == 0 ? List.of(IDLE_LOOP, BUSY_LOOP) : List.of(BUSY_LOOP, IDLE_LOOP);
      assertThat(planner.planForMeasuredLoad(loads)).isEmpty();
    }
  }

  @Test
  void choosesAnotherShardThanTheOneThatJustMigrated() {
    planUntilConfirmed(IDLE_LOOP, BUSY_LOOP);

    assertThat(planUntilConfirmed(BUSY_LOOP, IDLE_LOOP)).containsExactly(new Migration(1, 0, 1));
  }

  @Test
  void keepsTheOnlyBusyShardOfALoop() {
    LoopLoad source = new LoopLoad(0.9, Map.of(1, 1000.0, 2, 1.0));

    assertThat(planUntilConfirmed(IDLE_LOOP, source)).isEmpty();
  }

  @Test
  void keepsTheShardsOfALoopWithLowUtilization() {
    LoopLoad source = new LoopLoad(0.59, Map.of(1, 500.0, 2, 500.0));

    assertThat(planUntilConfirmed(new LoopLoad(0, Map.of()), source)).isEmpty();
  }

  @Test
  void expectedLoadMovesNoPinnedShard() {
    List<Map<Integer, Double>> rates = List.of(Map.of(1, 5000.0, 2, 5000.0), Map.of());

    assertThat(LoopPlanner.planForExpectedLoad(rates, Set.of(1)))
        .containsExactly(new Migration(2, 0, 1));
    assertThat(LoopPlanner.planForExpectedLoad(rates, Set.of(1, 2))).isEmpty();
  }

  private List<Migration> planUntilConfirmed(LoopLoad... loads) {
    for (int count = 1; count < LoopPlanner.CONFIRMATION_INTERVALS; count++) {
      assertThat(planner.planForMeasuredLoad(List.of(loads))).isEmpty();
    }
    return planner.planForMeasuredLoad(List.of(loads));
  }
}
