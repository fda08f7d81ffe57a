package dev.tiller.queue.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.ManualEventLoop;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AbsentRowDetectorTest {
  private static final long KEY_WITH_STATE = 1;
  private static final long KEY_WITHOUT_STATE = 2;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final InMemoryRowStore store = new InMemoryRowStore(loop, new TreeMap<>());
  private final RowFilter filter = QueueMemory.createForLoops(10_000, 1).get(0).stateFilter();
  private final AbsentRowDetector detector =
      new AbsentRowDetector(
          store,
          new KeyRange(0, 1000),
          Tables.STATE,
          RowKey::routeKey,
          filter,
          QueueServiceSettings.DEFAULT.sizes());

  @AfterEach
  void stopStore() {
    store.stop();
  }

  @Test
  void stateThatIsUncommittedWhenTheFilterIsClearedIsNotAbsent() {
    store.setCommitsPaused(true);
    writeState();
    clearFilter();

    detector.onAbsentRowRead();
    loop.runUntilIdle();
    store.setCommitsPaused(false);
    loop.runUntilIdle();

    assertThat(detector.isAbsent(KEY_WITH_STATE, KEY_WITH_STATE)).isFalse();
    assertThat(detector.isAbsent(KEY_WITHOUT_STATE, KEY_WITHOUT_STATE)).isTrue();
  }

  @Test
  void scanProvesNothingOnceAnotherShardHasClearedTheFilter() {
    writeState();
    detector.onAbsentRowRead();
    loop.runUntilIdle();
    assertThat(detector.isAbsent(KEY_WITHOUT_STATE, KEY_WITHOUT_STATE)).isTrue();

    clearFilter();

    assertThat(detector.isAbsent(KEY_WITH_STATE, KEY_WITH_STATE)).isFalse();
  }

  @Test
  void scansSlowDownIfTheKeysDoNotFitTheFilter() {
    for (long routeKey = 0; routeKey < 1000; routeKey++) {
      store.put(RowKey.of(Tables.STATE, routeKey), ByteString.EMPTY);
    }

    for (int count = 0; count < 10_000; count++) {
      detector.onAbsentRowRead();
      loop.runUntilIdle();
    }

    // Each page saturates the filter, and the full rate would be 625 pages.
    assertThat(filter.getGeneration()).isBetween(2L, 10L);
  }

  private void writeState() {
    store.put(RowKey.of(Tables.STATE, KEY_WITH_STATE), ByteString.EMPTY);
    detector.onRowWritten(KEY_WITH_STATE);
  }

  private void clearFilter() {
    LongStream.range(10, 1000).forEach(filter::addKey);
    filter.clearIfSaturated();
  }
}
