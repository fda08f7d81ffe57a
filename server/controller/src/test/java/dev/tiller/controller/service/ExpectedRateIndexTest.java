package dev.tiller.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.testsupport.ManualEventLoop;
import org.junit.jupiter.api.Test;

class ExpectedRateIndexTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ExpectedRateIndex index = new ExpectedRateIndex(loop, 2000);

  @Test
  void publishesRatesOnceTheirSumIsSteadyAndForgetsThemAfterAnHour() {
    for (int queueId = 1; queueId <= 5; queueId++) {
      addQueueAndWait(queueId, 1000);
      assertThat(index.pollRates().getTotalRate()).isZero();
    }
    addQueueAndWait(6, 1);
    assertThat(index.pollRates().getTotalRate()).isEqualTo(5001);

    loop.advanceMs(3_600_000);
    index.pollRates();
    loop.advanceMs(2000);
    assertThat(index.pollRates().getTotalRate()).isZero();
  }

  private void addQueueAndWait(int queueId, int sendsPerS) {
    index.addQueue(
        QueueRecord.newBuilder()
            .setQueue(QueueDescriptor.newBuilder().setQueueId(queueId))
            .setExpectedSendsPerS(sendsPerS)
            .setExpectedRateSetAtMs(loop.getWallClockMs())
            .build());
    loop.advanceMs(1000);
  }
}
