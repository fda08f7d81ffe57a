package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.shard.KeyRange;
import org.junit.jupiter.api.Test;

class HeldRangesTest {
  private final HeldRanges ranges = new HeldRanges();

  @Test
  void shardThatWasAbsorbedIsNoLaterPart() {
    ranges.addRange(new KeyRange(0, 10), 0);
    ranges.addRange(new KeyRange(0, 20), 7);

    assertThat(ranges.isLaterPart(10, 0)).isFalse();
    assertThat(ranges.isLaterPart(10, 7)).isTrue();
    assertThat(ranges.isLaterPart(9, 0)).isTrue();
    assertThat(ranges.isLaterPart(20, 7)).isFalse();
  }
}
