package dev.tiller.replication;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.waits.WaitProbes;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.replication.peer.PeerFrame;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.replication.recovery.RecoveredShard;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.List;

/**
 * Drives the replicas of one event loop: ticks them, gives them their peers' messages, and
 * summarizes their state for other threads. Owned by that loop unless a method says otherwise.
 */
final class ReplicaLoop {
  /** A replica between two loops, with its writes that are not yet reported as durable. */
  record DetachedReplica(LocalShard shard, Replica replica, List<LoopIo.PendingWrite> writes) {}

  /** The interval at which a loop transfers its leaderships while the store is stalled. */
  private static final int STALL_TRANSFER_INTERVAL_MS = 5000;

  final LoopIo io;
  final EventLoop eventLoop;
  final ShardTable shards;

  private final HostContext host;
  private final ShardLoops shardLoops;

  /** All loops of the broker, by index. */
  private final List<ReplicaLoop> loops;

  private final StarvationDetector starvation;
  private long stallIntervalCount;
  private long lastBacklogReportMs = Long.MIN_VALUE;
  private volatile long unreplicatedPosition = EntryPositions.NO_POSITION;
  private volatile long archivePosition = EntryPositions.NO_POSITION;
  private volatile boolean isReady;
  private volatile boolean hasAbsentPeer = true;
  private volatile int replicaCount;
  private volatile long flushDelayMs;

  private volatile long unappliedBytes;

  ReplicaLoop(LoopIo io, ShardLoops shardLoops, List<ReplicaLoop> loops) {
    this.io = io;
    this.shardLoops = shardLoops;
    this.loops = loops;
    host = io.host;
    eventLoop = io.eventLoop;
    shards = new ShardTable(host, shardLoops);
    starvation = new StarvationDetector(host.settings.tickMs(), eventLoop.getMonotonicMs());
  }

  void start(int brokerId, List<RecoveredShard> recoveredShards) {
    io.setBrokerId(brokerId);
    recoveredShards.forEach(shards::addRecoveredShard);
    startWaitSampling();
    onTick();
  }

  /** Returns the lowest WAL position that a peer may need. Callable from any thread. */
  long getUnreplicatedPosition() {
    return unreplicatedPosition;
  }

  /** Returns the lowest WAL position from which a follower, even an absent one, can catch up. */
  long getArchivePosition() {
    return archivePosition;
  }

  /** Returns whether every replica was caught up at the last tick. Callable from any thread. */
  boolean isReady() {
    return isReady;
  }

  /** Returns the number of replicas at the last tick. Callable from any thread. */
  int getReplicaCount() {
    return replicaCount;
  }

  /** Returns the size of the unapplied entries at the last tick. Callable from any thread. */
  long getUnappliedBytes() {
    return unappliedBytes;
  }

  /**
   * Returns the age of the oldest unflushed write at the last tick, or that of a stalled checkpoint
   * or read. Callable from any thread.
   */
  long getFlushDelayMs() {
    return Math.max(flushDelayMs, getStoreStallMs());
  }

  private long getStoreStallMs() {
    return Longs.max(
        io.getReadStallMs(), host.checkpoints.getStallMs(), host.storageHangs.getHangMs());
  }

  /**
   * Returns whether a shard lacked a leader or a follower at the last tick. Callable from any
   * thread.
   */
  boolean hasAbsentPeer() {
    return hasAbsentPeer;
  }

  /** Ends this loop's ownership of a replica whose service is stopped. */
  DetachedReplica detachReplica(Replica replica) {
    LocalShard shard = shards.detachShard(replica.shard.shardId);
    List<LoopIo.PendingWrite> writes = io.detachWrites(shard.shardId);
    shard.loop.clearOwner();
    return new DetachedReplica(shard, replica, writes);
  }

  /** The replica's pending writes are reported with this loop's next flush or tick. */
  void attachReplica(DetachedReplica detached) {
    Replica replica = detached.replica();
    replica.shard.loop.setOwner(io);
    shards.attachShard(detached.shard());
    io.attachWrites(detached.writes());
    unreplicatedPosition =
        Math.min(
            unreplicatedPosition,
            Math.min(
                replica.logArchive.getUnreplicatedPosition(),
                replica.snapshotSenders.getNeededPosition()));
    archivePosition = Math.min(archivePosition, replica.logArchive.findNeededPosition());
    io.reportFlushes();
    replica.advance();
  }

  /** Continues what {@link BackPressure#shouldPauseReplication} has paused. */
  void resumeReplication() {
    io.reportFlushes();
    shards.listReplicas().forEach(Replica::advance);
  }

  void onPeerMessages(int senderId, List<ShardMessage> messages, PeerFrame frame) {
    if (io.getBrokerId() == 0) {
      // A frame can be read on this loop between the host's start and this loop's start task.
      return;
    }
    io.logDelaysByPeer.put(senderId, frame.logDelayMs());
    if (io.drainLimits.recordReport(senderId, frame.drainBytesPerMs(), frame.reserve())) {
      shards.listReplicas().forEach(Replica::updateDiskLimits);
    }
    for (int index = 0; index < messages.size(); index++) {
      ShardMessage message = messages.get(index);
      LocalShard shard = shards.findShard(message.shardId());
      if (shard == null) {
        ShardLoop shardLoop = shardLoops.getOrAddLoop(message.shardId(), senderId);
        if (!shardLoop.isOwnedBy(io)) {
          forwardMessage(senderId, message, frame, shardLoop);
          continue;
        }
        shard = shards.getOrAddShard(message.shardId());
      }
      try {
        if (message instanceof ShardMessage.Raft raft) {
          shard.onRaftMessage(raft.message());
        } else if (message instanceof ShardMessage.Control control) {
          shard.onControlMessage(senderId, control.message());
        }
      } catch (MalformedBufferException exception) {
        // The connection would treat it as an invalid frame and continue with a half-applied entry.
        throw new IllegalStateException(
            "shard " + shard.shardId + " has malformed data", exception);
      }
    }
  }

  /** Passes on a message whose shard has migrated since the message was dispatched. */
  private void forwardMessage(
      int senderId, ShardMessage message, PeerFrame frame, ShardLoop shardLoop) {
    if (message instanceof ShardMessage.Raft raft) {
      raft.message().retainPayloads();
    }
    shardLoop.executeOnOwner(
        owner -> {
          loops.get(owner.loopIndex).onPeerMessages(senderId, List.of(message), frame);
          if (message instanceof ShardMessage.Raft raft) {
            raft.message().releasePayloads();
          }
        });
  }

  private void startWaitSampling() {
    WaitProbes probes = io.waits.openProbes(WaitSampler.NO_SHARD);
    io.addProbes(probes);
    ElectionProbe elections = new ElectionProbe(io.waits, host.settings);
    probes.addTask(nowMs -> elections.pollReplicas(shards.listReplicas(), io.getBrokerId(), nowMs));
    io.waits.startSampling(Wait.Stage.LOOP);
  }

  /** Includes the acknowledgements of other loops, whose connections share the network path. */
  private void reportLinkBacklogs() {
    host.lateAcknowledgementMsByPeer.forEach(
        (peerId, acknowledgementMs) -> {
          if (acknowledgementMs >= lastBacklogReportMs) {
            shards.listReplicas().forEach(replica -> replica.node.onLinkBacklog(peerId));
          }
        });
    lastBacklogReportMs = eventLoop.getMonotonicMs();
  }

  private void onTick() {
    eventLoop.schedule(host.settings.tickMs(), this::onTick);
    io.onTick();
    if (io.loopIndex == 0) {
      host.storageHangs.onTick();
    }
    long previousIntervalCount = stallIntervalCount;
    stallIntervalCount = getStoreStallMs() / STALL_TRANSFER_INTERVAL_MS;
    if (starvation.recordTick(eventLoop.getMonotonicMs())
        || stallIntervalCount > previousIntervalCount) {
      shards.listReplicas().forEach(Replica::transferLeadershipToAnyVoter);
    }
    reportLinkBacklogs();
    shards.listShards().forEach(LocalShard::onTick);
    long position = EntryPositions.NO_POSITION;
    long followerPosition = EntryPositions.NO_POSITION;
    boolean areAllCaughtUp = true;
    boolean isAnyPeerAbsent = false;
    List<Replica> replicas = shards.listReplicas();
    replicaCount = replicas.size();
    for (Replica replica : replicas) {
      position = Math.min(position, replica.logArchive.getUnreplicatedPosition());
      position = Math.min(position, replica.snapshotSenders.getNeededPosition());
      followerPosition = Math.min(followerPosition, replica.logArchive.findNeededPosition());
      areAllCaughtUp &= replica.isCaughtUp();
      isAnyPeerAbsent |= replica.hasAbsentPeer();
    }
    unreplicatedPosition = position;
    archivePosition = followerPosition;
    unappliedBytes = replicas.stream().mapToLong(Replica::countUnappliedBytes).sum();
    isReady = areAllCaughtUp;
    hasAbsentPeer = isAnyPeerAbsent;
    flushDelayMs = io.computeFlushDelayMs();
  }
}
