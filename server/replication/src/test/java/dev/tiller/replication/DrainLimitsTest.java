package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.Membership;
import dev.tiller.shard.DiskReserve;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainLimitsTest {
  private static final Membership MEMBERSHIP =
      Membership.newBuilder().addAllVoters(List.of(1, 2, 3)).build();

  private final DrainLimits limits = new DrainLimits(2);

  @Test
  void voterWithTheLowestRateDeterminesTheLimit() {
    limits.recordReport(1, 0, DiskReserve.SUFFICIENT);
    limits.recordReport(2, 700, DiskReserve.LOW);
    limits.recordReport(3, 900, DiskReserve.SUFFICIENT);
    limits.recordReport(4, 600, DiskReserve.EXHAUSTED);

    assertThat(limits.getLowestLimit(MEMBERSHIP)).isEqualTo(700);
    assertThat(limits.getLeastReserve(MEMBERSHIP)).isEqualTo(DiskReserve.LOW);
  }

  @Test
  void onlyALowerLevelRequiresAnImmediateUpdate() {
    assertThat(limits.recordReport(2, 0, DiskReserve.SUFFICIENT)).isFalse();
    for (DiskReserve reserve : DiskReserve.values()) {
      assertThat(limits.recordReport(2, 700, reserve)).isTrue();
      assertThat(limits.recordReport(2, 600, reserve)).isFalse();
      assertThat(limits.getLeastReserve(MEMBERSHIP)).isEqualTo(reserve);
    }
  }

  @Test
  void reportExpiresUnlessItIsRepeated() {
    limits.recordReport(2, 700, DiskReserve.LOW);
    limits.onTick();
    limits.recordReport(3, 900, DiskReserve.SUFFICIENT);
    limits.onTick();
    assertThat(limits.getLowestLimit(MEMBERSHIP)).isEqualTo(900);
    assertThat(limits.getLeastReserve(MEMBERSHIP)).isEqualTo(DiskReserve.SUFFICIENT);

    limits.onTick();
    assertThat(limits.getLowestLimit(MEMBERSHIP)).isZero();
  }
}
