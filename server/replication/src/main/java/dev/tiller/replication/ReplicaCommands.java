package dev.tiller.replication;

import dev.tiller.protocol.wire.LoopTimes;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.raft.Memberships;
import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.recovery.RecoveredShard;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.replica.LocalRecords;
import dev.tiller.shard.replica.MoveTarget;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.ShardLoad;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.shard.replica.SplitResult;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Carries the control agent's commands to the loops of their shards. Thread-safe. */
final class ReplicaCommands implements ReplicaManager {
  private final HostContext host;
  private final ReplicaLoops loops;
  private final LocalRecords localRecords;

  /** The shards of each loop, until the start hands them over. */
  private final List<List<RecoveredShard>> recoveredShards = new ArrayList<>();

  private volatile boolean isStarted;

  ReplicaCommands(ReplicaLoops loops, LocalRecords localRecords, List<RecoveredShard> shards) {
    this.localRecords = localRecords;
    this.loops = loops;
    host = loops.host;
    loops.getLoops().forEach(loop -> recoveredShards.add(new ArrayList<>()));
    for (RecoveredShard shard : shards) {
      ShardCheckpoint checkpoint = shard.getCheckpoint();
      int leaderId = checkpoint == null ? 0 : checkpoint.getLeaderId();
      recoveredShards.get(host.directory.assignLoop(shard.getShardId(), leaderId)).add(shard);
      if (checkpoint == null) {
        host.directory.publishRemoval(shard.getShardId());
      } else if (!host.directory.reserveRange(Records.toKeyRange(checkpoint.getRange()))) {
        throw new IllegalStateException("shard " + shard.getShardId() + " overlaps another");
      }
    }
  }

  /** Returns whether every loop runs its start before any task that is queued from now on. */
  boolean isStarted() {
    return isStarted;
  }

  @Override
  public synchronized void start(int brokerId) {
    if (isStarted) {
      throw new IllegalStateException("the replicas have already been started");
    }
    for (ReplicaLoop loop : loops.getLoops()) {
      List<RecoveredShard> shards = recoveredShards.remove(0);
      loop.eventLoop.execute(() -> loop.start(brokerId, shards));
    }
    isStarted = true;
    startBackgroundTasks();
  }

  @Override
  public CompletableFuture<Void> createReplica(
      int shardId, KeyRange range, List<Integer> voterIds, List<Row> initialRows) {
    ShardCheckpoint checkpoint =
        Records.createFirstCheckpoint(range, Memberships.ofVoters(voterIds), voterIds.get(0));
    CheckpointBatch batch = new CheckpointBatch();
    initialRows.forEach(row -> batch.put(RowKeys.encodeKey(row.key()), row.value()));
    CompletableFuture<Void> result = new CompletableFuture<>();
    loops.executeOnShardLoop(
        shardId,
        checkpoint.getLeaderId(),
        loop -> bootstrapShard(loop.shards.getOrAddShard(shardId), checkpoint, batch, result));
    return result;
  }

  @Override
  public CompletableFuture<List<ReplicaStatus>> listReplicas() {
    List<CompletableFuture<List<ReplicaStatus>>> statusesByLoop = new ArrayList<>();
    CompletableFuture<List<ReplicaStatus>> result = CompletableFuture.completedFuture(List.of());
    while (statusesByLoop.size() < loops.getLoops().size()) {
      CompletableFuture<List<ReplicaStatus>> statuses = new CompletableFuture<>();
      statusesByLoop.add(statuses);
      result = result.thenCombine(statuses, ReplicaCommands::mergeStatuses);
    }
    loops.executeOnAllLoops(
        loop ->
            statusesByLoop
                .get(loop.io.loopIndex)
                .complete(
                    loop.shards.listReplicas().stream()
                        .map(ReplicaStatuses::describeReplica)
                        .toList()));
    return result;
  }

  @Override
  public CompletableFuture<Boolean> changeMembership(int shardId, MoveTarget target) {
    List<Integer> targetVoterIds = target.voterIds();
    if (Memberships.ofVoters(targetVoterIds).getVotersCount() != targetVoterIds.size()) {
      throw new IllegalArgumentException("targetVoterIds " + targetVoterIds + " has duplicates");
    }
    return runCommand(shardId, replica -> replica.membershipDriver.setTarget(target));
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(int shardId, int targetId) {
    return runCommand(
        shardId,
        replica ->
            !replica.starvationHandover.isUnfitTarget(targetId)
                && replica.membershipDriver.transferLeadership(List.of(targetId)));
  }

  @Override
  public CompletableFuture<SplitResult> splitShard(
      int shardId, long expectedEndKey, int firstChildShardId, SplitPoint splitPoint) {
    return startCommand(
        shardId,
        SplitResult.NOT_READY,
        (replica, result) ->
            replica.splitDriver.startSplit(
                new SplitDriver.Attempt(expectedEndKey, firstChildShardId, result), splitPoint));
  }

  @Override
  public CompletableFuture<Boolean> removeReplica(
      int shardId, long membershipIndex, Map<Integer, Long> memberStartKeys) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loops.executeWithoutAssigning(
        shardId,
        loop -> {
          LocalShard shard = loop.shards.findShard(shardId);
          if (shard == null || shard.removeReplica(membershipIndex, memberStartKeys)) {
            host.storage.getWriter().flushStoreInBackground(() -> result.complete(true));
          } else {
            result.complete(false);
          }
        });
    return result;
  }

  @Override
  public CompletableFuture<Boolean> vouchForReplica(int shardId) {
    return runCommand(
        shardId, replica -> !replica.node.wasVerifiedWithoutVouch() && replica.node.vouchForDisk());
  }

  @Override
  public long getFlushDelayMs() {
    return loops.getLoops().stream().mapToLong(ReplicaLoop::getFlushDelayMs).max().orElse(0);
  }

  @Override
  public long getLastSlowReadMs() {
    return loops.host.lastSlowReadMs.get();
  }

  @Override
  public long getStorageHangMs() {
    return loops.host.storageHangs.getHangMs();
  }

  @Override
  public List<LoopTimes> listLoopTimes() {
    return loops.getLoops().stream().map(loop -> loop.io.waits.getLoopTimes()).toList();
  }

  @Override
  public int getLoopIndex(int shardId) {
    return host.directory.getLoopIndex(shardId);
  }

  @Override
  public void setShardLoads(List<ShardLoad> loads) {
    host.directory.setShardLoads(loads);
  }

  @Override
  public void setFeatureLevel(int featureLevel) {
    host.featureLevel = featureLevel;
  }

  @Override
  public void setExclusionIndexes(Map<Integer, Long> membershipIndexes) {
    host.exclusionIndexes = Map.copyOf(membershipIndexes);
  }

  @Override
  public void setRetiredShards(IntPredicate isRetired) {
    host.isRetiredShard = isRetired;
  }

  @Override
  public void setDiskOrigin(int lastEarlierShardId, Map<Integer, ShardRoute> voterRoutes) {
    host.voterRoutes = Map.copyOf(voterRoutes);
    host.lastEarlierShardId = lastEarlierShardId;
  }

  @Override
  public long getFreeDiskBytes() {
    return host.disk.getBytesAboveReserve();
  }

  /** Starts the periodic tasks, after every loop's start has been queued. */
  private void startBackgroundTasks() {
    host.checkpoints.start();
    new LoopBalancer(loops, host.directory, host.settings.tickMs()).start();
    EventLoop eventLoop = host.environment.loops().get(0);
    new StoreScrubber(host.settings.scrub(), host.storage, localRecords, host.metrics, eventLoop)
        .resumePass();
    new StoreRepairer(
            host.settings,
            host.storage,
            host.disk,
            host.snapshotThrottle,
            host.metrics,
            eventLoop,
            this::onUnreadableShard)
        .scheduleCheck();
  }

  private void onUnreadableShard(int shardId, CorruptionException damage) {
    loops.executeOnShardLoop(
        shardId,
        RaftNode.NO_REPLICA,
        loop -> {
          Replica replica = loop.shards.findReplica(shardId);
          // An only replica keeps serving the rows that it can read.
          if (replica != null && !replica.isOnlyVoter()) {
            replica.onUnreadableRows(damage);
          }
        });
  }

  private void bootstrapShard(
      LocalShard shard,
      ShardCheckpoint checkpoint,
      CheckpointBatch batch,
      CompletableFuture<Void> result) {
    if (shard.hasHistory()
        || !host.directory.reserveRange(Records.toKeyRange(checkpoint.getRange()))) {
      // An identical request may still be writing.
      host.storage.getWriter().flushStore(() -> result.complete(null));
      return;
    }
    shard.createFirstReplica(checkpoint, batch, () -> result.complete(null));
  }

  private CompletableFuture<Boolean> runCommand(int shardId, Predicate<Replica> command) {
    return startCommand(
        shardId, false, (replica, result) -> result.complete(command.test(replica)));
  }

  /** Runs {@code command} on the shard's loop, if the shard has a replica here. */
  private <T> CompletableFuture<T> startCommand(
      int shardId, T resultWithoutReplica, BiConsumer<Replica, CompletableFuture<T>> command) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loops.executeWithoutAssigning(
        shardId,
        loop -> {
          Replica replica = loop.shards.findReplica(shardId);
          if (replica == null) {
            result.complete(resultWithoutReplica);
          } else {
            command.accept(replica, result);
            replica.advance();
          }
        });
    return result;
  }

  private static List<ReplicaStatus> mergeStatuses(
      List<ReplicaStatus> first, List<ReplicaStatus> second) {
    List<ReplicaStatus> merged = new ArrayList<>(first);
    merged.addAll(second);
    merged.sort(Comparator.comparingInt(ReplicaStatus::shardId));
    return merged;
  }
}
