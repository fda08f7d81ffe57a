package dev.tiller.controller.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.wire.CutShard;
import dev.tiller.protocol.RouteKeys;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadPlanTest {
  private final UploadPlan plan = new UploadPlan(1);

  @Test
  void missingSnapshotNamesTheDiskReserve() {
    assertThat(requireNonNull(plan.findProblem()).description()).contains("disk reserve");

    CutShard shard = CutShard.newBuilder().setShardId(1).setEndKey(RouteKeys.END_KEY).build();
    plan.applyReports(1, List.of(shard));
    plan.assignShards(/* awaitsAllHolders= */ true);
    assertThat(plan.findProblem()).isNull();

    plan.applyReports(1, List.of());
    assertThat(requireNonNull(plan.findProblem()).description())
        .contains("shard 1", "disk reserve");
  }
}
