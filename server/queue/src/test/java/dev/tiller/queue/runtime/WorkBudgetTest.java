package dev.tiller.queue.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.runtime.WorkBudget.Reservation;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkBudgetTest {
  private static final int LIMIT_BYTES = 1 << 20;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final WorkBudget budget =
      new WorkBudget(
          LIMIT_BYTES, LIMIT_BYTES, new WorkMemory(new MemoryBudget(0), new MemoryBudget(0)));
  private final WorkBudget.Account first = budget.openAccount(loop);
  private final WorkBudget.Account second = budget.openAccount(loop);
  private final List<Reservation> reservations = new ArrayList<>();

  @Test
  void waitingAccountsTakeTurnsWithReservationsAboveTheLimit() {
    for (int index = 0; index < 3; index++) {
      first.reserveBytes(LIMIT_BYTES + index, reservations::add);
    }
    second.reserveBytes(2 * LIMIT_BYTES, reservations::add);

    List<Long> sizes = new ArrayList<>();
    while (!reservations.isEmpty()) {
      assertThat(reservations).hasSize(1);
      sizes.add(reservations.get(0).getByteCount() - LIMIT_BYTES);
      reservations.remove(0).release();
      loop.runUntilIdle();
    }

    assertThat(sizes).containsExactly(0L, 1L, (long) LIMIT_BYTES, 2L);
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void closedAccountReturnsWhatItHoldsAndWhatItWasAboutToReceive() {
    first.reserveBytes(LIMIT_BYTES, reservations::add);
    second.reserveBytes(LIMIT_BYTES, reservations::add);
    second.reserveBytes(LIMIT_BYTES, reservations::add);

    first.close();
    second.close();
    reservations.get(0).release();
    loop.runUntilIdle();

    assertThat(reservations).hasSize(1);
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void accountThatDoesNotWaitLeavesRoomForAnother() {
    while (first.tryReserveBytes(100_000) != null) {
      assertThat(budget.getReservedBytes()).isLessThan(LIMIT_BYTES / 2);
    }

    assertThat(second.tryReserveBytes(100_000)).isNotNull();
  }
}
