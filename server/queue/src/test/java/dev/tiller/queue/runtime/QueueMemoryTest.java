package dev.tiller.queue.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.runtime.WorkBudget.Reservation;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The budgets for work and the lease reserve, which are no part of the total. */
class QueueMemoryTest {
  private static final long TOTAL_BYTES = 460 << 20;
  private static final long PINNED_BYTES = TOTAL_BYTES * 44 / 100;
  private static final int LARGE_BYTES = 2 * WorkBudget.MAX_SMALL_BYTES;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final QueueMemory memory = QueueMemory.createForLoops(TOTAL_BYTES, 1).get(0);
  private final WorkBudgets work = memory.work();
  private final List<WorkBudget> budgets =
      List.of(
          work.pages(),
          work.moves(),
          work.keyScans(),
          work.tailReads(),
          work.outgoingTransfers(),
          work.incomingTransfers(),
          work.copies());
  private final List<Reservation> reservations = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150})
  void workExceedsTheFreePinnedMemoryOnlyByItsGuaranteedPart(int pinnedPercent) {
    long pinnedBytes = PINNED_BYTES * pinnedPercent / 100;
    memory.pinned().openAccount().addBytes(pinnedBytes);

    budgets.forEach(this::fillBudget);

    long excessBytes = sumReservedBytes() - Math.max(0, PINNED_BYTES - pinnedBytes);
    assertThat(excessBytes).isLessThan(TOTAL_BYTES * 15 / 100);
    assertThat(work.memory().getExcessBytes()).isEqualTo(Math.max(0, excessBytes));
    assertThat(budgets).allMatch(budget -> budget.getReservedBytes() >= TOTAL_BYTES / 100);
  }

  @Test
  void oneBudgetReachesItsLimitWhilePinnedMemoryIsFree() {
    fillBudget(work.copies());

    assertThat(sumReservedBytes()).isGreaterThanOrEqualTo(TOTAL_BYTES * 12 / 100);
    assertThat(work.memory().getExcessBytes()).isZero();
  }

  @Test
  void laterLeasesMakeWorkAnExcessUntilItsWaitersHaveRun() {
    budgets.forEach(this::fillBudget);
    memory.pinned().openAccount().addBytes(PINNED_BYTES);
    memory.leaseReserve().openAccount().addBytes(1 << 20);
    assertThat(work.memory().getExcessBytes()).isEqualTo(sumReservedBytes() + (1 << 20));

    int expectedCount = reservations.size() + 2 * budgets.size();
    for (int index = 0; index < reservations.size(); index++) {
      reservations.get(index).release();
      loop.runUntilIdle();
    }

    assertThat(reservations).hasSize(expectedCount);
    assertThat(work.memory().getExcessBytes()).isEqualTo(1 << 20);
  }

  /** Reserves until one small and one large task wait. */
  private void fillBudget(WorkBudget budget) {
    WorkBudget.Account account = budget.openAccount(loop);
    for (int byteCount : List.of(WorkBudget.MAX_SMALL_BYTES, LARGE_BYTES)) {
      int previousCount;
      do {
        previousCount = reservations.size();
        account.reserveBytes(byteCount, reservations::add);
      } while (reservations.size() > previousCount);
    }
  }

  private long sumReservedBytes() {
    return budgets.stream().mapToLong(WorkBudget::getReservedBytes).sum();
  }
}
