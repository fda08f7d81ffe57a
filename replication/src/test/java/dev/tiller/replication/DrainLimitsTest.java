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
    limits.onReport(1, 0, DiskReserve.SUFFICIENT);
    limits.onReport(2, 700, DiskReserve.LOW);
    limits.onReport(3, 900, DiskReserve.SUFFICIENT);
    limits.onReport(4, 600, DiskReserve.EXHAUSTED);

    assertThat(limits.getLowestLimit(MEMBERSHIP)).isEqualTo(700);
    assertThat(limits.getLeastReserve(MEMBERSHIP)).isEqualTo(DiskReserve.LOW);
  }

  @Test
  void reportExpiresUnlessItIsRepeated() {
    limits.onReport(2, 700, DiskReserve.LOW);
    limits.onTick();
    limits.onReport(3, 900, DiskReserve.SUFFICIENT);
    limits.onTick();
    assertThat(limits.getLowestLimit(MEMBERSHIP)).isEqualTo(900);

    limits.onTick();
    assertThat(limits.getLowestLimit(MEMBERSHIP)).isZero();
  }
}
