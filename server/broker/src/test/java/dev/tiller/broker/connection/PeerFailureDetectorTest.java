package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerFailureDetectorTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Integer> suspectedIds = new ArrayList<>();
  private final PeerFailureDetector detector =
      new PeerFailureDetector(List.of(loop), 100, 10, suspectedIds::add);

  @BeforeEach
  void startWithTwoPeers() {
    detector.startChecks();
    receiveFrames(10, 100, 1, 2);
  }

  @Test
  void suspectsASilentPeerOnceAfterTwoAndAHalfTicks() {
    receiveFrames(3, 50, 2);
    assertThat(suspectedIds).isEmpty();

    receiveFrames(1, 50, 2);
    assertThat(suspectedIds).containsExactly(1);

    receiveFrames(20, 100, 2);
    assertThat(suspectedIds).containsExactly(1);
  }

  @Test
  void timeoutGrowsWhileAllPeersAreIrregular() {
    receiveFrames(10, 400, 1, 2);
    suspectedIds.clear();

    receiveFrames(10, 400, 1, 2);

    assertThat(suspectedIds).isEmpty();
  }

  @Test
  void singleIrregularPeerGainsNoTime() {
    for (int count = 0; count < 10; count++) {
      receiveFrames(1, 100, 1, 2);
      receiveFrames(3, 100, 2);
    }

    assertThat(suspectedIds).hasSize(10).containsOnly(1);
  }

  private void receiveFrames(int frameCount, int intervalMs, int... peerIds) {
    for (int count = 0; count < frameCount; count++) {
      IntStream.of(peerIds).forEach(peerId -> detector.getMonitor(peerId).recordReceipt());
      loop.advanceMs(intervalMs);
    }
  }
}
