package dev.tiller.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.ReplicationSettings.Checkpoints;
import dev.tiller.transport.ClientLimits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetsTest {
  @ParameterizedTest
  @ValueSource(longs = {1024, 1536, 2047, 2048, 3072, 4096, 32_768})
  void fullDefaultBudgetsLeavePartOfTheHeapFree(long heapMib) {
    long heapBytes = heapMib << 20;

    long totalBytes =
        HeapBudgets.sumMaxima(
            HeapBudgets.getDefaultQueueBytes(heapBytes),
            Checkpoints.forHeap(heapBytes).maxBufferBytes(),
            ClientLimits.forResources(heapBytes, 65_536));

    assertThat((double) totalBytes / heapBytes).isLessThan(0.94);
  }
}
