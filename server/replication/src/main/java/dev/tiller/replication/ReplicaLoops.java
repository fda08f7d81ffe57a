package dev.tiller.replication;

import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.recovery.Recovery;
import dev.tiller.shard.KeyRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All loops of a broker. Runs tasks on the loop that owns a shard, and migrates one shard at a time
 * between loops. See {@code journal/loop-migration.md}. Thread-safe.
 */
final class ReplicaLoops implements HostLoops {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLoops.class);

  final HostContext host;

  /** Constant after construction. */
  private final List<ReplicaLoop> loops = new ArrayList<>();

  private final ShardLoops shardLoops;

  /** The calls that await the running migration. Guarded by this object's monitor. */
  private final Queue<Runnable> delayedCalls = new ArrayDeque<>();

  /** Guarded by this object's monitor. */
  private boolean isMigrating;

  ReplicaLoops(HostEnvironment environment, Recovery.Result recovered) {
    host = new HostContext(environment, recovered, this);
    List<LoopIo> owners = new ArrayList<>();
    for (int index = 0; index < environment.loops().size(); index++) {
      owners.add(new LoopIo(host, index, new SplittableRandom(environment.random().nextLong())));
    }
    shardLoops = new ShardLoops(owners, host.directory);
    owners.forEach(io -> loops.add(new ReplicaLoop(io, shardLoops, loops)));
  }

  /** Returns the loops by index. */
  List<ReplicaLoop> getLoops() {
    return loops;
  }

  @Override
  public int getLoopCount() {
    return loops.size();
  }

  @Override
  public int getReplicaCount() {
    return loops.stream().mapToInt(ReplicaLoop::getReplicaCount).sum();
  }

  @Override
  public long getUnappliedBytes() {
    return loops.stream().mapToLong(ReplicaLoop::getUnappliedBytes).sum();
  }

  @Override
  public boolean hasAbsentPeer() {
    return loops.stream().anyMatch(ReplicaLoop::hasAbsentPeer);
  }

  @Override
  public long getUnreplicatedPosition() {
    return loops.stream().mapToLong(ReplicaLoop::getUnreplicatedPosition).min().orElseThrow();
  }

  @Override
  public long getArchivePosition() {
    return loops.stream().mapToLong(ReplicaLoop::getArchivePosition).min().orElseThrow();
  }

  @Override
  public void writeCheckpoints(long relocationPosition, Consumer<UnappliedEntries> onWritten) {
    executeOnAllLoops(loop -> onWritten.accept(loop.shards.writeCheckpoints(relocationPosition)));
  }

  @Override
  public void resumeReplication() {
    loops.forEach(loop -> loop.eventLoop.execute(loop::resumeReplication));
  }

  @Override
  public void startChild(
      int childId,
      ShardCheckpoint checkpoint,
      InitialVerification inherited,
      boolean hasLiveBatch,
      Runnable onStarted) {
    executeOnShardLoop(
        childId,
        checkpoint.getLeaderId(),
        loop -> {
          loop.shards.getOrAddShard(childId).onCreated(checkpoint, inherited, hasLiveBatch);
          onStarted.run();
        });
  }

  @Override
  public void skipSplit(
      int childId, int leaderId, InitialVerification inherited, KeyRange parentRange) {
    executeOnShardLoop(
        childId,
        leaderId,
        loop -> loop.shards.getOrAddShard(childId).onSplitSkipped(inherited, parentRange));
  }

  @Override
  public CompletableFuture<Boolean> removeRetiredReplicas(
      int ownerId, KeyRange range, long rangeVersion) {
    return RetiredReplicas.removeReplicas(loops, ownerId, range, rangeVersion);
  }

  /** Runs {@code task} on a shard's loop, assigning one if the shard has none. */
  void executeOnShardLoop(int shardId, int expectedLeaderId, Consumer<ReplicaLoop> task) {
    executeOnOwner(shardLoops.getOrAddLoop(shardId, expectedLeaderId), task);
  }

  private void executeOnOwner(ShardLoop shardLoop, Consumer<ReplicaLoop> task) {
    shardLoop.executeOnOwner(owner -> task.accept(loops.get(owner.loopIndex)));
  }

  /** Runs {@code task} on the shard's loop, or on an arbitrary one without assigning it. */
  void executeWithoutAssigning(int shardId, Consumer<ReplicaLoop> task) {
    ShardLoop shardLoop = shardLoops.findLoop(shardId);
    if (shardLoop != null) {
      executeOnOwner(shardLoop, task);
    } else {
      ReplicaLoop loop = loops.get(host.directory.getLoopIndex(shardId));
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
    ShardLoop shardLoop = shardLoops.findLoop(shardId);
    if (isMigrating) {
      delayedCalls.add(() -> migrateShard(shardId, targetIndex));
    } else if (shardLoop != null) {
      isMigrating = true;
      executeOnOwner(shardLoop, source -> detachReplica(shardId, source, target));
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
          int targetIndex = target.io.loopIndex;
          host.directory.setLoopIndex(shardId, targetIndex);
          target.attachReplica(detached);
          host.metrics.loopMigrations.increment();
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
