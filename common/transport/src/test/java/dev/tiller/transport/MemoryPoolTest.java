package dev.tiller.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final long capacityBytes = ClientLimits.forResources(0, 0).requestBytes();
  private final MemoryPool pool = new MemoryPool(capacityBytes);

  @Test
  void emptyPoolOfTheSmallestBrokerHasRoomForTheLargestReservation() {
    assertThat(pool.openAccount().tryReserve(ClientLimits.MAX_RESERVATION_BYTES)).isTrue();
  }

  @Test
  void largeAccountsLeaveRoomForSmallerOnesAndReturnEverything() {
    List<MemoryPool.Account> accounts = Stream.generate(pool::openAccount).limit(1000).toList();
    for (MemoryPool.Account account : accounts) {
      while (account.tryReserve(1_000_001)) {
        assertThat(pool.getChargedBytes()).isLessThanOrEqualTo(capacityBytes);
      }
    }
    MemoryPool.Account smallAccount = pool.openAccount();

    assertThat(smallAccount.tryReserve(400_000)).isTrue();

    smallAccount.releaseBytes(400_000);
    accounts.forEach(MemoryPool.Account::releaseAll);
    assertThat(pool.getChargedBytes()).isZero();
  }
}
