package dev.tiller.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.proxy.spi.DestinationSet;
import dev.tiller.client.proxy.spi.ResponseBudget;
import java.util.ArrayList;
import java.util.List;

/** Admits every response, and records the destination sets that operations hold. */
class RecordingBudget implements ResponseBudget {
  final List<DestinationSet> acquiredSets = new ArrayList<>();
  boolean hasRetryMemory;

  @Override
  public void reserveResponse(long contentBytes, long objectCount) {}

  @Override
  public boolean isFull() {
    return false;
  }

  @Override
  public boolean tryReserveRetryMemory() {
    return hasRetryMemory;
  }

  @Override
  public boolean tryAcquireDestinations(DestinationSet destinations) {
    return acquiredSets.add(destinations);
  }

  @Override
  public void releaseDestinations(DestinationSet destinations) {
    assertThat(acquiredSets.remove(destinations)).isTrue();
  }
}
