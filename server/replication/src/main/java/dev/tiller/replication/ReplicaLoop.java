package dev.tiller.replication;

import dev.tiller.protocol.waits.WaitProbes;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.replication.peer.PeerFrame;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.replication.recovery.RecoveredShard;
import dev.tiller.replication.rows.PageScan;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore.ReadCallback;
import dev.tiller.shard.ScanResult;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.WalAppender;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Drives the replicas of one event loop: ticks them, reports WAL flushes to them, and ends each
 * iteration by sealing their batches and sending their reads and messages together. Owned by that
 * loop unless a method says otherwise.
 */
final class ReplicaLoop {
  record PendingWrite(
      long position, Replica replica, long writeSequence, long tick, long startMs) {}

  /** A replica between two loops, with its writes that are not yet reported as durable. */
  record DetachedReplica(Replica replica, List<PendingWrite> writes) {}

  /** The interval at which a loop transfers its leaderships while the store is stalled. */
  private static final int STALL_TRANSFER_INTERVAL_MS = 5000;

  final HostContext host;
  final EventLoop eventLoop;
  final RandomGenerator random;
  final WalAppender appender;
  final ShardTable shards;
  final DrainLimits drainLimits;
  final WaitSampler waits;

  private final PeerSendQueue outbox;
  private final ReadBatcher reads;
  private final ReadStallDetector readStalls;
  private final StarvationDetector starvation;
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final List<Replica> flushedReplicas = new ArrayList<>();
  private final ArrayDeque<LeaderRowStore> unsealedSessions = new ArrayDeque<>();

  private final Runnable flushTask = this::flushIteration;
  private boolean isFlushScheduled;
  private int brokerId;
  private long tickCount;
  private long stallIntervalCount;
  private volatile long unreplicatedPosition = EntryPositions.NO_POSITION;
  private volatile long archivePosition = EntryPositions.NO_POSITION;
  private volatile boolean isReady;
  private volatile boolean hasAbsentPeer = true;
  private volatile int replicaCount;
  private volatile long flushDelayMs;
  private volatile long readStallMs;
  private volatile long unappliedBytes;

  ReplicaLoop(HostContext host, int loopIndex, RandomGenerator random) {
    this.host = host;
    this.random = random;
    eventLoop = host.environment.loops().get(loopIndex);
    appender = host.storage.getWal().newAppender(eventLoop, position -> reportFlushes());
    shards = new ShardTable(this);
    waits = new WaitSampler(eventLoop, host.waitLog);
    drainLimits = new DrainLimits(host.settings.raft().electionTicks());
    outbox = new PeerSendQueue(host, loopIndex);
    starvation = new StarvationDetector(host.settings.tickMs(), eventLoop.getMonotonicMs());
    readStalls = new ReadStallDetector(host.settings.tickMs(), host.readGraceDeadlineMs);
    reads =
        new ReadBatcher(
            (keys, callback, onDamage) ->
                submitRead(() -> host.storage.getStore().multiGet(keys), callback, onDamage));
  }

  void start(int localBrokerId, List<RecoveredShard> recoveredShards) {
    brokerId = localBrokerId;
    recoveredShards.forEach(shards::addRecoveredShard);
    startWaitSampling();
    onTick();
  }

  int getBrokerId() {
    return brokerId;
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
    return Math.max(readStallMs, host.checkpoints.getStallMs());
  }

  /**
   * Returns whether a shard lacked a leader or a follower at the last tick. Callable from any
   * thread.
   */
  boolean hasAbsentPeer() {
    return hasAbsentPeer;
  }

  void sendMessage(int receiverId, ShardMessage message) {
    outbox.addMessage(receiverId, message);
    scheduleFlush();
  }

  void readRow(RowKey key, ReadCallback callback, Consumer<CorruptionException> onDamage) {
    reads.addRead(key, callback, onDamage);
    scheduleFlush();
  }

  /** Drops the waiting reads that {@link #readRow} received with {@code onDamage}. */
  void cancelReads(Consumer<CorruptionException> onDamage) {
    reads.cancelReads(onDamage);
  }

  void submitScan(
      PageScan scan, Consumer<ScanResult> callback, Consumer<CorruptionException> onDamage) {
    Runnable onProgress = readStalls.createProgressListener();
    submitRead(
        () ->
            scan.readPage(
                host.storage.getStore(), host.storage.getStore().getValueReader(), onProgress),
        callback,
        onDamage);
  }

  /** Runs a leader's {@code read} off the loop. If it hangs, the loop transfers its leaderships. */
  private <T> void submitRead(
      Supplier<T> read, Consumer<T> callback, Consumer<CorruptionException> onDamage) {
    long submissionTick = readStalls.recordSubmission();
    host.storage.submitRead(
        read,
        eventLoop,
        result -> {
          readStalls.recordCompletion(submissionTick, eventLoop.getMonotonicMs());
          callback.accept(result);
        },
        damage -> {
          readStalls.recordCompletion(submissionTick, eventLoop.getMonotonicMs());
          onDamage.accept(damage);
        });
  }

  void scheduleSeal(LeaderRowStore session) {
    unsealedSessions.add(session);
    scheduleFlush();
  }

  /**
   * Reports {@code writeSequence} to {@code replica} once the record at the position is durable.
   */
  void trackWrite(long position, Replica replica, long writeSequence) {
    pendingWrites.add(
        new PendingWrite(position, replica, writeSequence, tickCount, eventLoop.getMonotonicMs()));
  }

  /** Ends this loop's ownership of a replica whose service is stopped. */
  DetachedReplica detachReplica(Replica replica) {
    shards.detachShard(replica.shard);
    outbox.sendFrames();
    List<PendingWrite> writes =
        pendingWrites.stream().filter(write -> write.replica().shard == replica.shard).toList();
    pendingWrites.removeIf(write -> write.replica().shard == replica.shard);
    replica.shard.loop.clearOwner();
    return new DetachedReplica(replica, writes);
  }

  /** The replica's pending writes are reported with this loop's next flush or tick. */
  void attachReplica(DetachedReplica detached) {
    Replica replica = detached.replica();
    replica.shard.loop.setOwner(this);
    shards.attachShard(replica.shard);
    List<PendingWrite> writes = new ArrayList<>(pendingWrites);
    for (PendingWrite write : detached.writes()) {
      writes.add(
          new PendingWrite(
              write.position(),
              write.replica(),
              write.writeSequence(),
              tickCount,
              write.startMs()));
    }
    writes.sort(Comparator.comparingLong(PendingWrite::position));
    pendingWrites.clear();
    pendingWrites.addAll(writes);
    unreplicatedPosition =
        Math.min(
            unreplicatedPosition,
            Math.min(
                replica.getUnreplicatedPosition(), replica.snapshotSenders.getNeededPosition()));
    archivePosition = Math.min(archivePosition, replica.logArchive.findNeededPosition());
    reportFlushes();
    replica.advance();
  }

  /** Continues what {@link BackPressure#shouldPauseReplication} has paused. */
  void resumeReplication() {
    reportFlushes();
    shards.listReplicas().forEach(Replica::advance);
  }

  void onPeerMessages(int senderId, List<ShardMessage> messages, PeerFrame frame) {
    if (brokerId == 0) {
      // A frame can be read on this loop between the host's start and this loop's start task.
      return;
    }
    if (drainLimits.recordReport(senderId, frame.drainBytesPerMs(), frame.reserve())) {
      shards.listReplicas().forEach(Replica::updateDiskLimits);
    }
    for (int index = 0; index < messages.size(); index++) {
      ShardMessage message = messages.get(index);
      LocalShard shard = shards.findShard(message.shardId());
      if (shard == null) {
        ShardLoop shardLoop = host.shardLoops.getOrAddLoop(message.shardId(), senderId);
        if (!shardLoop.isOwnedBy(this)) {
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
  private static void forwardMessage(
      int senderId, ShardMessage message, PeerFrame frame, ShardLoop shardLoop) {
    if (message instanceof ShardMessage.Raft raft) {
      raft.message().retainPayloads();
    }
    shardLoop.executeOnOwner(
        owner -> {
          owner.onPeerMessages(senderId, List.of(message), frame);
          if (message instanceof ShardMessage.Raft raft) {
            raft.message().releasePayloads();
          }
        });
  }

  private void startWaitSampling() {
    WaitProbes probes = waits.openProbes(WaitSampler.NO_SHARD);
    probes.addProbe(Wait.Stage.FLUSH, this::getFlushStartMs);
    probes.addCondition(Wait.Stage.WRITE_BUFFER, host.backPressure::shouldRefuseSends);
    probes.addProbe(Wait.Stage.READ, () -> reads.sampleStartMs(eventLoop.getMonotonicMs()));
    probes.addProbe(Wait.Stage.READ, this::getReadStallStartMs);
    ElectionProbe elections = new ElectionProbe(waits, host.settings);
    probes.addTask(nowMs -> elections.pollReplicas(shards.listReplicas(), brokerId, nowMs));
    waits.startSampling(Wait.Stage.LOOP);
  }

  private long getReadStallStartMs() {
    return readStallMs == 0 ? WaitSampler.NOT_WAITING : eventLoop.getMonotonicMs() - readStallMs;
  }

  private long getFlushStartMs() {
    PendingWrite write = pendingWrites.peekFirst();
    return write == null || write.position() < host.storage.getWal().getDurablePosition()
        ? WaitSampler.NOT_WAITING
        : write.startMs();
  }

  private void onTick() {
    tickCount++;
    drainLimits.onTick();
    eventLoop.schedule(host.settings.tickMs(), this::onTick);
    reportFlushes();
    readStallMs = readStalls.recordTick(eventLoop.getMonotonicMs());
    long previousIntervalCount = stallIntervalCount;
    stallIntervalCount = getStoreStallMs() / STALL_TRANSFER_INTERVAL_MS;
    if (starvation.recordTick(eventLoop.getMonotonicMs())
        || stallIntervalCount > previousIntervalCount) {
      shards.listReplicas().forEach(Replica::transferLeadershipToAnyVoter);
    }
    shards.listShards().forEach(LocalShard::onTick);
    long position = EntryPositions.NO_POSITION;
    long followerPosition = EntryPositions.NO_POSITION;
    boolean areAllCaughtUp = true;
    boolean isAnyPeerAbsent = false;
    List<Replica> replicas = shards.listReplicas();
    replicaCount = replicas.size();
    for (Replica replica : replicas) {
      position = Math.min(position, replica.getUnreplicatedPosition());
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
    // A write that was made since the previous tick may be only microseconds old.
    flushDelayMs =
        pendingWrites.isEmpty()
            ? 0
            : Math.max(0, tickCount - 1 - pendingWrites.getFirst().tick()) * host.settings.tickMs();
  }

  /** Reports only each replica's last durable write, so that it sends one acknowledgement. */
  private void reportFlushes() {
    if (host.backPressure.shouldPauseReplication()) {
      return;
    }
    long durablePosition = host.storage.getWal().getDurablePosition();
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().position() < durablePosition) {
      PendingWrite write = pendingWrites.removeFirst();
      if (write.replica().recordFlush(write.writeSequence())) {
        flushedReplicas.add(write.replica());
      }
    }
    for (int index = 0; index < flushedReplicas.size(); index++) {
      flushedReplicas.get(index).reportFlush();
    }
    flushedReplicas.clear();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      eventLoop.execute(flushTask);
    }
  }

  private void flushIteration() {
    for (int count = unsealedSessions.size(); count > 0; count--) {
      unsealedSessions.removeFirst().onIterationEnd();
    }
    isFlushScheduled = false;
    reads.submitReads();
    outbox.sendFrames();
    if (!unsealedSessions.isEmpty()) {
      scheduleFlush();
    }
  }
}
