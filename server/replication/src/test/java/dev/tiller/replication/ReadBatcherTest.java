package dev.tiller.replication;

import static dev.tiller.replication.ReadBatcher.MAX_BATCHES_IN_FLIGHT;
import static dev.tiller.replication.ReadBatcher.MAX_BATCH_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.CorruptionException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class ReadBatcherTest {
  private final ArrayDeque<Runnable> pendingBatches = new ArrayDeque<>();
  private final List<RowKey> completedKeys = new ArrayList<>();

  /** The value of each row is its encoded key. */
  private final ReadBatcher batcher =
      new ReadBatcher(
          (keys, callback, onDamage) -> pendingBatches.add(() -> callback.accept(keys)));

  @Test
  void readOvertakesTheWaitingReadsOfAnotherQueue() {
    int burstSize = 10 * MAX_BATCHES_IN_FLIGHT * MAX_BATCH_KEYS;
    for (int index = 0; index < burstSize; index++) {
      addRead(RowKey.of(1, RouteKeys.getQueueStart(1) + index));
    }
    batcher.submitReads();
    RowKey otherKey = RowKey.of(1, RouteKeys.getQueueStart(2));
    addRead(otherKey);
    batcher.submitReads();

    while (!pendingBatches.isEmpty()) {
      assertThat(pendingBatches).hasSizeLessThanOrEqualTo(MAX_BATCHES_IN_FLIGHT);
      pendingBatches.remove().run();
    }

    assertThat(completedKeys).hasSize(burstSize + 1).doesNotHaveDuplicates();
    assertThat(completedKeys.indexOf(otherKey))
        .isEqualTo(MAX_BATCHES_IN_FLIGHT * MAX_BATCH_KEYS + 1);
  }

  @Test
  void cancellationDropsOnlyTheReadsOfOneHandler() {
    Consumer<CorruptionException> onDamage = damage -> Assertions.fail("unexpected damage", damage);
    RowKey retainedKey = RowKey.of(1, RouteKeys.getQueueStart(1));
    addRead(retainedKey);
    for (int queueId = 1; queueId <= 2; queueId++) {
      RowKey key = RowKey.of(2, RouteKeys.getQueueStart(queueId));
      batcher.addRead(key, value -> completedKeys.add(key), onDamage);
    }
    assertThat(batcher.sampleStartMs(1)).isEqualTo(1);

    batcher.cancelReads(onDamage);
    batcher.submitReads();
    pendingBatches.remove().run();

    assertThat(completedKeys).containsExactly(retainedKey);
    assertThat(batcher.sampleStartMs(2)).isEqualTo(WaitSampler.NOT_WAITING);
  }

  private void addRead(RowKey key) {
    batcher.addRead(
        key,
        value -> {
          assertThat(value).isEqualTo(RowKeys.encodeKey(key));
          completedKeys.add(key);
        },
        Assertions::fail);
  }
}
