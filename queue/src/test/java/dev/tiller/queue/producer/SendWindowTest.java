package dev.tiller.queue.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.queue.TestCatalog;
import dev.tiller.queue.runtime.QueueDependencies;
import dev.tiller.queue.runtime.QueueMemory;
import dev.tiller.queue.runtime.QueueMetrics;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.ShardContext;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.ManualEventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendWindowTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final InMemoryRowStore store = new InMemoryRowStore(loop, new TreeMap<>());
  private final SendWindow window = new SendWindow(createRuntime());

  @ParameterizedTest
  @CsvSource({"1, 30, true", "3, 30, false", "3, 40, true", "50, 135, false", "50, 145, true"})
  void toleratedLatencyGrowsWithUnloadedLatencyUpToCap(
      int unloadedMs, int loadedMs, boolean expectedToShrink) {
    long initialBytes = window.getSizeBytes();
    commitBatch(unloadedMs);
    commitBatch(loadedMs);
    assertThat(window.getSizeBytes() < initialBytes).isEqualTo(expectedToShrink);
  }

  private void commitBatch(int latencyMs) {
    store.setCommitsPaused(true);
    window.beforeSeal();
    loop.advanceMs(latencyMs);
    store.setCommitsPaused(false);
    loop.runUntilIdle();
  }

  private ShardRuntime createRuntime() {
    ConnectionPool pool =
        new ConnectionPool(
            loop, new InMemoryNetwork(), Hello::getDefaultInstance, RouterSettings.DEFAULT);
    return new ShardRuntime(
        new ShardContext(1, new KeyRange(0, 1), store, loop),
        new QueueDependencies(
            new TestCatalog(),
            new ShardRouter(pool, List.of("broker:7400")),
            QueueServiceSettings.DEFAULT,
            new SplittableRandom(1),
            new QueueMetrics(new SimpleMeterRegistry()),
            QueueMemory.createForLoops(1 << 20, 1).get(0)));
  }
}
