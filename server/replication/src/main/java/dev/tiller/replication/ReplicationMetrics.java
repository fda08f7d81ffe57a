package dev.tiller.replication;

import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.store.DiskMonitor;
import dev.tiller.replication.store.OpenStorage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The meters of one {@link ReplicaHost}. Thread-safe. */
final class ReplicationMetrics {
  private static final String PREFIX = "tiller.replication.";

  final Counter proposedEntries;
  final Counter proposedBytes;
  final Counter omittedBytes;
  final Counter serviceStarts;
  final Counter sentFrames;
  final Counter droppedMessages;
  final Counter checkpoints;
  final Counter checkpointBytes;
  final Counter copiedValueBytes;
  final Counter logReads;
  final Counter relocations;
  final Counter loopMigrations;
  final Counter snapshotBytes;
  final Counter installedSnapshots;
  final Counter abortedSnapshots;
  final Counter demotions;
  final Counter splits;
  final Counter splitChildren;
  final Counter skippedSplits;
  final Counter removals;
  final Counter scrubbedBytes;
  final Counter scrubPasses;
  final Counter discardedReplicas;
  final Counter replacedStores;
  final Counter damagedWalBatches;

  ReplicationMetrics(
      MeterRegistry registry,
      BufferMemory memory,
      DiskMonitor disk,
      ShardDirectory directory,
      OpenStorage storage) {
    proposedEntries = registry.counter(PREFIX + "proposed.entries");
    proposedBytes = registry.counter(PREFIX + "proposed.bytes");
    omittedBytes = registry.counter(PREFIX + "omitted.bytes");
    serviceStarts = registry.counter(PREFIX + "service.starts");
    sentFrames = registry.counter(PREFIX + "frames.sent");
    droppedMessages = registry.counter(PREFIX + "messages.dropped");
    checkpoints = registry.counter(PREFIX + "checkpoints");
    checkpointBytes = registry.counter(PREFIX + "checkpoint.bytes");
    copiedValueBytes = registry.counter(PREFIX + "wal.copied.bytes");
    logReads = registry.counter(PREFIX + "log.reads");
    relocations = registry.counter(PREFIX + "log.relocations");
    loopMigrations = registry.counter(PREFIX + "loop.migrations");
    snapshotBytes = registry.counter(PREFIX + "snapshot.bytes");
    installedSnapshots = registry.counter(PREFIX + "snapshots.installed");
    abortedSnapshots = registry.counter(PREFIX + "snapshots.aborted");
    demotions = registry.counter(PREFIX + "demotions");
    splits = registry.counter(PREFIX + "splits.applied");
    splitChildren = registry.counter(PREFIX + "splits.children");
    skippedSplits = registry.counter(PREFIX + "splits.skipped");
    removals = registry.counter(PREFIX + "replicas.removed");
    scrubbedBytes = registry.counter(PREFIX + "scrub.bytes");
    scrubPasses = registry.counter(PREFIX + "scrub.passes");
    discardedReplicas = registry.counter(PREFIX + "replicas.discarded");
    replacedStores = registry.counter(PREFIX + "stores.replaced");
    damagedWalBatches = registry.counter(PREFIX + "wal.batches.damaged");
    registry.gauge(PREFIX + "replicas.damaged", directory, ShardDirectory::countDamagedReplicas);
    registry.gauge(PREFIX + "stores.damaged", storage, open -> open.getStore().isDamaged() ? 1 : 0);
    registry.gauge(
        PREFIX + "stores.quarantined", storage, open -> open.getSource().countQuarantinedStores());
    registry.gauge(
        PREFIX + "wal.archived.bytes",
        storage,
        open -> (double) open.getWal().getUsage().archivedBytes());
    registry.gauge(PREFIX + "buffer.bytes", memory, BufferMemory::getTotalBytes);
    registry.gauge(PREFIX + "held.bytes", memory, BufferMemory::getHeldBytes);
    registry.gauge("tiller.disk.free.bytes", disk, DiskMonitor::getFreeBytes);
    registry.gauge(PREFIX + "replicas", directory, shards -> shards.listRoutes().size());
    registry.gauge(
        PREFIX + "replicas.leaderless",
        directory,
        shards -> shards.listRoutes().stream().filter(route -> route.getLeaderId() == 0).count());
  }
}
