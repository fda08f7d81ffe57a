package dev.tiller.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IterationPacerTest {
  @Test
  void lightlyLoadedLoopIsNeverDelayed() {
    assertThat(IterationPacer.getIterationNanos(0)).isZero();
    assertThat(IterationPacer.getIterationNanos(0.25)).isZero();
  }

  @Test
  void iterationsLengthenWithUtilizationUpToOneMillisecond() {
    assertThat(IterationPacer.getIterationNanos(0.5)).isEqualTo(500_000);
    assertThat(IterationPacer.getIterationNanos(1)).isEqualTo(1_000_000);
  }
}
