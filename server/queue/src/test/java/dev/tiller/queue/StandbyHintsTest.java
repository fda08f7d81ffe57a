package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first sixteenth of a queue has 2 of its 32 workers. */
class StandbyHintsTest {
  private static final long SPLIT_KEY = RouteKeys.ofHash(DISPATCH, 1 << 28);

  private final TestCluster cluster = new TestCluster();
  private final Iterator<String> keys =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(number -> "key" + number)
          .filter(key -> getRouteKey(DISPATCH, key) < SPLIT_KEY)
          .iterator();
  private final List<TestWorker> workers = new ArrayList<>();

  @BeforeEach
  void subscribeWorkers() {
    cluster.splitShard(SPLIT_KEY);
    for (int workerId = 1; workerId <= 32; workerId++) {
      Subscribe.Builder request =
          Subscribe.newBuilder().setWorkerId(workerId).addQueueIds(DISPATCH);
      workers.add(new TestWorker(cluster, request, TestPrincipal.ADMIN));
    }
    cluster.loop.advanceMs(100);
  }

  @Test
  void shortBacklogThatItsOwnWorkersServeAsksNoStandby() {
    serveBacklog(3);
    assertThat(countHintedStandbys()).isZero();

    cluster.loop.advanceMs(100);

    assertThat(countHintedStandbys()).isEqualTo(30);
  }

  @Test
  void longBacklogAsksEveryStandbyAlthoughItIsServed() {
    serveBacklog(200);

    assertThat(countHintedStandbys()).isEqualTo(30);
  }

  /** Keeps that many keys ready for 200 ms, while one is granted every 5 ms. */
  private void serveBacklog(int keyCount) {
    for (int count = 0; count < keyCount + 40; count++) {
      cluster.sendMessages(DISPATCH, keys.next(), "m");
      if (count >= keyCount) {
        workers.get(0).addCredit(1);
        cluster.loop.advanceMs(5);
      }
    }
  }

  private long countHintedStandbys() {
    return workers.stream()
        .filter(
            worker ->
                worker.getSubscription().getDeliveries().stream()
                    .anyMatch(status -> status.getStandby() && status.getBacklog() > 0))
        .count();
  }
}
