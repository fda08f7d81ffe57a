package dev.tiller.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ShardLoop} of each shard, and the migration of one shard at a time between loops. See
 * {@code journal/loop-migration.md}. Thread-safe.
 */
final class ShardLoops {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLoops.class);

  private final List<ReplicaLoop> loops;
  private final ShardDirectory directory;
  private final Map<Integer, ShardLoop> loopsByShard = new ConcurrentHashMap<>();

  /** The calls that await the running migration. Guarded by this object's monitor. */
  private final Queue<Runnable> delayedCalls = new ArrayDeque<>();

  /** Guarded by this object's monitor. */
  private boolean isMigrating;

  ShardLoops(List<ReplicaLoop> loops, ShardDirectory directory) {
    this.loops = loops;
    this.directory = directory;
  }

  ShardLoop getOrAddLoop(int shardId, int expectedLeaderId) {
    return loopsByShard.computeIfAbsent(
        shardId, id -> new ShardLoop(loops.get(directory.assignLoop(id, expectedLeaderId))));
  }

  /** Returns null if no task or replica of the shard has needed a loop. */
  @Nullable ShardLoop findLoop(int shardId) {
    return loopsByShard.get(shardId);
  }

  /** Runs {@code task} on the shard's loop, or on an arbitrary one without assigning it. */
  void executeWithoutAssigning(int shardId, Consumer<ReplicaLoop> task) {
    ShardLoop shardLoop = findLoop(shardId);
    if (shardLoop != null) {
      shardLoop.executeOnOwner(task);
    } else {
      ReplicaLoop loop = loops.get(directory.getLoopIndex(shardId));
      loop.eventLoop.execute(() -> task.accept(loop));
    }
  }

  /**
   * Runs {@code task} on every loop, such that each shard is on exactly one of them at that moment.
   * Otherwise a checkpoint could release the WAL records of a shard that it has not written: (1)
   * the target loop writes its shards; (2) the shard migrates; (3) the source writes its shards.
   */
  synchronized void executeOnAllLoops(Consumer<ReplicaLoop> task) {
    if (isMigrating) {
      delayedCalls.add(() -> executeOnAllLoops(task));
    } else {
      loops.forEach(loop -> loop.eventLoop.execute(() -> task.accept(loop)));
    }
  }

  /** See {@link ReplicaHost#migrateShard}. */
  synchronized void migrateShard(int shardId, int targetIndex) {
    ReplicaLoop target = loops.get(targetIndex);
    ShardLoop shardLoop = findLoop(shardId);
    if (isMigrating) {
      delayedCalls.add(() -> migrateShard(shardId, targetIndex));
    } else if (shardLoop != null) {
      isMigrating = true;
      shardLoop.executeOnOwner(source -> detachReplica(shardId, source, target));
    }
  }

  private void detachReplica(int shardId, ReplicaLoop source, ReplicaLoop target) {
    Replica replica = source.shards.findReplica(shardId);
    if (source == target || replica == null || !replica.canMigrate()) {
      endMigration();
      return;
    }
    replica.restartService();
    ReplicaLoop.DetachedReplica detached = source.detachReplica(replica);
    target.eventLoop.execute(
        () -> {
          int targetIndex = loops.indexOf(target);
          directory.setLoopIndex(shardId, targetIndex);
          target.attachReplica(detached);
          target.host.metrics.loopMigrations.increment();
          LOG.info("Migrated shard {} to event loop {}", shardId, targetIndex);
          endMigration();
        });
  }

  private synchronized void endMigration() {
    isMigrating = false;
    while (!isMigrating && !delayedCalls.isEmpty()) {
      delayedCalls.remove().run();
    }
  }
}
