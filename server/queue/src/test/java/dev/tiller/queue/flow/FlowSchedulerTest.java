package dev.tiller.queue.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowSchedulerTest {
  private static final int ROUND_BYTES = 64_000;
  private static final int MIN_BYTES_PER_S = 10_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final FlowScheduler scheduler =
      new FlowScheduler(loop, new FlowSettings(ROUND_BYTES, MIN_BYTES_PER_S));
  private final List<TokenBucket> startedItems = new ArrayList<>();
  private final InMemoryRowStore store = new InMemoryRowStore(loop, new TreeMap<>());
  private final SharedRateLimit sharedLimit =
      new SharedRateLimit(loop, scheduler.getSettings(), store, () -> 0);
  private double pressure;

  @Test
  void idleLoopAdmitsAnyAmountWithoutDelay() {
    startFlow(1000, ROUND_BYTES);

    loop.runUntilIdle();

    assertThat(startedItems).hasSize(1000);
  }

  @Test
  void otherTasksRunAfterEachRound() {
    startFlow(1000, 1000);
    List<Integer> startedCounts = new ArrayList<>();
    loop.execute(() -> startedCounts.add(startedItems.size()));

    loop.runUntilIdle();

    assertThat(startedCounts).containsExactly(ROUND_BYTES / 1000);
  }

  @Test
  void flowsGetEqualCostWhateverTheSizeOfTheirItems() {
    TokenBucket largeItems = startFlow(100, 100_000);
    startFlow(10_000, 1000);

    loop.runUntilIdle();

    assertThat(Collections.frequency(startedItems.subList(0, 5050), largeItems)).isBetween(49, 51);
  }

  @Test
  void flowGetsOnlyWhatAnotherIsChargedWhileTheConditionHolds() {
    AtomicBoolean condition = new AtomicBoolean(true);
    TokenBucket deliveries = startFlow(0, 0);
    addItems(
        new TokenBucket(
            scheduler,
            sharedLimit,
            () -> TokenBucket.Role.ADMITTING,
            () -> 0,
            deliveries.createQuotaSource(() -> condition.get() ? 1 : Double.POSITIVE_INFINITY)),
        1000,
        1000);
    loop.runUntilIdle();
    startedItems.clear();

    deliveries.chargeCost(30_000);
    loop.runUntilIdle();
    assertThat(startedItems).hasSize(30);

    condition.set(false);
    loop.advanceMs(1);
    assertThat(startedItems).hasSize(1000 - ROUND_BYTES / 4 / 1000);
  }

  @Test
  void roundsGrowOnAFastLoopAndShrinkOnASlowOne() {
    loop.setPollDelayMs(1);
    startFlow(10_000, ROUND_BYTES);
    loop.advanceMs(100);
    assertThat(startedItems).hasSizeGreaterThan(2000);

    loop.setPollDelayMs(8);
    loop.advanceMs(400);
    startedItems.clear();
    loop.advanceMs(80);
    assertThat(startedItems).hasSize(10);
  }

  @Test
  void pressureLimitsTheRateOnlyWhileItLasts() {
    pressure = 1;
    startFlow(1000, 1000);
    loop.runUntilIdle();
    int burstCount = startedItems.size();

    loop.advanceMs(10_000);
    assertThat(startedItems.size() - burstCount).isBetween(100, 110);

    pressure = 0;
    loop.advanceMs(1);
    assertThat(startedItems).hasSize(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 2000})
  void flowsShareTheRateOfAWritePressure(int flowCount) {
    store.setWritePressure(0.5);
    for (int count = 0; count < flowCount; count++) {
      startFlow(1000, 1000);
    }
    loop.advanceMs(100);
    startedItems.clear();

    loop.advanceMs(1000);

    assertThat(startedItems).hasSizeBetween(630, 660);
  }

  @Test
  void lightFlowStaysOpenBesideAHeavyOne() {
    pressure = 0.5;
    startFlow(1000, ROUND_BYTES);
    TokenBucket lightFlow = startFlow(0, 0);

    for (int count = 0; count < 200; count++) {
      assertThat(lightFlow.isOpen()).isTrue();
      lightFlow.chargeCost(1000);
      loop.advanceMs(5);
    }
  }

  @Test
  void lightFlowOvertakesFlowsThatAreInDebtToTheSharedLimit() {
    store.setWritePressure(0.5);
    for (int count = 0; count < 100; count++) {
      startFlow(1000, ROUND_BYTES);
    }
    loop.advanceMs(1000);
    // Each heavy flow has started one item, so all of them are in debt.
    assertThat(startedItems).hasSize(100).doesNotHaveDuplicates();

    TokenBucket lightFlow = startFlow(10, 1000);
    // A turn takes 1.6 ms. The light flow gets every second one, and not one in 101.
    loop.advanceMs(40);

    assertThat(Collections.frequency(startedItems, lightFlow)).isEqualTo(10);
  }

  @Test
  void firstItemOfALightFlowWaitsForFewTurns() {
    store.setWritePressure(0.5);
    for (int count = 0; count < 100; count++) {
      startFlow(1000, ROUND_BYTES);
    }
    loop.advanceMs(1000);

    TokenBucket lightFlow = startFlow(1, 1000);
    loop.advanceMs(5);

    assertThat(startedItems).contains(lightFlow);
  }

  @Test
  void pausedFlowResumesAndClosedFlowDoesNot() {
    TokenBucket pausedFlow = startFlow(3, ROUND_BYTES);
    pausedFlow.setPaused(true);
    startFlow(3, ROUND_BYTES).close();
    loop.advanceMs(100);
    assertThat(startedItems).isEmpty();

    pausedFlow.setPaused(false);
    loop.runUntilIdle();

    assertThat(startedItems).containsExactly(pausedFlow, pausedFlow, pausedFlow);
  }

  private TokenBucket startFlow(int itemCount, int itemBytes) {
    return addItems(
        new TokenBucket(scheduler, sharedLimit, () -> TokenBucket.Role.ADMITTING, () -> pressure),
        itemCount,
        itemBytes);
  }

  private TokenBucket addItems(TokenBucket flow, int itemCount, int itemBytes) {
    for (int index = 0; index < itemCount; index++) {
      flow.awaitTurn(
          () -> {
            flow.chargeCost(itemBytes);
            startedItems.add(flow);
          });
    }
    return flow;
  }
}
