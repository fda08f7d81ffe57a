package dev.tiller.client.internal.producer;

import static dev.tiller.client.internal.producer.RetryBudget.MAX_TOKEN_COUNT;
import static dev.tiller.client.internal.producer.RetryBudget.REFILL_INTERVAL_MS;
import static dev.tiller.client.internal.producer.RetryBudget.TOKENS_PER_SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private static final int SESSION_COUNT = 1000;
  private static final long OVERLOADED_KEY = 5;
  private static final long OTHER_KEY = 15;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final RetryBudget budget = createBudget(loop);
  private final List<Integer> retriedSessions = new ArrayList<>();

  @BeforeEach
  void submitRetries() {
    IntStream.range(0, SESSION_COUNT)
        .forEach(session -> budget.submitRetry(OVERLOADED_KEY, () -> retriedSessions.add(session)));
  }

  @Test
  void pacesRetriesBeyondTheBurstAndRunsAllInOrder() {
    loop.advanceMs(10 * REFILL_INTERVAL_MS);
    assertThat(retriedSessions).hasSize(MAX_TOKEN_COUNT + 10);

    loop.advanceMs((long) SESSION_COUNT * REFILL_INTERVAL_MS);
    assertThat(retriedSessions).hasSize(SESSION_COUNT).isSorted();
  }

  @Test
  void onlyASuccessAtTheSameShardReleasesRetries() {
    budget.recordSuccess(OTHER_KEY);
    budget.recordSuccess(OVERLOADED_KEY + 1);

    assertThat(retriedSessions).hasSize(MAX_TOKEN_COUNT + TOKENS_PER_SUCCESS);
  }

  @Test
  void doesNotDelayRetriesAtOtherShards() {
    budget.submitRetry(OTHER_KEY, () -> retriedSessions.add(SESSION_COUNT));

    assertThat(retriedSessions).endsWith(SESSION_COUNT);
  }

  private static RetryBudget createBudget(ManualEventLoop loop) {
    ConnectionPool pool =
        new ConnectionPool(
            loop, new InMemoryNetwork(), Hello::getDefaultInstance, RouterSettings.DEFAULT);
    ShardRouter router = new ShardRouter(pool, List.of("broker:1"));
    router.applyRouting(
        Routing.newBuilder()
            .addShards(ShardRoute.newBuilder().setShardId(1).setStartKey(0).setEndKey(10))
            .addShards(ShardRoute.newBuilder().setShardId(2).setStartKey(10).setEndKey(20))
            .build());
    return new RetryBudget(loop, router.getTable());
  }
}
