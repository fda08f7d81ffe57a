package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.CounterService;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.replica.CutSource;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.shard.replica.SplitResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Broker 1 leads, so broker 3 is the deferred voter. */
class ReplicaCutTest {
  private static final long CUT_NUMBER = 7;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.getBroker(1);
  private int committedCount;

  @Test
  void cutExcludesTheWholeBatchThatRaisesTheNumber() {
    incrementCounter();
    CounterService service = cluster.awaitService(TestCluster.SHARD_ID);
    service.incrementCounter(0, count -> {});
    service.store.getCutClock().raiseNumber(CUT_NUMBER);
    incrementCounter();

    assertCutsHaveCount(1);
  }

  @Test
  void deferredVoterKeepsTheRowsThatAreDeletedAfterTheCut() {
    cluster.waitUntil(
        () -> {
          incrementCounter();
          return leader.getMetric("omitted.bytes") > 2000;
        });
    int expectedCount = committedCount;
    raiseNumber();
    for (int index = 0; index < 5; index++) {
      incrementCounter();
    }

    assertCutsHaveCount(expectedCount);
  }

  @Test
  void cutInTheEntryOfASplitHasTheWholeRange() {
    incrementCounter();
    raiseNumber();
    SplitPoint point = new SplitPoint.AtKeys(TestCluster.KEY_COUNT / 2);
    assertThat(
            cluster.await(
                leader
                    .getManager()
                    .splitShard(TestCluster.SHARD_ID, TestCluster.KEY_COUNT, 2, point)))
        .isEqualTo(SplitResult.APPLIED);

    assertCutsHaveCount(1);
  }

  @Test
  void checkpointOfACutRecoversWithTheEntryAfterIt() {
    cluster.incrementCounters(2);
    raiseNumber();
    cluster.incrementCounters(1);
    cluster.advanceMs(100);

    cluster.listBrokers().forEach(broker -> broker.disk.store().flush());
    cluster.listBrokers().forEach(TestBroker::restart);

    cluster.assertStoresConverge();
  }

  private void raiseNumber() {
    cluster.awaitService(TestCluster.SHARD_ID).store.getCutClock().raiseNumber(CUT_NUMBER);
  }

  private void incrementCounter() {
    int previousCount = committedCount;
    cluster.awaitService(TestCluster.SHARD_ID).incrementCounter(0, count -> committedCount = count);
    cluster.waitUntil(() -> committedCount > previousCount);
  }

  private void assertCutsHaveCount(int expectedCount) {
    for (TestBroker broker : cluster.listBrokers()) {
      CutSource cuts = broker.host.getCutSource();
      cluster.waitUntil(() -> !cuts.listCuts(CUT_NUMBER).isEmpty());
      assertThat(cuts.listCuts(CUT_NUMBER))
          .as("cuts of broker %d", broker.id)
          .singleElement()
          .satisfies(
              cut -> {
                assertThat(cut.getRange()).isEqualTo(new KeyRange(0, TestCluster.KEY_COUNT));
                assertThat(readRows(cut))
                    .isEqualTo(CounterService.listExpectedRows(0, expectedCount));
              });
    }
  }

  private static List<Row> readRows(CutSource.ShardCut cut) throws IOException {
    List<Row> rows = new ArrayList<>();
    CutSource.RowCursor cursor = cut.openRows();
    for (List<Row> page = cursor.readRows(); !page.isEmpty(); page = cursor.readRows()) {
      rows.addAll(page);
    }
    return rows;
  }
}
