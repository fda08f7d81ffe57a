package dev.tiller.raft;

import com.google.protobuf.ByteString;
import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A broker that hosts at most one replica over a {@link TestDisk}. */
final class TestReplica implements RaftHost {
  private record Write(long sequence, Runnable action) {}

  final int id;
  TestDisk disk = new TestDisk();

  /** Null while the broker is down or holds no replica. */
  RaftNode node;

  private final TestCluster cluster;
  private final ArrayDeque<Write> unflushedWrites = new ArrayDeque<>();
  private final List<Runnable> deferredInputs = new ArrayList<>();
  private long processId;
  private boolean isRunning;
  private boolean isPaused;
  private boolean isDiskStalled;
  private long extraReadDelayMs;
  private long extraFlushDelayMs;
  private boolean isFlushScheduled;

  TestReplica(TestCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean isResponsive() {
    return node != null && !isPaused;
  }

  void bootstrap(SnapshotMetadata firstState) {
    disk.checkpoint = firstState;
    isRunning = true;
    createNode(Verification.VERIFIED);
  }

  /** Stops the broker and discards its unflushed writes. */
  void crash() {
    isRunning = false;
    isPaused = false;
    isFlushScheduled = false;
    node = null;
    unflushedWrites.clear();
    deferredInputs.clear();
  }

  /** Crashes after up to {@code writeCount} further writes have reached the disk. */
  void crashDuringFlush(int writeCount) {
    unflushedWrites.stream().limit(writeCount).forEach(write -> write.action().run());
    crash();
  }

  void restart() {
    restartWithDisk(disk);
  }

  void restartWithDisk(TestDisk newDisk) {
    crash();
    disk = newDisk;
    processId = cluster.random.nextLong();
    isRunning = true;
    if (disk.hasCheckpoint()) {
      createNode(disk.isMarkedEmpty ? Verification.EMPTY : Verification.UNVERIFIED);
    }
  }

  void deleteReplica() {
    discardState(disk.hasCheckpoint() ? node.getAppliedMetadata() : disk.minSnapshot);
    disk.isRemoved = true;
    restart();
  }

  /** Returns whether {@code committed}, a committed membership, removed this replica. */
  boolean isRemovedBy(Membership committed) {
    return committed.getIndex() > node.getMembership().getIndex()
        && !Memberships.isMember(committed, id);
  }

  void setPaused(boolean paused) {
    isPaused = paused;
    List<Runnable> inputs = List.copyOf(deferredInputs);
    deferredInputs.clear();
    inputs.forEach(this::runInput);
  }

  void setExtraReadDelayMs(long delayMs) {
    extraReadDelayMs = delayMs;
  }

  void setExtraFlushDelayMs(long delayMs) {
    extraFlushDelayMs = delayMs;
  }

  void setDiskStalled(boolean stalled) {
    isDiskStalled = stalled;
    scheduleFlush();
  }

  void proposeEntry(String payload) {
    runInput(() -> node.proposeEntry(SharedBuffer.copyOf(ByteString.copyFromUtf8(payload))));
  }

  /** Returns the payloads that the applied state reflects. */
  List<String> getAppliedPayloads() {
    return cluster.checker.getEntriesUpTo(node.getAppliedIndex()).values().stream()
        .filter(Entry::hasPayload)
        .map(entry -> entry.payload().copyToByteString().toStringUtf8())
        .toList();
  }

  /** Writes a checkpoint and compacts all but the last {@code retainedCount} applied entries. */
  void writeCheckpoint(int retainedCount) {
    disk.checkpoint = node.getAppliedMetadata();
    long compactedIndex = disk.checkpoint.getIndex() - retainedCount;
    node.compactLog(compactedIndex);
    int reclaimedCount = disk.wal.size();
    while (reclaimedCount > 0 && disk.wal.get(reclaimedCount - 1).index() > compactedIndex) {
      reclaimedCount--;
    }
    disk.wal.subList(0, reclaimedCount).clear();
  }

  void onTick() {
    if (isResponsive()) {
      runInput(node::onTick);
    }
    if (isResponsive() && cluster.demotesVoters) {
      runInput(() -> node.updateDemotion(voterId -> false));
    }
  }

  void onMessage(RaftMessage message) {
    runInput(
        () -> {
          if (node == null
              && (message.requiresReplica(disk.tombstone)
                  || (message.body() instanceof VoteRequest && !disk.isRemoved))) {
            // As on a broker, a tombstone explains why the state is absent.
            boolean isEmpty =
                disk.tombstone.getLastIndex() == 0 || disk.isRemoved || disk.isMarkedEmpty;
            createNode(isEmpty ? Verification.EMPTY : Verification.UNVERIFIED);
          }
          if (node != null) {
            node.onMessage(message);
            reportNewerCommit(message);
          }
        });
  }

  /** Runs an input to the node, then applies what it committed. */
  void runInput(Runnable input) {
    if (!isRunning) {
      return;
    }
    if (isPaused) {
      deferredInputs.add(input);
      return;
    }
    boolean wasVerified = node != null && node.isVerified();
    boolean wasLeader = node != null && node.getRole() == Role.LEADER;
    input.run();
    if (node == null) {
      return;
    }
    for (Entry entry; (entry = node.pollCommittedEntry()) != null; ) {
      cluster.checker.onEntryApplied(node, entry);
    }
    if (!wasVerified && node.isVerified()) {
      cluster.countEvent("verification");
      disk.isMarkedEmpty = false;
      // The checker cannot tell which of two processes with one ID flushed an entry.
      if (cluster.replacedProcess == null || cluster.replacedProcess.id != id) {
        cluster.checker.onReplicaStarted(id, disk);
      }
    }
    if (!wasLeader && node.getRole() == Role.LEADER) {
      cluster.countEvent(wasVerified ? "verified leader" : "unverified leader");
      if (!Memberships.isVoter(node.getMembership(), id)) {
        cluster.countEvent("non-voter leader");
      }
    }
  }

  @Override
  public void sendMessage(int receiverId, RaftMessage message) {
    cluster.checker.onMessageSent(disk, message);
    cluster.sendMessage(new Envelope(receiverId, message));
  }

  @Override
  public void persistTerm(long term, long writeSequence) {
    addWrite(writeSequence, () -> disk.term = term);
  }

  @Override
  public void persistEntry(Entry entry, long writeSequence) {
    addWrite(
        writeSequence,
        () -> {
          if (!disk.wal.isEmpty() && disk.wal.get(disk.wal.size() - 1).index() >= entry.index()) {
            cluster.countEvent("truncation");
          }
          disk.wal.add(entry);
          cluster.checker.onEntryFlushed(id, entry);
        });
  }

  @Override
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    cluster.countEvent("WAL read");
    scheduleInput(
        cluster.diskDelayMs.getAsLong() + extraReadDelayMs,
        () -> callback.accept(disk.readEntries(firstIndex, lastIndex, maxBytes)));
  }

  @Override
  public void sendSnapshot(int receiverId) {
    SnapshotMetadata snapshot = node.getAppliedMetadata();
    TestReplica receiver = cluster.resolveReceiver(id, receiverId);
    long offerMs = cluster.networkDelayMs.getAsLong();
    long transferMs = cluster.networkDelayMs.getAsLong() + cluster.diskDelayMs.getAsLong();
    if (cluster.isConnected(id, receiverId)) {
      cluster.scheduleTask(
          offerMs,
          () -> receiver.runInput(() -> receiver.onSnapshotOffer(id, snapshot, transferMs)));
    }
    scheduleInput(offerMs + transferMs + 1, () -> node.onSnapshotTransferEnded(receiverId));
  }

  /**
   * Like a broker, replaces the replica by a tombstone and a stateless node during the transfer.
   */
  private void onSnapshotOffer(int senderId, SnapshotMetadata snapshot, long transferMs) {
    if (node == null
        || snapshot.getIndex() < disk.minSnapshot.getIndex()
        || !node.needsSnapshot(snapshot)) {
      return;
    }
    node.onSnapshotAccepted(snapshot);
    discardState(snapshot);
    Verification verification = node.getVerificationAt(snapshot.getIndex() + 1);
    disk.isMarkedEmpty = verification == Verification.EMPTY;
    replaceNode(verification);
    scheduleInput(
        transferMs,
        () -> {
          if (cluster.isConnected(senderId, id) && cluster.getReplica(senderId).isRunning()) {
            installSnapshot(snapshot);
          } else {
            cluster.countEvent("aborted snapshot");
          }
        });
  }

  /** Like a broker, tells a leader of the commit below which it refuses snapshots. */
  private void reportNewerCommit(RaftMessage message) {
    SnapshotMetadata known = disk.minSnapshot;
    TestReplica leader = cluster.getReplica(message.senderId());
    if (message.body() instanceof AppendRequest request
        && known.getIndex() > request.commitIndex()
        && leader.node != null
        && cluster.isConnected(id, leader.id)) {
      leader.scheduleInput(
          cluster.networkDelayMs.getAsLong(),
          () -> leader.node.onCommitReported(known.getIndex(), known.getTerm()));
    }
  }

  private void installSnapshot(SnapshotMetadata snapshot) {
    cluster.countEvent("snapshot");
    disk.checkpoint = snapshot;
    replaceNode(node.getVerificationAt(snapshot.getIndex() + 1));
  }

  private void discardState(SnapshotMetadata minSnapshot) {
    disk = new TestDisk();
    disk.tombstone = node.createTombstone();
    disk.minSnapshot = minSnapshot;
  }

  private void replaceNode(Verification verification) {
    disk.term = node.getTerm();
    unflushedWrites.clear();
    isFlushScheduled = false;
    createNode(verification);
  }

  void createNode(Verification verification) {
    node =
        new RaftNode(
            id,
            cluster.settings,
            this,
            cluster.random,
            disk.checkpoint,
            disk.recoverState(),
            verification,
            node == null ? new ProcessClaim(processId, 0) : node.getClaim());
  }

  /** A paused broker can replace its node between two deferred inputs. */
  private void runIfCurrent(RaftNode expectedNode, Runnable input) {
    if (node == expectedNode) {
      input.run();
    }
  }

  private void addWrite(long sequence, Runnable action) {
    unflushedWrites.add(new Write(sequence, action));
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && !isDiskStalled && !unflushedWrites.isEmpty()) {
      isFlushScheduled = true;
      long sequence = unflushedWrites.getLast().sequence();
      scheduleInput(
          cluster.diskDelayMs.getAsLong() + extraFlushDelayMs, () -> completeFlush(sequence));
    }
  }

  private void completeFlush(long sequence) {
    while (!unflushedWrites.isEmpty() && unflushedWrites.element().sequence() <= sequence) {
      unflushedWrites.remove().action().run();
    }
    isFlushScheduled = false;
    node.onFlushed(sequence);
    scheduleFlush();
  }

  /** Schedules an input that is dropped if the node has been replaced by then. */
  private void scheduleInput(long delayMs, Runnable input) {
    RaftNode currentNode = node;
    cluster.scheduleTask(delayMs, () -> runInput(() -> runIfCurrent(currentNode, input)));
  }
}
