package dev.tiller.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IterationPacerTest {
  @Test
  void lightlyLoadedLoopIsNeverDelayed() {
    assertThat(IterationPacer.getIterationNanos(0, 0)).isZero();
    assertThat(IterationPacer.getIterationNanos(0.25, 0.25)).isZero();
  }

  @Test
  void busyLoopIsNotDelayedWhileTheOthersAreIdle() {
    assertThat(IterationPacer.getIterationNanos(0.7, 0.25)).isZero();
    assertThat(IterationPacer.getIterationNanos(0.7, 0.5)).isEqualTo(1_000_000);
  }

  @Test
  void iterationsLengthenWithUtilizationUpToOneMillisecond() {
    assertThat(IterationPacer.getIterationNanos(0.5, 0.5)).isEqualTo(500_000);
    assertThat(IterationPacer.getIterationNanos(1, 1)).isEqualTo(1_000_000);
  }
}
