package dev.tiller.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.proxy.spi.DestinationSet;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
  private final MemoryPool pool = new MemoryPool(1 << 30);
  private final MemoryPool retryPool = new MemoryPool(32 << 20);
  private final DestinationQuotas quotas = new DestinationQuotas(128 << 20, retryPool);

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

  @Test
  void unavailableDestinationsLeaveRoomForOthersAndForSmallRequests() {
    assertThat(List.of(1, 2, 3))
        .map(shardId -> fillQuota(shardId).size())
        .containsExactly(32, 16, 8);

    assertThat(createRequest(16 << 20).tryAcquireDestinations(createDestinations(4))).isTrue();
    for (int index = 0; index < 100; index++) {
      assertThat(createRequest(MemoryPool.STEP_BYTES).tryAcquireDestinations(createDestinations(1)))
          .isTrue();
    }
  }

  @Test
  void setsThatShareAnUnavailableShardLeaveRoomForOthers() {
    List<RequestMemory> requests = addRequestsForPairs(0);
    assertThat(requests).hasSize(56);

    assertThat(createRequest(1 << 20).tryAcquireDestinations(createDestinations(1))).isTrue();
    assertThat(createRequest(1 << 16).tryAcquireDestinations(createPair(1, 2))).isTrue();
    RequestMemory batch = createRequest(1 << 20);
    assertThat(batch.tryAcquireDestinations(createPair(200, 201))).isTrue();
    assertThat(batch.tryAcquireDestinations(createPair(200, 202))).isTrue();
  }

  @Test
  void endedRequestsNoLongerCountForTheMembersOfTheirSets() {
    addRequestsForPairs(0).forEach(RequestMemory::releaseAll);
    assertThat(addRequestsForPairs(200)).hasSize(56);

    assertThat(createRequest(1 << 20).tryAcquireDestinations(createPair(0, 201))).isTrue();
  }

  @Test
  void batchCountsForADestinationUntilItsLastOperationThereEnds() {
    RequestMemory batch = createRequest(1 << 20);
    for (int shardId : List.of(1, 1, 2)) {
      assertThat(batch.tryAcquireDestinations(createDestinations(shardId))).isTrue();
    }
    assertThat(createRequest(61 << 20).tryAcquireDestinations(createDestinations(3))).isTrue();

    batch.releaseDestinations(createDestinations(1));
    assertThat(fillQuota(1)).isEmpty();
    batch.releaseDestinations(createDestinations(1));
    assertThat(fillQuota(1)).hasSize(1);
  }

  @Test
  void endedRequestsReturnTheirQuotaOnce() {
    for (RequestMemory request : fillQuota(1)) {
      request.releaseAll();
      request.releaseDestinations(createDestinations(1));
    }

    assertThat(fillQuota(1)).hasSize(32);
  }

  @Test
  void retryingRequestsDoNotCountForTheirDestinations() {
    fillQuota(1).stream()
        .filter(request -> !request.tryReserveRetryMemory())
        .forEach(RequestMemory::releaseAll);

    assertThat(retryPool.getChargedBytes()).isEqualTo(24 << 20);
    assertThat(fillQuota(1)).hasSize(20);
  }

  /** Returns the requests of 1 MiB that are admitted before the first refusal. */
  private List<RequestMemory> fillQuota(int shardId) {
    List<RequestMemory> requests = new ArrayList<>();
    RequestMemory request = createRequest(1 << 20);
    while (request.tryAcquireDestinations(createDestinations(shardId))) {
      requests.add(request);
      request = createRequest(1 << 20);
    }
    assertThat(request.tryReserveRetryMemory()).isFalse();
    request.releaseAll();
    return requests;
  }

  /** Pairs {@code commonShardId} with the shards 1 to 128, and returns the admitted requests. */
  private List<RequestMemory> addRequestsForPairs(int commonShardId) {
    List<RequestMemory> requests = new ArrayList<>();
    for (int shardId = 1; shardId <= 128; shardId++) {
      RequestMemory request = createRequest(1 << 20);
      if (request.tryAcquireDestinations(createPair(commonShardId, shardId))) {
        requests.add(request);
      }
    }
    return requests;
  }

  private static DestinationSet createPair(int firstShardId, int secondShardId) {
    return new DestinationSet(DestinationSet.Kind.SHARDS, Set.of(firstShardId, secondShardId));
  }

  private static DestinationSet createDestinations(int shardId) {
    return new DestinationSet(DestinationSet.Kind.SHARDS, Set.of(shardId));
  }

  private RequestMemory createRequest(long byteCount) {
    RequestMemory request = new RequestMemory(pool, retryPool, quotas);
    request.reserveBytes(byteCount);
    return request;
  }
}
