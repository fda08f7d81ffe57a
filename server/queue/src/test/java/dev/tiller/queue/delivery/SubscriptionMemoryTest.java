package dev.tiller.queue.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.transport.MemoryPool;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionMemoryTest {
  private static final long POOL_BYTES = 1 << 20;

  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private final SubscriptionMemory memory = new SubscriptionMemory(pool);

  @Test
  void singleSubscriptionsOfManyQueuesStayWithinThePool() {
    List<SubscriptionMemory.Reservation> reservations =
        IntStream.range(0, 10_000)
            .mapToObj(
                queueId -> memory.tryReserve(Subscribe.newBuilder().addQueueIds(queueId).build()))
            .filter(Objects::nonNull)
            .toList();

    assertThat(reservations.stream().mapToLong(SubscriptionMemory.Reservation::sizeBytes).sum())
        .isBetween(POOL_BYTES / 2, POOL_BYTES);
    reservations.forEach(memory::release);
    assertThat(pool.getChargedBytes()).isZero();
  }
}
