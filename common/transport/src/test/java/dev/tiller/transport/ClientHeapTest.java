package dev.tiller.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ClientHeapTest {
  private static final int MIB = 1 << 20;
  private static final int CAPACITY_BYTES = 256 * MIB;
  private static final int MAX_CACHE_BYTES = 96 * MIB;
  private static final int CONNECTION_BYTES = 64 << 10;

  /** What fits beside the full cache and the pools' minimum. */
  private static final int MAX_CONNECTION_COUNT = 128 * MIB / CONNECTION_BYTES;

  private final ClientHeap heap =
      new ClientHeap(CAPACITY_BYTES, MAX_CACHE_BYTES, (name, pool) -> {});
  private final MemoryPool firstPool = heap.createPool("first", CAPACITY_BYTES / 2);
  private final MemoryPool secondPool = heap.createPool("second", CAPACITY_BYTES / 2);
  private final ConnectionSlots firstKind = heap.createSlots(100_000, CONNECTION_BYTES);
  private final ConnectionSlots secondKind = heap.createSlots(100_000, CONNECTION_BYTES);

  @Test
  void poolsGetOnlyWhatConnectionsAndCachesLeave() {
    openConnections(firstKind, true);
    openConnections(secondKind, true);
    heap.addCache(() -> MAX_CACHE_BYTES);

    for (int accountBytes : List.of(MIB, MemoryPool.STEP_BYTES)) {
      assertThat(secondPool.openAccount().tryReserve(accountBytes)).isTrue();
      for (MemoryPool pool : List.of(firstPool, secondPool)) {
        while (pool.openAccount().tryReserve(accountBytes)) {}
      }
    }

    assertThat(firstKind.getCount() + secondKind.getCount()).isEqualTo(MAX_CONNECTION_COUNT);
    assertThat(firstPool.getChargedBytes() + secondPool.getChargedBytes()).isEqualTo(32 * MIB);
    assertThat(secondPool.isHalfFull()).isTrue();
  }

  @Test
  void connectionsLeaveRoomForTheLargestRequestBesideTheCaches() {
    heap.addCache(() -> MAX_CACHE_BYTES);
    openConnections(firstKind, true);
    openConnections(secondKind, true);

    assertThat(firstPool.openAccount().tryReserve(ClientLimits.MAX_RESERVATION_BYTES)).isTrue();
  }

  @Test
  void releasedMemoryIsAvailableToEveryPool() {
    AtomicLong cacheBytes = new AtomicLong(MAX_CACHE_BYTES);
    heap.addCache(cacheBytes::get);
    MemoryPool.Account first = firstPool.openAccount();
    MemoryPool.Account second = secondPool.openAccount();
    assertThat(first.tryReserve(64 * MIB)).isTrue();
    assertThat(second.tryReserve(64 * MIB)).isFalse();

    first.releaseAll();
    assertThat(second.tryReserve(64 * MIB)).isTrue();
    cacheBytes.set(0);
    assertThat(first.tryReserve(64 * MIB)).isTrue();
  }

  @Test
  void idleConnectionsOfOneKindYieldHalfToAnother() {
    openConnections(firstKind, false);
    openConnections(secondKind, true);

    assertThat(secondKind.getCount())
        .isBetween(MAX_CONNECTION_COUNT / 2, MAX_CONNECTION_COUNT / 2 + 1);
    assertThat(firstKind.getCount() + secondKind.getCount()).isEqualTo(MAX_CONNECTION_COUNT);
  }

  @Test
  void busyConnectionsOfOneKindDoNotLockOutAnother() {
    openConnections(firstKind, true);
    openConnections(secondKind, false);

    assertThat(firstKind.getCount()).isEqualTo(MAX_CONNECTION_COUNT / 8 * 7);
    assertThat(secondKind.getCount()).isEqualTo(MAX_CONNECTION_COUNT / 8);
  }

  @Test
  void busyConnectionsOfTwoKindsDoNotLockOutAThird() {
    ConnectionSlots thirdKind = heap.createSlots(100_000, CONNECTION_BYTES);
    openConnections(firstKind, true);
    openConnections(secondKind, true);

    openConnections(thirdKind, false);

    assertThat(thirdKind.getCount()).isEqualTo(64);
  }

  private static void openConnections(ConnectionSlots slots, boolean busy) {
    for (int count = 0; count < 2 * MAX_CONNECTION_COUNT; count++) {
      ConnectionSlots.Slot slot = slots.tryAcquire(0, evicted -> {});
      if (slot != null && busy) {
        slot.markBusy();
      }
    }
  }
}
