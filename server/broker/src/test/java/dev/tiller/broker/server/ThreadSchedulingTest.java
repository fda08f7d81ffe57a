package dev.tiller.broker.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.transport.EventLoop;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadSchedulingTest {
  private static final Path CURRENT_THREAD = Path.of("/proc/thread-self");

  private final BitSet cores = ThreadScheduling.getAllowedCores();

  @Test
  void eachLoopGetsAnotherCoreIfTheCountsAreEqual() {
    List<BitSet> expected =
        cores.stream()
            .mapToObj(
                coreId -> {
                  BitSet core = new BitSet();
                  core.set(coreId);
                  return core;
                })
            .toList();

    assertThat(listCoresOfPinnedLoops(cores.cardinality())).isNotEmpty().isEqualTo(expected);
  }

  @Test
  void loopsStayUnpinnedIfTheCountsDiffer() {
    assertThat(listCoresOfPinnedLoops(cores.cardinality() + 1)).containsOnly(cores);
  }

  @Test
  void onlyThreadsWithThePrefixGetALowerPriority() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor(task -> new Thread(task, "lowered-1"));
    try {
      int nice = pool.submit(() -> ThreadScheduling.readNice(CURRENT_THREAD)).get();

      ThreadScheduling.lowerPriority("lowered");

      assertThat(pool.submit(() -> ThreadScheduling.readNice(CURRENT_THREAD)).get())
          .isEqualTo(Math.min(19, nice + 5));
      assertThat(ThreadScheduling.readNice(CURRENT_THREAD)).isEqualTo(nice);
    } finally {
      pool.shutdown();
    }
  }

  private static List<BitSet> listCoresOfPinnedLoops(int loopCount) {
    try (NettyTransport transport =
        new NettyTransport("pinned", loopCount, TlsContexts.DISABLED, error -> {})) {
      ThreadScheduling.pinLoops(transport.getLoops());
      return transport.getLoops().stream().map(ThreadSchedulingTest::getCores).toList();
    }
  }

  private static BitSet getCores(EventLoop loop) {
    return CompletableFuture.supplyAsync(ThreadScheduling::getAllowedCores, loop::execute).join();
  }
}
