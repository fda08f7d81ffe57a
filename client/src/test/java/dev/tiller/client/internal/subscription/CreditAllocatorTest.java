package dev.tiller.client.internal.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the allocator against model shards that answer once per simulated millisecond. */
class CreditAllocatorTest {
  private static final int RECALL_DELAY_MS = 20;
  private static final int CONVERGENCE_MS = 5 * RECALL_DELAY_MS;

  private final List<ModelShard> shards = new ArrayList<>();
  private final List<CreditAccount> occupiedSlots = new ArrayList<>();
  private CreditAllocator allocator;
  private int capacity;
  private long nowMs;
  private long recallDueMs = -1;
  private int updateCount;

  @Test
  void noMessageWaitsWhileCapacityIsFree() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      startAllocator(1 + random.nextInt(40), 1 + random.nextInt(20));
      for (int step = 0; step < 100; step++) {
        shards.get(random.nextInt(shards.size())).readyCount +=
            random.nextInt(1 + capacity / 2 + 1);
        releaseSlots(random.nextInt(occupiedSlots.size() + 1));
        advanceMs(random.nextInt(3));
        if (step % 10 == 0) {
          advanceMs(CONVERGENCE_MS);
          boolean waiting = shards.stream().anyMatch(shard -> shard.readyCount > 0);
          assertThat(waiting && occupiedSlots.size() < capacity)
              .as("seed %d step %d", seed, step)
              .isFalse();
        }
      }
    }
  }

  @Test
  void idleAndSaturatedConsumersSendNothing() {
    startAllocator(8, 600);
    advanceMs(CONVERGENCE_MS);
    assertThat(updateCount).isZero();

    shards.forEach(shard -> shard.readyCount = 100);
    advanceMs(CONVERGENCE_MS);
    assertThat(occupiedSlots).hasSize(8);
    assertThat(updateCount).isZero();
  }

  @Test
  void quietShardIsServedInTurnBesideFloodedShard() {
    startAllocator(8, 2);
    shards.get(0).readyCount = 1_000_000;
    advanceMs(CONVERGENCE_MS);
    shards.get(1).readyCount = 1;
    advanceMs(1);
    releaseSlots(2);
    advanceMs(1);

    assertThat(shards.get(1).readyCount).isZero();
  }

  @Test
  void shardsWithUnequalTrafficKeepBacklogsOfEqualAge() {
    int[] ratesPerS = {60, 20, 20};
    startAllocator(100, ratesPerS.length);
    for (int second = -20; second < 100; second++) {
      for (int index = 0; index < ratesPerS.length; index++) {
        ModelShard shard = shards.get(index);
        shard.readyCount += ratesPerS[index];
        shard.backlogAgeS = shard.readyCount / ratesPerS[index];
      }
      for (int count = 0; second >= 0 && count < capacity; count++) {
        advanceMs(1);
        releaseSlots(1);
      }
    }

    assertThat(shards).allSatisfy(shard -> assertThat(shard.backlogAgeS).isBetween(17, 22));
  }

  /** The backlog is 15 s. Each large shard has 16 times the traffic of the 24 small ones. */
  @ParameterizedTest
  @CsvSource({"1, 1", "16, 1", "16, 3", "256, 1"})
  void largeShardsAmongManySmallOnesKeepBacklogsOfSimilarAge(int slotCount, int largeShardCount) {
    startAllocator(slotCount, largeShardCount + 24);
    for (int second = -15; second < 300; second++) {
      int messageCount = 0;
      for (int index = 0; index < shards.size(); index++) {
        ModelShard shard = shards.get(index);
        int ratePerS = index < largeShardCount ? 80 : 5;
        shard.backlogAgeS = shard.readyCount / ratePerS;
        shard.readyCount += ratePerS;
        messageCount += ratePerS;
        assertThat(shard.backlogAgeS).isLessThan(25);
      }
      for (int count = 0; second >= 0 && count < messageCount; count++) {
        advanceMs(1);
        releaseSlots(1);
      }
    }
  }

  @Test
  void manyNewBacklogsShareAFifthOfTheCreditBesideAnOldOne() {
    startNewBacklogsBesideAnOldOne();

    finishMessages(5 * 24 * 10);

    assertThat(shards.subList(1, 25)).allMatch(shard -> shard.readyCount == 0);
  }

  @Test
  void slowShardWithAnOldBacklogLeavesCreditForTheOthers() {
    ModelShard slowShard = startNewBacklogsBesideAnOldOne();
    slowShard.silent = true;

    for (int count = 0; count < 36; count++) {
      finishMessages(1);
      assertThat(slowShard.credit).isLessThan(capacity);
    }

    assertThat(shards.subList(1, 25)).allMatch(shard -> shard.readyCount < 10);
  }

  @Test
  void newBacklogGetsAFifthOfTheCreditBesideAnOldOne() {
    startAllocator(8, 2);
    shards.get(0).readyCount = 1_000_000;
    shards.get(0).backlogAgeS = 3600;
    advanceMs(CONVERGENCE_MS);
    shards.get(1).readyCount = 20;
    advanceMs(1);
    for (int count = 0; count < 100; count++) {
      releaseSlots(1);
      advanceMs(1);
    }

    assertThat(shards.get(1).readyCount).isZero();
  }

  @Test
  void backlogAboveTheMeanGetsNoExtraCreditBesideAMuchOlderOne() {
    startAllocator(8, 4);
    List<Integer> agesS = List.of(30, 15, 1, 1);
    for (int index = 0; index < agesS.size(); index++) {
      shards.get(index).readyCount = 1000;
      shards.get(index).backlogAgeS = agesS.get(index);
    }
    advanceMs(CONVERGENCE_MS);

    finishMessages(140);

    assertThat(shards.get(1).readyCount).isCloseTo(shards.get(2).readyCount, within(2));
    assertThat(1000 - shards.get(0).readyCount).isGreaterThan(75);
  }

  @Test
  void everyShardRegainsCreditAfterBurst() {
    startAllocator(16, 4);
    shards.get(0).readyCount = 16;
    advanceMs(CONVERGENCE_MS);
    releaseSlots(16);

    assertThat(shards).allMatch(shard -> shard.credit > 0);
  }

  @Test
  void silentShardDoesNotBlockRecallFromOthers() {
    startAllocator(2, 3);
    shards.get(0).silent = true;
    shards.get(2).readyCount = 1;
    advanceMs(CONVERGENCE_MS);

    assertThat(shards.get(2).readyCount).isZero();
  }

  @Test
  void slowAnswersDoNotMultiplyRecalls() {
    startAllocator(16, 32);
    for (int index = 16; index < 24; index++) {
      shards.forEach(shard -> shard.silent = true);
      shards.get(index).silent = false;
      shards.get(index).readyCount = 1;
      updateCount = 0;
      advanceMs(4 * RECALL_DELAY_MS);
      int recallCount = updateCount;
      shards.forEach(shard -> shard.silent = false);
      advanceMs(CONVERGENCE_MS);
      assertThat(shards.get(index).readyCount).isZero();
      assertThat(recallCount).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void standbyWithABacklogOfSimilarAgeGetsOneTurnPerHint() {
    ModelShard standby = startBacklogsWithStandby(10, 12);

    finishMessages(50);
    assertThat(standby.readyCount).isEqualTo(99);

    standby.hinted = false;
    finishMessages(50);
    assertThat(standby.readyCount).isEqualTo(98);

    shards.get(0).readyCount = 0;
    finishMessages(98);
    assertThat(standby.readyCount).isZero();
  }

  @Test
  void standbyWithAMuchOlderBacklogGetsMostOfTheCredit() {
    ModelShard standby = startBacklogsWithStandby(10, 13);

    finishMessages(100);

    assertThat(standby.readyCount).isEqualTo(20);
  }

  private ModelShard startNewBacklogsBesideAnOldOne() {
    startAllocator(16, 25);
    ModelShard oldShard = shards.get(0);
    oldShard.readyCount = 1_000_000;
    oldShard.backlogAgeS = 3600;
    advanceMs(CONVERGENCE_MS);
    shards.subList(1, 25).forEach(shard -> shard.readyCount = 10);
    advanceMs(1);
    return oldShard;
  }

  private ModelShard startBacklogsWithStandby(int assignedAgeS, int standbyAgeS) {
    startAllocator(8, 2);
    ModelShard standby = shards.get(1);
    allocator.setStandby(standby.account, true);
    shards.get(0).readyCount = 1_000_000;
    shards.get(0).backlogAgeS = assignedAgeS;
    advanceMs(CONVERGENCE_MS);
    standby.readyCount = 100;
    standby.backlogAgeS = standbyAgeS;
    advanceMs(1);
    return standby;
  }

  private void finishMessages(int messageCount) {
    for (int count = 0; count < messageCount; count++) {
      releaseSlots(1);
      advanceMs(CONVERGENCE_MS);
    }
  }

  private void startAllocator(int newCapacity, int shardCount) {
    capacity = newCapacity;
    allocator = new CreditAllocator(capacity, RECALL_DELAY_MS);
    shards.clear();
    occupiedSlots.clear();
    for (int index = 0; index < shardCount; index++) {
      ModelShard shard = new ModelShard();
      shard.credit = allocator.activateAccount(shard.account, shardCount);
      shards.add(shard);
    }
  }

  private void releaseSlots(int slotCount) {
    for (int index = 0; index < slotCount; index++) {
      allocator.releaseSlot(occupiedSlots.remove(0));
    }
    allocateCredit();
  }

  private void allocateCredit() {
    if (allocator.allocateCredit(nowMs) && recallDueMs <= nowMs) {
      recallDueMs = nowMs + RECALL_DELAY_MS;
    }
    int totalCredit = shards.stream().mapToInt(shard -> shard.credit).sum();
    assertThat(totalCredit + occupiedSlots.size()).isLessThanOrEqualTo(capacity);
  }

  private void advanceMs(int durationMs) {
    for (int count = 0; count < durationMs; count++) {
      boolean allocationDue = ++nowMs == recallDueMs;
      for (ModelShard shard : shards) {
        allocationDue |= shard.sendDeliveries();
      }
      if (allocationDue) {
        allocateCredit();
      }
    }
  }

  private final class ModelShard {
    final CreditAccount account = new CreditAccount(this::onCreditChange);
    int credit;
    int readyCount;
    int backlogAgeS;
    boolean silent;
    private int recalledCredit;
    private boolean hinted;

    void onCreditChange(int added, int recalled) {
      updateCount++;
      credit += added;
      recalledCredit += recalled;
      hinted &= added == 0;
    }

    boolean sendDeliveries() {
      int grantCount = Math.min(credit, readyCount);
      if (silent || (grantCount == 0 && recalledCredit == 0 && (readyCount == 0 || hinted))) {
        return false;
      }
      credit -= grantCount;
      readyCount -= grantCount;
      if (grantCount > 0) {
        allocator.onGrants(account, grantCount);
        occupiedSlots.addAll(Collections.nCopies(grantCount, account));
      } else if (recalledCredit == 0) {
        allocator.onHint(account);
      }
      if (recalledCredit > 0) {
        int returnedCredit = Math.min(credit, recalledCredit);
        credit -= returnedCredit;
        recalledCredit = 0;
        allocator.onRecallAnswered(account, returnedCredit);
      }
      hinted = readyCount > 0;
      allocator.onBacklogReported(account, readyCount, 1000L * backlogAgeS, nowMs);
      return true;
    }
  }
}
