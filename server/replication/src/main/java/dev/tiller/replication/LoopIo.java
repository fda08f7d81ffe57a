package dev.tiller.replication;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.waits.WaitProbes;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.replication.peer.ShardMessage;
import dev.tiller.replication.rows.PageScan;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore.ReadCallback;
import dev.tiller.shard.ScanResult;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.WalAppender;
import dev.tiller.transport.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The writes, reads and messages of one event loop's replicas. It reports WAL flushes to them, and
 * ends each iteration by sealing their batches and sending their reads and messages together. Owned
 * by that loop unless a method says otherwise.
 */
final class LoopIo {
  /** A replica that waits for its writes to become durable. */
  interface FlushListener {
    int getShardId();

    /** Notes a durable write; returns true if it is the first since {@link #reportFlush}. */
    boolean recordFlush(long writeSequence);

    void reportFlush();
  }

  record PendingWrite(
      long position, FlushListener replica, long writeSequence, long tick, long startMs) {}

  final HostContext host;
  final int loopIndex;
  final EventLoop eventLoop;
  final RandomGenerator random;
  final WalAppender appender;
  final DrainLimits drainLimits;
  final WaitSampler waits;
  final SendPermits sendPermits;

  /** The {@link dev.tiller.replication.peer.PeerFrame#logDelayMs} of each peer's last frame. */
  final Int2IntMap logDelaysByPeer = new Int2IntOpenHashMap(0);

  private final PeerSendQueue outbox;
  private final ReadBatcher reads;
  private final ReadStallDetector readStalls;
  private final SlowReadTracker slowReads;
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final List<FlushListener> flushedReplicas = new ArrayList<>();
  private final ArrayDeque<Runnable> sealTasks = new ArrayDeque<>();
  private final Runnable flushTask = this::flushIteration;
  private boolean isFlushScheduled;
  private int brokerId;
  private long tickCount;
  private volatile long readStallMs;

  LoopIo(HostContext host, int loopIndex, RandomGenerator random) {
    this.host = host;
    this.loopIndex = loopIndex;
    this.random = random;
    eventLoop = host.environment.loops().get(loopIndex);
    appender = host.storage.getWal().newAppender(eventLoop, position -> reportFlushes());
    waits = new WaitSampler(eventLoop, host.waitLog);
    drainLimits = new DrainLimits(host.settings.raft().electionTicks());
    outbox = new PeerSendQueue(host, loopIndex);
    sendPermits = new SendPermits(eventLoop, outbox, host.settings.raft().maxAppendBytes());
    readStalls = new ReadStallDetector(host.settings.tickMs(), host.readGraceDeadlineMs);
    slowReads = new SlowReadTracker(host.settings.tickMs(), host.lastSlowReadMs);
    reads = new ReadBatcher(this::submitBatch);
  }

  /** Returns 0 before the loop's start. */
  int getBrokerId() {
    return brokerId;
  }

  void setBrokerId(int brokerId) {
    this.brokerId = brokerId;
  }

  /** Returns the age of a stalled read at the last tick. Callable from any thread. */
  long getReadStallMs() {
    return readStallMs;
  }

  long computeFlushDelayMs() {
    // A write that was made since the previous tick may be only microseconds old.
    return pendingWrites.isEmpty()
        ? 0
        : Math.max(0, tickCount - 1 - pendingWrites.getFirst().tick()) * host.settings.tickMs();
  }

  void addProbes(WaitProbes probes) {
    probes.addProbe(Wait.Stage.FLUSH, this::getFlushStartMs);
    probes.addCondition(Wait.Stage.WRITE_BUFFER, host.backPressure::shouldRefuseSends);
    probes.addProbe(Wait.Stage.READ, () -> reads.sampleStartMs(eventLoop.getMonotonicMs()));
    probes.addProbe(Wait.Stage.READ, this::getReadStallStartMs);
  }

  void onTick() {
    tickCount++;
    drainLimits.onTick();
    reportFlushes();
    readStallMs = readStalls.recordTick(eventLoop.getMonotonicMs());
    slowReads.recordTick(eventLoop.getMonotonicMs());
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

  private void submitBatch(
      List<ByteString> keys,
      Consumer<List<@Nullable ByteString>> callback,
      Consumer<CorruptionException> onDamage) {
    long submissionTick = slowReads.recordSubmission();
    submitRead(
        () -> host.storage.getStore().multiGet(keys),
        values -> {
          slowReads.recordCompletion(submissionTick);
          callback.accept(values);
        },
        damage -> {
          slowReads.recordCompletion(submissionTick);
          onDamage.accept(damage);
        });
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

  /** Runs {@code sealTask} at the end of this iteration. */
  void scheduleSeal(Runnable sealTask) {
    sealTasks.add(sealTask);
    scheduleFlush();
  }

  /**
   * Reports {@code writeSequence} to {@code replica} once the record at the position is durable.
   */
  void trackWrite(long position, FlushListener replica, long writeSequence) {
    pendingWrites.add(
        new PendingWrite(position, replica, writeSequence, tickCount, eventLoop.getMonotonicMs()));
  }

  /** Sends the queued messages, and gives up the shard's writes that are not yet reported. */
  List<PendingWrite> detachWrites(int shardId) {
    outbox.sendFrames();
    Predicate<PendingWrite> isOfShard = write -> write.replica().getShardId() == shardId;
    List<PendingWrite> writes = pendingWrites.stream().filter(isOfShard).toList();
    pendingWrites.removeIf(isOfShard);
    return writes;
  }

  /** Takes over the writes that another loop has detached. */
  void attachWrites(List<PendingWrite> detachedWrites) {
    List<PendingWrite> writes = new ArrayList<>(pendingWrites);
    for (PendingWrite write : detachedWrites) {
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
  }

  /** Reports only each replica's last durable write, so that it sends one acknowledgement. */
  void reportFlushes() {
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

  private long getReadStallStartMs() {
    return readStallMs == 0 ? WaitSampler.NOT_WAITING : eventLoop.getMonotonicMs() - readStallMs;
  }

  private long getFlushStartMs() {
    PendingWrite write = pendingWrites.peekFirst();
    return write == null || write.position() < host.storage.getWal().getDurablePosition()
        ? WaitSampler.NOT_WAITING
        : write.startMs();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      eventLoop.execute(flushTask);
    }
  }

  private void flushIteration() {
    for (int count = sealTasks.size(); count > 0; count--) {
      sealTasks.removeFirst().run();
    }
    isFlushScheduled = false;
    reads.submitReads();
    outbox.sendFrames();
    if (!sealTasks.isEmpty()) {
      scheduleFlush();
    }
  }
}
