package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.transport.BatchedTimers;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchedTimersTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final BatchedTimers timers = new BatchedTimers(loop);
  private final List<String> firedNames = new ArrayList<>();

  @Test
  void cancellationLeavesTheOtherTimersOfABatch() {
    List<EventLoop.Timer> batch =
        Stream.of("a", "b", "c", "d", "e").map(name -> scheduleTimer(10, name)).toList();
    scheduleTimer(5, "early");
    Stream.of(2, 0, 4, 0).forEach(index -> batch.get(index).cancel());

    loop.advanceMs(9);
    assertThat(firedNames).containsExactly("early");
    loop.advanceMs(1);
    assertThat(firedNames).containsExactly("early", "b", "d");
  }

  @Test
  void timerDoesNotJoinACancelledBatch() {
    EventLoop.Timer cancelled = scheduleTimer(10, "a");
    cancelled.cancel();
    scheduleTimer(10, "b");
    cancelled.cancel();

    loop.advanceMs(10);
    assertThat(firedNames).containsExactly("b");
  }

  private EventLoop.Timer scheduleTimer(long delayMs, String name) {
    return timers.schedule(loop.getMonotonicMs(), delayMs, () -> firedNames.add(name));
  }
}
