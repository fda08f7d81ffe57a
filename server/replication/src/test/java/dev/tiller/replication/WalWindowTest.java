package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WalWindowTest {
  private static final long MIB = 1 << 20;

  private final WalWindow window =
      new WalWindow(ReplicationSettings.Checkpoints.forHeap(3072 * MIB), 100);
  private long position = 1L << 40;

  @Test
  void holdsThreeTicksOfWritesUpToItsLimit() {
    flushEachTick(20 * MIB);
    assertThat(window.getSizeBytes()).isEqualTo(60 * MIB);

    flushEachTick(100 * MIB);
    assertThat(window.getSizeBytes()).isEqualTo(128 * MIB);
  }

  @Test
  void closesWhileTheDiskStalls() {
    flushEachTick(100 * MIB);
    flushEachTick(0);

    assertThat(window.getSizeBytes()).isZero();
  }

  private void flushEachTick(long sizeBytes) {
    for (int tick = 0; tick < 11; tick++) {
      position += sizeBytes;
      window.recordDurablePosition(position);
    }
  }
}
