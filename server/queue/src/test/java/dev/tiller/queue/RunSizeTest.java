package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.QueueServiceSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run is limited by the sizes of its own messages, not by the largest that its key has had. */
class RunSizeTest {
  private static final String LARGE_BODY = "x".repeat(600_000);

  private final TestCluster cluster =
      new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 256 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallMessagesBetweenLargeOnesFormFullRuns(boolean inlineReads) {
    cluster.getShard(DISPATCH).store.setInlineReads(inlineReads);
    List<String> bodies = new ArrayList<>(List.of(LARGE_BODY, LARGE_BODY));
    IntStream.range(0, 1500).forEach(index -> bodies.add("small " + index));
    bodies.add("y".repeat(1 << 20));
    cluster.sendMessages(DISPATCH, "k", bodies.toArray(String[]::new));
    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(10).setMaxRunLength(1024));

    List<Grant> grants = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      cluster.loop.advanceMs(1000);
      grants.add(worker.takeOnlyGrant());
      worker.commit(grants.get(index));
    }

    assertThat(grants).extracting(Grant::getMessagesCount).containsExactly(1, 1, 1024, 476, 1);
    assertThat(TestWorker.getBodies(grants).equals(bodies)).isTrue();
  }
}
