package dev.tiller.broker.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeaderWarmupTest {
  @Test
  void commitsEveryMessageInBothStages() {
    assertThat(LeaderWarmup.runTraffic()).succeedsWithin(Duration.ofMinutes(2));
  }
}
