package dev.tiller.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TimeSlicedLoopGroupTest {
  @Test
  void successorOfALongTaskRunsAfterAPollForIo() throws Exception {
    AtomicInteger pollCount = new AtomicInteger();
    SelectStrategy strategy =
        (selectNow, hasTasks) -> {
          pollCount.incrementAndGet();
          return hasTasks ? selectNow.get() : SelectStrategy.SELECT;
        };
    TimeSlicedLoopGroup group =
        new TimeSlicedLoopGroup(
            1,
            new DefaultThreadFactory("test", true),
            NioIoHandler.newFactory(SelectorProvider.provider(), () -> strategy));
    try {
      CompletableFuture<Integer> laterCount = new CompletableFuture<>();
      int earlierCount =
          group
              .submit(
                  () -> {
                    Thread.sleep(10);
                    group.execute(() -> laterCount.complete(pollCount.get()));
                    return pollCount.get();
                  })
              .get();

      assertThat(laterCount.get()).isGreaterThan(earlierCount);
    } finally {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }
}
