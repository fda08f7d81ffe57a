package dev.tiller.queue;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.queue.runtime.QueueDependencies;
import dev.tiller.shard.Call;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ShardContext;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One shard's committed rows and its current leader. */
final class TestShard {
  final int shardId;
  final NavigableMap<RowKey, ByteString> rows = new TreeMap<>();

  /** The rows of each cut, by its number. */
  final Map<Long, Map<RowKey, ByteString>> cuts = new TreeMap<>();

  KeyRange range;
  InMemoryRowStore store;
  QueueService service;

  /** Receives the requests of other shards instead of the service, if set. */
  @Nullable Consumer<Call> transferInterceptor;

  private final EventLoop loop;
  private final QueueDependencies dependencies;

  TestShard(int shardId, KeyRange range, EventLoop loop, QueueDependencies dependencies) {
    this.shardId = shardId;
    this.range = range;
    this.loop = loop;
    this.dependencies = dependencies;
  }

  void startLeader() {
    store = new InMemoryRowStore(loop, rows);
    service = new QueueService(new ShardContext(shardId, range, store, loop), dependencies);
    store.setBeforeSeal(service::beforeSeal);
    store.setOnCut(cutNumber -> cuts.put(cutNumber, Map.copyOf(rows)));
    store.setOnStepDown(this::failOver);
    store.setOnBatchCommitted(service::onBatchCommitted);
  }

  void stopLeader() {
    store.stop();
    service.stop();
  }

  /** Replaces the leader. Its uncommitted batches are lost. */
  void failOver() {
    stopLeader();
    startLeader();
  }

  /** Replaces the leader by one that starts from {@code copy}. */
  void restoreRows(Map<RowKey, ByteString> copy) {
    stopLeader();
    rows.clear();
    rows.putAll(copy);
    startLeader();
  }

  /** Holds the current leader's batches above {@code lastBatch} uncommitted. */
  void pauseCommitsAfter(long lastBatch) {
    store.setBeforeSeal(
        () -> {
          service.beforeSeal();
          if (store.getOpenBatch() > lastBatch) {
            store.setCommitsPaused(true);
          }
        });
  }

  void resumeCommits() {
    pauseCommitsAfter(Long.MAX_VALUE);
    store.setCommitsPaused(false);
  }

  void setReachable(boolean reachable) {
    transferInterceptor =
        reachable ? null : call -> call.fail(FailureCode.UNAVAILABLE, "unreachable");
  }

  List<ByteString> listValues(int table) {
    return List.copyOf(Maps.filterKeys(rows, key -> key.table() == table).values());
  }

  long countRows(int table) {
    return rows.keySet().stream().filter(key -> key.table() == table).count();
  }
}
