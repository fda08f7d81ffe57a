package dev.tiller.replication;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.replication.recovery.Recovery;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.store.CutSnapshots;
import dev.tiller.replication.store.DiskMonitor;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.replication.store.ShardStore;
import dev.tiller.shard.DiskReserve;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** What the loops of one {@link ReplicaHost} share. Every part is thread-safe. */
final class HostContext {
  final HostEnvironment environment;
  final ReplicationSettings settings;
  final OpenStorage storage;
  final ShardStore shardStore;
  final CutSnapshots cutSnapshots;
  final BufferMemory memory;
  final DiskMonitor disk;
  final BackPressure backPressure;
  final AbsentPeers absentPeers;

  /** When each peer last acknowledged a request late. Written and read on all loops. */
  final Map<Integer, Long> lateAcknowledgementMsByPeer = new ConcurrentHashMap<>();

  final SuccessorBalancer successors = new SuccessorBalancer();
  final ShardDirectory directory;
  final HeldRanges heldRanges = new HeldRanges();
  final HostLoops loops;
  final SnapshotThrottle snapshotThrottle;
  final ReplicationMetrics metrics;
  final WaitLog waitLog;
  final CheckpointScheduler checkpoints;
  final StorageHangDetector storageHangs;

  /** The monotonic time until which no {@link ReadStallDetector} reports a stall. */
  final AtomicLong readGraceDeadlineMs = new AtomicLong(Long.MIN_VALUE);

  /** The monotonic time at which a {@link SlowReadTracker} last saw a slow read. */
  final AtomicLong lastSlowReadMs = new AtomicLong(Long.MIN_VALUE);

  /** By shard ID, the index of a committed membership in which this broker is no voter. */
  volatile Map<Integer, Long> exclusionIndexes = Map.of();

  /** See {@link dev.tiller.shard.replica.ReplicaManager#setRetiredShards}. */
  volatile IntPredicate isRetiredShard = shardId -> false;

  /** See {@link dev.tiller.shard.replica.ReplicaManager#setDiskOrigin}. */
  volatile int lastEarlierShardId = Integer.MAX_VALUE;

  volatile Map<Integer, ShardRoute> voterRoutes = Map.of();
  volatile int featureLevel = FeatureLevel.V3;
  volatile CpuSupply cpuSupply = CpuSupply.SUFFICIENT;

  /** Calls no method of {@code loops}, which may be under construction. */
  HostContext(HostEnvironment environment, Recovery.Result recovered, HostLoops loops) {
    this.loops = loops;
    this.environment = environment;
    settings = environment.settings();
    storage =
        new OpenStorage(
            recovered.storage(),
            environment.checkpointExecutor(),
            environment.readExecutor(),
            environment.fatalErrorHandler());
    shardStore = new ShardStore(storage);
    memory = recovered.memory();
    disk =
        new DiskMonitor(
            storage,
            environment.diskMonitorExecutor(),
            memory,
            loops::getUnappliedBytes,
            settings.disk().reserveBytes());
    memory.setReferencePolicy(
        new LiveReferencePolicy(storage, disk, settings.checkpoints().bufferBytes()));
    storage.getWal().setClock(environment.loops().get(0)::getMonotonicNanos);
    backPressure = new BackPressure(settings, memory, storage.getWal());
    cutSnapshots =
        new CutSnapshots(
            storage,
            environment.loops().get(0),
            backPressure.backgroundRate,
            () -> disk.getReserve() != DiskReserve.SUFFICIENT);
    absentPeers = new AbsentPeers(settings, environment.loops().get(0)::getMonotonicMs);
    directory = new ShardDirectory(environment.loops().size());

    snapshotThrottle = new SnapshotThrottle(settings.snapshots(), backPressure.backgroundRate);
    metrics = new ReplicationMetrics(environment.meterRegistry(), memory, disk, directory, storage);
    metrics.damagedWalBatches.increment(recovered.damagedBatchCount());
    LongSupplier wallClockMs = environment.loops().get(0)::getWallClockMs;
    waitLog =
        new WaitLog(
            wallClockMs.getAsLong(), new WaitMetrics(environment.meterRegistry(), wallClockMs));
    checkpoints =
        new CheckpointScheduler(
            settings,
            storage,
            disk,
            memory,
            backPressure,
            metrics,
            environment.loops().get(0),
            loops);
    storageHangs =
        new StorageHangDetector(
            storage, disk, readGraceDeadlineMs, environment.loops().get(0), settings.tickMs());
  }

  /**
   * Returns the rate to which the full disk limits each shard's deliveries, or 0 if it is not full.
   */
  long getShardDrainBytesPerMs() {
    if (!disk.isFull()) {
      return 0;
    }
    return disk.computeDrainBytesPerMs(countReplicas());
  }

  /**
   * Returns how many released entries a replica may keep. All take at most a write buffer's memory.
   */
  long getMaxArchivedEntryCount() {
    return settings.checkpoints().bufferBytes() / EntryPositions.BYTES_PER_ENTRY / countReplicas();
  }

  /** A peer of the previous release would not understand a report of a shortage. */
  CpuSupply getCpuSupply() {
    return featureLevel >= FeatureLevel.V4 ? cpuSupply : CpuSupply.SUFFICIENT;
  }

  /** A peer below feature level 5 would reject a frame that has a delay. */
  int getReportedLogDelayMs() {
    return featureLevel >= FeatureLevel.V5 ? (int) backPressure.getLogDelayMs() : 0;
  }

  private int countReplicas() {
    return Math.max(1, loops.getReplicaCount());
  }
}
