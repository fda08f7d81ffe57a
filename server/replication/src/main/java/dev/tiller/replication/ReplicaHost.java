package dev.tiller.replication;

import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.replication.peer.PeerFrame;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.replication.recovery.Recovery;
import dev.tiller.replication.store.StoredLocalRecords;
import dev.tiller.shard.ShardService;
import dev.tiller.shard.replica.CutSource;
import dev.tiller.shard.replica.LocalRecords;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.shard.replica.ReplicaStaging;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one broker's shard replicas on its event loops, over one WAL and one checkpoint store.
 * Thread-safe; only {@link #open} and {@link #close} block. {@code docs/internals/replication.md}
 * describes the design.
 */
public final class ReplicaHost implements AutoCloseable {
  private final HostContext host;
  private final ReplicaLoops loops;
  private final ReplicaCommands commands;
  private final LocalRecords localRecords;

  private ReplicaHost(HostEnvironment environment, Recovery.Result recovered) {
    loops = new ReplicaLoops(environment, recovered);
    host = loops.host;

    localRecords = new StoredLocalRecords(host.storage.getWriter(), recovered.localRecords());
    commands = new ReplicaCommands(loops, localRecords, recovered.shards());
    // A broker writes local records before its replicas start.
    host.disk.startMonitoring(environment.loops().get(0), host.settings.tickMs());
  }

  /**
   * Recovers the broker's data. Data that does not open is quarantined, and the broker then starts
   * empty. No replica runs before {@link ReplicaManager#start}.
   *
   * @throws dev.tiller.storage.StorageException if the data is unreadable, or corrupt and the only
   *     copy of a shard
   */
  public static ReplicaHost open(HostEnvironment environment) {
    long maxUnappliedBytes = environment.settings().checkpoints().maxBufferBytes() / 2;
    long hashSeed = environment.random().nextLong();
    return new ReplicaHost(
        environment,
        Recovery.recoverData(
            environment.storage(),
            hashSeed,
            maxUnappliedBytes,
            environment.localRecordValidator()));
  }

  public ReplicaManager getReplicaManager() {
    return commands;
  }

  public ReplicaStaging getReplicaStaging() {
    return new StagedReplicas(loops);
  }

  public CutSource getCutSource() {
    return host.cutSnapshots;
  }

  public WaitLog getWaitLog() {
    return host.waitLog;
  }

  public LocalRecords getLocalRecords() {
    return localRecords;
  }

  /** Returns a shard's loop, which changes if the shard migrates. */
  public EventLoop getLoop(int shardId) {
    return getReplicaLoop(shardId).eventLoop;
  }

  /**
   * Moves a replica to the loop with {@code loopIndex}, asynchronously. A leader keeps its term and
   * restarts its service. Does nothing if the replica has no rows, is damaged or is splitting.
   */
  public void migrateShard(int shardId, int loopIndex) {
    loops.migrateShard(shardId, loopIndex);
  }

  /** Returns the loop that most messages from a peer's loop are for. */
  public EventLoop getReceivingLoop(int sourceLoopIndex) {
    return loops.getLoops().get(Math.floorMod(sourceLoopIndex, loops.getLoops().size())).eventLoop;
  }

  /**
   * Returns the service that takes a shard's next call, or null unless it runs on {@code
   * currentLoop}. Use it once per call and never from inside a service, because it may seal the
   * open batch.
   */
  public @Nullable ShardService findService(EventLoop currentLoop, int shardId) {
    Replica replica = findReplica(currentLoop, shardId);
    LeaderRowStore session = replica == null ? null : replica.getSession();
    return session == null ? null : session.acquireService();
  }

  /**
   * Returns a shard's probable leader, or 0. It is this broker just before its service starts, but
   * not before its replica runs: the others may have elected a leader without it.
   */
  public int getLeaderHint(int shardId) {
    return host.directory.getLeaderHint(shardId, getReplicaLoop(shardId).io.getBrokerId());
  }

  /** Returns the routes of the local replicas, in order of shard ID. */
  public List<ShardRoute> listRoutes() {
    return host.directory.listRoutes();
  }

  /** Returns whether the replicas run and each one is verified, has a leader and is caught up. */
  public boolean isReady() {
    return loops.getLoops().stream().allMatch(ReplicaLoop::isReady);
  }

  /**
   * Handles a borrowed frame that an authenticated broker gave to its {@link PeerLink}.
   *
   * @throws MalformedBufferException if it is malformed
   */
  public void onPeerFrame(EventLoop currentLoop, int sourceBrokerId, SharedBuffer encodedFrame) {
    PeerFrame frame = PeerFrame.decodeFrame(encodedFrame);
    host.absentPeers.recordFrame(sourceBrokerId);
    if (!commands.isStarted()) {
      return;
    }
    List<ShardMessage> messages = frame.messages();
    int startIndex = 0;
    while (startIndex < messages.size()) {
      ReplicaLoop loop = assignLoop(messages.get(startIndex), sourceBrokerId);
      int endIndex = startIndex + 1;
      while (endIndex < messages.size()
          && assignLoop(messages.get(endIndex), sourceBrokerId) == loop) {
        endIndex++;
      }
      List<ShardMessage> run = messages.subList(startIndex, endIndex);
      if (loop.eventLoop.equals(currentLoop)) {
        loop.onPeerMessages(sourceBrokerId, run, frame);
      } else {
        recordHandOffs(currentLoop, run);
        encodedFrame.retain();
        loop.eventLoop.execute(
            () -> {
              loop.onPeerMessages(sourceBrokerId, run, frame);
              encodedFrame.release();
            });
      }
      startIndex = endIndex;
    }
  }

  private void recordHandOffs(EventLoop currentLoop, List<ShardMessage> messages) {
    int loopIndex = host.environment.loops().indexOf(currentLoop);
    for (ShardMessage message : messages) {
      if (loopIndex >= 0
          && message instanceof ShardMessage.Raft raft
          && raft.message().hasEntries()) {
        host.directory.recordHandOff(message.shardId(), loopIndex);
      }
    }
  }

  /** Reports that a connection with a broker ended. Its followers here campaign at once. */
  public void onPeerReset(int brokerId) {
    runOnReplicas(replica -> replica.onPeerReset(brokerId));
  }

  /** Reports that a broker's address accepts no connection, as after its process has exited. */
  public void onConnectRefused(int brokerId) {
    host.absentPeers.recordRefusal(brokerId);
  }

  /** A starved broker resigns each leadership whose followers have their cores. */
  public void setCpuSupply(CpuSupply supply) {
    host.cpuSupply = supply;
  }

  /** Makes one attempt to transfer each leadership to a voter that is caught up. */
  public void transferLeaderships() {
    runOnReplicas(Replica::transferLeadershipToAnyVoter);
  }

  /** Reports that a broker has become silent. Its followers here start a pre-vote. */
  public void onPeerSuspected(int brokerId) {
    runOnReplicas(replica -> replica.onPeerSuspected(brokerId));
  }

  /** Returns whether a replica on {@code currentLoop} expects a serving leader in a moment. */
  public boolean isElectionInProgress(EventLoop currentLoop, int shardId) {
    Replica replica = findReplica(currentLoop, shardId);
    return replica != null && replica.isElectionInProgress();
  }

  /** Reports a frame to or from a broker that is still in transit and delays its heartbeats. */
  public void onSlowTransfer(int brokerId) {
    runOnReplicas(replica -> replica.onSlowTransfer(brokerId));
  }

  /** Closes the WAL and the checkpoint store. Call it after the loops have stopped. */
  @Override
  public void close() {
    host.storage.close();
  }

  private @Nullable Replica findReplica(EventLoop currentLoop, int shardId) {
    ReplicaLoop loop = getReplicaLoop(shardId);
    return loop.eventLoop.equals(currentLoop) ? loop.shards.findReplica(shardId) : null;
  }

  private void runOnReplicas(Consumer<Replica> action) {
    loops.executeOnAllLoops(loop -> loop.shards.listReplicas().forEach(action));
  }

  private ReplicaLoop getReplicaLoop(int shardId) {
    return loops.getLoops().get(host.directory.getLoopIndex(shardId));
  }

  private ReplicaLoop assignLoop(ShardMessage message, int senderId) {
    return loops.getLoops().get(host.directory.assignLoop(message.shardId(), senderId));
  }
}
