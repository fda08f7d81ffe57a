package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateReadTest {
  private static final int CREDIT = 4000;

  private final Map<ByteString, ByteString> expectedStates = new HashMap<>();
  private final Random random = new Random(1);
  private TestCluster cluster = new TestCluster();
  private TestWorker worker = cluster.subscribeWorker(DISPATCH, CREDIT);

  @Test
  void newLeaderStopsReadingAbsentStatesAndStillFindsStoredOnes() {
    processKeys("old", 1000, 0);
    cluster.failOver(DISPATCH);
    worker.reconnect();
    for (int round = 0; round < 10; round++) {
      processKeys("first" + round, 20, 0);
    }
    double earlierReadCount = cluster.metrics.stateCacheMisses.count();

    processKeys("new", 1000, 0);
    assertThat(cluster.metrics.stateCacheMisses.count()).isEqualTo(earlierReadCount);

    processKeys("old", 1000, 0);
    assertThat(cluster.metrics.stateCacheMisses.count()).isEqualTo(earlierReadCount + 1000);
  }

  @Test
  void coldStateIsReadWhenItsMessageIsStoredUnlessABacklogPrecedesIt() {
    processKeys("k", 1000, 0);
    cluster.failOver(DISPATCH);
    double earlierReadCount = cluster.metrics.stateCacheMisses.count();

    for (int index = 0; index < 1000; index++) {
      cluster.sendMessages(DISPATCH, "k" + index, "");
    }
    assertThat(cluster.metrics.stateCacheMisses.count() - earlierReadCount)
        .isEqualTo(QueueServiceSettings.DEFAULT.sizes().pageRows());

    worker.reconnect();
    cluster.loop.advanceMs(100);
    assertThat(worker.takeGrants()).hasSize(1000).allMatch(grant -> grant.hasState());
    assertThat(cluster.metrics.stateCacheMisses.count() - earlierReadCount).isEqualTo(1000);
  }

  /** The smaller filter saturates with 120 keys, so it is cleared again and again. */
  @ParameterizedTest
  @ValueSource(longs = {6400, 40_000})
  void grantsHaveTheNewestStateAcrossDeletionsFailoversAndSplits(long memoryBytes) {
    cluster = new TestCluster(TestCluster.TINY_SIZES, memoryBytes);
    worker = cluster.subscribeWorker(DISPATCH, CREDIT);
    for (int round = 1; round <= 1000; round++) {
      String keyPrefix = random.nextInt(80) + "-";
      processKeys(keyPrefix, 3, 0.5);
      long routeKey = TestCluster.getRouteKey(DISPATCH, keyPrefix + round);
      if (round % 400 == 0) {
        assertThat(cluster.splitShard(routeKey)).isTrue();
        worker.reconnect();
      } else if (round % 200 == 0) {
        cluster.findShard(routeKey).failOver();
        worker.reconnect();
      }
    }

    assertThat(cluster.shards.stream().mapToLong(shard -> shard.countRows(Tables.STATE)).sum())
        .isEqualTo(expectedStates.size());
  }

  /** Sends a message to each key, checks the state of its grant, and replaces or deletes it. */
  private void processKeys(String keyPrefix, int keyCount, double deletionProbability) {
    for (int index = 0; index < keyCount; index++) {
      cluster.sendMessages(DISPATCH, keyPrefix + index, keyPrefix + index);
    }
    int grantCount = 0;
    for (int step = 0; step < 100 && grantCount < keyCount; step++) {
      cluster.loop.advanceMs(10);
      for (var grant : worker.takeGrants()) {
        ByteString key = grant.getMessages(0).getBody();
        assertThat(grant.hasState() ? grant.getState() : null).isEqualTo(expectedStates.get(key));
        if (random.nextDouble() < deletionProbability) {
          expectedStates.remove(key);
          worker.commit(TestWorker.createCommit(grant).setDeleteState(true));
        } else {
          ByteString state = ByteString.copyFromUtf8("state " + random.nextLong());
          expectedStates.put(key, state);
          worker.commit(TestWorker.createCommit(grant).setState(state));
        }
        grantCount++;
      }
    }
    assertThat(grantCount).isEqualTo(keyCount);
  }
}
