package dev.tiller.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionSlotsTest {
  private final ConnectionSlots slots = new ConnectionSlots(2);
  private final List<ConnectionSlots.Slot> evictedSlots = new ArrayList<>();

  @Test
  void newConnectionReplacesAnIdleOneButNotAnActiveOne() {
    ConnectionSlots.Slot busySlot = slots.tryAcquire(0, evictedSlots::add);
    ConnectionSlots.Slot activeSlot = slots.tryAcquire(0, evictedSlots::add);
    busySlot.markBusy();
    activeSlot.recordActivity(0);

    assertThat(slots.tryAcquire(ConnectionSlots.MIN_IDLE_MS - 1, evictedSlots::add)).isNull();
    assertThat(slots.tryAcquire(ConnectionSlots.MIN_IDLE_MS, evictedSlots::add)).isNotNull();
    assertThat(evictedSlots).containsExactly(activeSlot);

    activeSlot.release();
    assertThat(slots.getCount()).isEqualTo(2);
    busySlot.release();
    assertThat(slots.getCount()).isEqualTo(1);
  }
}
