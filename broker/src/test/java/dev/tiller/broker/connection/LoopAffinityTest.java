package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopAffinityTest {
  private final LoopAffinity affinity = new LoopAffinity();
  private final EventLoop firstLoop = new ManualEventLoop();
  private final EventLoop secondLoop = new ManualEventLoop();

  @Test
  void followsAMajorityButNotATie() {
    assertThat(findWinners(firstLoop, secondLoop)).isEmpty();
    assertThat(findWinners(firstLoop, secondLoop, secondLoop)).containsOnly(secondLoop);
    assertThat(findWinners(firstLoop, firstLoop, secondLoop)).containsOnly(firstLoop);
  }

  private List<EventLoop> findWinners(EventLoop... pattern) {
    return IntStream.range(0, 10 * LoopAffinity.DECISIVE_LEAD)
        .mapToObj(index -> pattern[index % pattern.length])
        .filter(affinity::recordFrame)
        .toList();
  }
}
