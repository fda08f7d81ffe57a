package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.MemoryStore;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.RowStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockedOutputSpaceTest {
  private final TestCluster cluster = new TestCluster(1, 3, 3);

  @ParameterizedTest
  @CsvSource({"1, 11, true", "1, 9, false", "2, 11, true", "2, 9, false"})
  void everyVoterNeedsFiveSixteenthsOfItsReserve(
      int brokerId, int free32nds, boolean isSpaceExpected) {
    MemoryStore disk = cluster.getBroker(brokerId).disk.store();
    disk.garbageBytes = 4 * SETTINGS.disk().reserveBytes();
    disk.freeDiskBytes = SETTINGS.disk().reserveBytes() / 32 * free32nds;

    cluster.advanceMs(5L * SETTINGS.tickMs());

    RowStore store = cluster.awaitService(SHARD_ID).store;
    assertThat(store.getDiskReserve()).isEqualTo(DiskReserve.EXHAUSTED);
    assertThat(store.hasSpaceForBlockedOutputs()).isEqualTo(isSpaceExpected);
  }
}
