package dev.tiller.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.MemoryPool;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
  private final MemoryPool pool = new MemoryPool(1 << 30);
  private final MemoryPool retryPool = new MemoryPool(32 << 20);

  @Test
  void oneLargestRequestMayRetryBesideSmallOnes() {
    RequestMemory first = createRequest(ClientLimits.MAX_RESERVATION_BYTES);
    RequestMemory second = createRequest(ClientLimits.MAX_RESERVATION_BYTES);
    RequestMemory small = createRequest(MemoryPool.STEP_BYTES);

    assertThat(first.tryReserveRetryMemory()).isTrue();
    assertThat(second.tryReserveRetryMemory()).isFalse();
    assertThat(small.tryReserveRetryMemory()).isTrue();
    assertThat(first.tryReserveRetryMemory()).isTrue();

    first.releaseAll();
    small.releaseAll();
    assertThat(second.tryReserveRetryMemory()).isFalse();
    assertThat(retryPool.getChargedBytes()).isZero();
  }

  @Test
  void operationThatOutlivesItsRequestReservesNothing() {
    RequestMemory request = createRequest(MemoryPool.STEP_BYTES);
    request.releaseAll();

    assertThat(request.tryReserveRetryMemory()).isFalse();
    assertThat(retryPool.getChargedBytes()).isZero();
  }

  private RequestMemory createRequest(long byteCount) {
    RequestMemory request = new RequestMemory(pool, retryPool);
    request.reserveBytes(byteCount);
    return request;
  }
}
