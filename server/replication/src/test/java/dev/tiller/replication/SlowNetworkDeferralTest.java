package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.CounterService;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows live for 360 ms. Broker 1 leads and defers broker 3. The durations are simulated time. */
class SlowNetworkDeferralTest {
  private static final int WRITE_INTERVAL_MS = 90;
  private static final int LIVE_ROW_COUNT = 4;
  private static final ByteString BODY = ByteString.copyFrom(new byte[160]);

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.getBroker(1);
  private final CounterService service = cluster.awaitService(SHARD_ID);
  private int rowCount;
  private long maxCommitMs;

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 60})
  void bodiesThatOutliveSeveralTicksAreOmitted(int networkDelayMs) {
    cluster.networkDelayMs = networkDelayMs;
    writeRows(40);
    long previousBytes = leader.getMetric("omitted.bytes");

    writeRows(100);

    assertThat(leader.getMetric("omitted.bytes") - previousBytes).isGreaterThan(100L * BODY.size());
    assertThat(service.isStopped).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "20, 1", "20, 2", "60, 1", "60, 2"})
  void stalledDiskInTheMajorityAddsAtMostATickAndARoundTrip(int networkDelayMs, int brokerId) {
    cluster.networkDelayMs = networkDelayMs;
    writeRows(40);
    long usualCommitMs = maxCommitMs;

    cluster.getBroker(brokerId).flushThread.pause();
    long batch = service.store.getOpenBatch();
    writeRows(9);

    assertThat(service.store.getCommittedBatch()).isGreaterThan(batch + 2);
    assertThat(maxCommitMs - usualCommitMs)
        .isLessThanOrEqualTo(SETTINGS.tickMs() + 2L * networkDelayMs);
  }

  private void writeRows(int count) {
    for (int index = 0; index < count; index++) {
      long startMs = cluster.getTimeMs();
      service.store.insert(createKey(++rowCount), BODY);
      service.store.delete(createKey(rowCount - LIVE_ROW_COUNT));
      service.store.afterCommit(
          () -> maxCommitMs = Math.max(maxCommitMs, cluster.getTimeMs() - startMs));
      cluster.advanceMs(WRITE_INTERVAL_MS);
    }
  }

  private static RowKey createKey(int number) {
    return new RowKey(2, 0, ByteString.copyFromUtf8(Integer.toString(number)));
  }
}
