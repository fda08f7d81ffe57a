package dev.tiller.replication;

import com.google.common.collect.Comparators;
import dev.tiller.protocol.waits.WaitProbes;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.raft.RaftNode;
import dev.tiller.replication.rows.PageScan;
import dev.tiller.replication.store.DiskMonitor;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.RowStore.ReadCallback;
import dev.tiller.shard.ScanResult;
import dev.tiller.shard.ShardContext;
import dev.tiller.shard.ShardService;
import dev.tiller.shard.mutation.AbstractRowStore;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.Merge;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.shard.mutation.Split;
import dev.tiller.shard.replica.SplitResult;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.WriteAheadLog;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a shard's service, and the {@link RowStore} that turns its writes into log entries. It
 * ends with the term, a change of the range, or a restart. Owned by the shard's loop.
 */
final class LeaderRowStore extends AbstractRowStore {
  /**
   * Above a full batch with the largest request and its key rows, and below the limits of a WAL
   * record and of a replication frame.
   */
  static final int MAX_ENTRY_BYTES = WriteAheadLog.MAX_RECORD_BYTES / 2;

  /** Leaves room for the open batch, and for rows that are added while a split is prepared. */
  static final int MAX_INHERITED_BYTES = MAX_ENTRY_BYTES / 4;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderRowStore.class);

  /**
   * While this many batches are uncommitted, a small open batch waits for the next commit. More
   * entries would cost frames and system calls, and still share the followers' next flush.
   */
  private static final int PIPELINE_DEPTH = 2;

  private static final int EFFICIENT_BATCH_BYTES = 128 << 10;

  /** How long after requests were paused a split still waits for followers that are behind. */
  private static final int SPLIT_CATCH_UP_TICKS = 5;

  private static final CompletableFuture<Void> NO_PRECONDITION =
      CompletableFuture.completedFuture(null);

  private record SealedBatch(
      SharedBuffer payload,
      CompletableFuture<Void> precondition,
      List<Runnable> actions,
      long sealedMs) {}

  private record ProposedBatch(long index, int sizeBytes, List<Runnable> actions, long sealedMs) {}

  private record SplitRequest(
      Split split, long catchUpDeadlineMs, CompletableFuture<SplitResult> result) {}

  private final ShardIo shard;
  private final ReplicaRows rows;
  private final MembershipDriver membershipDriver;
  private final RangeChangeGate rangeChangeGate;
  private final RaftNode node;
  private final LoopIo loop;
  private final HostContext host;
  private final DoubleSupplier writeDelaySource;
  private final long term;
  private final KeyRange range;
  private final ArrayDeque<SealedBatch> sealedBatches = new ArrayDeque<>();
  private final ArrayDeque<ProposedBatch> proposedBatches = new ArrayDeque<>();
  private final Consumer<CorruptionException> damageHandler;
  private final Runnable sealTask = this::onIterationEnd;
  private final SealDelay sealDelay;
  private final BackPressure.BatchAccount batchAccount;
  private final WaitProbes waits;
  private final ShardService service;
  private List<Runnable> openActions = new ArrayList<>();
  private CompletableFuture<Void> openPrecondition = NO_PRECONDITION;
  private long committedBatch;
  private long releasedBatch;
  private long sealedBytes;
  private long proposedBytes;
  private @Nullable SplitRequest splitRequest;
  private @Nullable Merge merge;
  private long lastBatch = Long.MAX_VALUE;
  private boolean isStartingSplit;
  private boolean isCommitRequested;
  private boolean isSealScheduled;
  private boolean isSealing;
  private boolean isWritable = true;
  private boolean isStopped;
  private long peerDrainBytesPerMs;
  private DiskReserve peerDiskReserve = DiskReserve.SUFFICIENT;

  /** Creates the service, which may use this store at once. */
  LeaderRowStore(
      ShardIo shard,
      RaftNode node,
      ReplicaRows rows,
      MembershipDriver membershipDriver,
      RangeChangeGate rangeChangeGate,
      Consumer<CorruptionException> onDamage,
      DoubleSupplier writeDelaySource,
      long term) {
    super(shard.loop.host.memory.getHashSeed());
    this.shard = shard;
    this.node = node;
    this.rows = rows;
    this.membershipDriver = membershipDriver;
    this.rangeChangeGate = rangeChangeGate;
    this.writeDelaySource = writeDelaySource;
    this.term = term;
    loop = shard.loop.getOwner();
    host = loop.host;
    range = rows.getRange();
    batchAccount = host.backPressure.new BatchAccount();
    damageHandler = damage -> shard.loop.eventLoop.execute(() -> onDamage.accept(damage));
    sealDelay = new SealDelay(loop.eventLoop, this::scheduleSeal);
    updateDiskLimits();
    waits = loop.waits.openProbes(shard.shardId);
    waits.addProbe(
        Wait.Stage.REPLICATION, this::getOldestSealMs, membershipDriver::findMostAdvancedFollower);
    ShardContext context = new ShardContext(shard.shardId, range, this, loop.eventLoop, waits);
    service = host.environment.serviceFactory().apply(context);
  }

  @Override
  public boolean hasLiveHistory() {
    return rows.hasLiveBatch();
  }

  @Override
  protected void checkRouteKey(int table, long routeKey) {
    if (!range.contains(routeKey)) {
      throw new IllegalArgumentException(
          "route key " + routeKey + " of table " + table + " is outside " + range);
    }
  }

  @Override
  protected void onRowWritten(long position) {
    requestCommit();
    if (isStopped) {
      releaseBuffers();
    }
  }

  @Override
  protected @Nullable BufferedRow findOlderRow(SharedBuffer key) {
    // After a migration, the replica belongs to another thread than its stopped service.
    return isStopped ? null : rows.buffers.findRow(key);
  }

  @Override
  public long requestCommit() {
    if (isWritable) {
      isCommitRequested = true;
      scheduleSeal();
    }
    return getOpenBatch();
  }

  @Override
  public void runWithoutSealing(Runnable task) {
    boolean wasCommitRequested = isCommitRequested;
    task.run();
    isCommitRequested =
        wasCommitRequested || (isWritable && batches.getOpenBytes() >= EFFICIENT_BATCH_BYTES);
  }

  @Override
  public void afterCommit(Runnable action) {
    if (isWritable) {
      openActions.add(action);
      requestCommit();
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // proposeBatches reads the outcome.
  public void addPrecondition(CompletableFuture<?> precondition) {
    openPrecondition = CompletableFuture.allOf(openPrecondition, precondition);
    if (!openPrecondition.isDone()) {
      openPrecondition.whenComplete(
          (result, failure) -> loop.eventLoop.execute(this::scheduleSeal));
    }
  }

  @Override
  public long getCommittedBatch() {
    return committedBatch;
  }

  @Override
  public void get(RowKey key, ReadCallback callback) {
    checkRouteKey(key.table(), key.routeKey());
    if (isStopped) {
      return;
    }
    BufferedRow row = findRow(SharedBuffer.wrap(RowKeys.encodeToArray(key)), committedBatch);
    if (row != null) {
      callback.onRead(row.copyValue());
      return;
    }
    if (RowKey.isListTable(key.table())) {
      scan(
          key,
          key.getSuccessor(),
          1,
          1,
          page -> callback.onRead(page.rows().isEmpty() ? null : page.rows().get(0).value()));
      return;
    }
    loop.readRow(
        key,
        value -> {
          if (!isStopped) {
            callback.onRead(value);
          }
        },
        damageHandler);
  }

  @Override
  public void getBeforeSeal(RowKey key, ReadCallback callback) {
    get(key, sealDelay.delayBatch(getOpenBatch(), callback));
  }

  @Override
  public void scan(
      RowKey from, RowKey to, int maxRows, int maxBytes, Consumer<ScanResult> callback) {
    RowKey rangeStart = RowKey.of(from.table(), range.start());
    RowKey rangeEnd = RowKey.of(from.table(), range.end());
    RowKey start = from.compareTo(rangeStart) > 0 ? from : rangeStart;
    RowKey end = to.compareTo(rangeEnd) < 0 ? to : rangeEnd;
    Consumer<ScanResult> guardedCallback =
        result -> {
          if (!isStopped) {
            callback.accept(result);
          }
        };
    if (isStopped || start.compareTo(end) >= 0) {
      loop.eventLoop.execute(() -> guardedCallback.accept(new ScanResult(List.of(), null)));
      return;
    }
    if (!RowKey.isListTable(from.table())) {
      long newerBatchCount = committedBatch - batches.getLastBatchOfTable(from.table());
      rows.committedEntries.applyEntriesExceptNewest(Math.max(0, newerBatchCount));
    }
    PageScan scan = rows.buffers.startScan(start, end, maxRows, maxBytes);
    loop.submitScan(scan, guardedCallback, damageHandler);
  }

  @Override
  public boolean isBatchFull() {
    return batches.getExpectedBytes() >= host.settings.maxBatchBytes();
  }

  @Override
  public boolean isBatchMemoryFull() {
    return host.backPressure.isBatchMemoryFull(getUncommittedBytes());
  }

  @Override
  public double getWritePressure() {
    if (isStopped || membershipDriver.isHandingOverUrgently()) {
      return 1;
    }
    return Math.max(
        (double) getUncommittedBytes() / host.settings.maxUncommittedBytes(),
        host.backPressure.getPressure());
  }

  @Override
  public double getWriteDelayMs() {
    // After a migration, the replica belongs to another thread than its stopped service.
    return isStopped ? 0 : writeDelaySource.getAsDouble();
  }

  @Override
  public double getLogShareBytesPerS() {
    return (double) host.backPressure.getLogBytesPerS()
        / Math.max(1, host.successors.getShardCount());
  }

  @Override
  public boolean isOverloaded() {
    return getUncommittedBytes() >= host.settings.maxUncommittedBytes()
        || host.backPressure.shouldRefuseSends();
  }

  @Override
  public long getDrainBytesPerMs() {
    return DrainLimits.selectLowerLimit(peerDrainBytesPerMs, host.getShardDrainBytesPerMs());
  }

  @Override
  public boolean hasSpaceForBlockedOutputs() {
    return DiskMonitor.permitsBlockedOutputs(getDrainBytesPerMs());
  }

  @Override
  public DiskReserve getDiskReserve() {
    return Comparators.max(peerDiskReserve, host.disk.getReserve());
  }

  @Override
  public boolean tryRestartService() {
    if (!isSealing || isSplitting()) {
      return false;
    }
    lastBatch = getOpenBatch();
    return true;
  }

  @Override
  public boolean tryExtendRange(long endKey, long rangeVersion) {
    Merge requested = new Merge(endKey, rangeVersion);
    // The service keeps running while the retired replicas are deleted.
    merge = rangeChangeGate.prepareMerge(requested) && tryRestartService() ? requested : null;
    return merge != null;
  }

  /** Returns whether the service's last batch has committed. */
  boolean hasEnded() {
    return committedBatch >= lastBatch;
  }

  long getUnproposedBytes() {
    return sealedBytes;
  }

  long getTerm() {
    return term;
  }

  boolean canOmitRows(int table) {
    return service.canOmitRows(table);
  }

  long getOperationCount() {
    return service.getOperationCount();
  }

  boolean isRolledBack() {
    return service.isRolledBack();
  }

  boolean isRefusingCommits() {
    return service.isRefusingCommits();
  }

  boolean isRefusingForwarding() {
    return service.isRefusingForwarding();
  }

  long getWaitingSendCount() {
    return service.getWaitingSendCount();
  }

  /**
   * Returns the service, or null once it takes no more calls. The service is between calls now, so
   * this is where a batch that has grown large is sealed early.
   */
  @Nullable ShardService acquireService() {
    if (isBatchFull()) {
      sealBatch(null);
    }
    return isWritable ? service : null;
  }

  private void onIterationEnd() {
    if (shouldSeal()) {
      sealBatch(null);
    }
    isSealScheduled = false;
    if (!isStopped) {
      proposeBatches();
    }
  }

  void onTick() {
    trimMemory();
    updateDiskLimits();
  }

  void updateDiskLimits() {
    peerDrainBytesPerMs = loop.drainLimits.getLowestLimit(node.getMembership());
    peerDiskReserve = loop.drainLimits.getLeastReserve(node.getMembership());
  }

  /** Proposes sealed batches as far as back-pressure, a leadership transfer and a split allow. */
  void proposeBatches() {
    while (!sealedBatches.isEmpty()
        && sealedBatches.getFirst().precondition().isDone()
        && proposedBytes < host.settings.maxUncommittedBytes()
        && !node.isTransferringLeadership()
        && !isSplitAwaitingFollowers()
        && !host.backPressure.shouldPauseProposals()) {
      SealedBatch batch = sealedBatches.removeFirst();
      int sizeBytes = batch.payload().getLength();
      if (sizeBytes > MAX_ENTRY_BYTES) {
        stepDown(
            "an entry of %d bytes exceeds the limit of %d".formatted(sizeBytes, MAX_ENTRY_BYTES));
        return;
      }
      if (batch.precondition().isCompletedExceptionally()) {
        stepDown(batch.precondition().handle((result, failure) -> failure.toString()).join());
        return;
      }
      sealedBytes -= sizeBytes;
      proposedBytes += sizeBytes;
      proposedBatches.add(
          new ProposedBatch(
              node.proposeEntry(batch.payload()), sizeBytes, batch.actions(), batch.sealedMs()));
      host.metrics.proposedEntries.increment();
      host.metrics.proposedBytes.increment(sizeBytes);
    }
  }

  /** Runs the actions of the oldest proposed batch, whose entry has been applied. */
  void onEntryApplied(long index) {
    ProposedBatch batch = proposedBatches.removeFirst();
    if (batch.index() != index) {
      throw new IllegalStateException("applied entry " + index + ", expected " + batch.index());
    }
    proposedBytes -= batch.sizeBytes();
    reportBatchBytes();
    service.onBatchCommitted(++committedBatch);
    for (int actionIndex = 0; actionIndex < batch.actions().size(); actionIndex++) {
      batch.actions().get(actionIndex).run();
    }
    if (shouldSeal()) {
      scheduleSeal();
    }
  }

  void onReplicaStarted() {
    service.onReplicaStarted();
  }

  /** Releases the batch of the oldest held entry, unless a later leader proposed that entry. */
  void onEntryReleased() {
    if (releasedBatch < committedBatch) {
      batches.releaseBatches(++releasedBatch);
    }
  }

  boolean isSplitting() {
    return splitRequest != null;
  }

  /**
   * Asks the service to prepare as many children of {@code requestedSplit} as fit in one entry, and
   * proposes that split if the service agrees.
   */
  void startSplit(Split requestedSplit, CompletableFuture<SplitResult> result) {
    long maxChildCount = MAX_INHERITED_BYTES / Math.max(1, service.estimateBytesPerChild());
    Split split = requestedSplit.limitChildCount((int) Math.max(1, maxChildCount));
    long catchUpMs = (long) SPLIT_CATCH_UP_TICKS * host.settings.tickMs();
    splitRequest = new SplitRequest(split, loop.eventLoop.getMonotonicMs() + catchUpMs, result);
    isStartingSplit = true;
    service.prepareSplit(
        split.splitKeys(),
        isPrepared -> {
          if (isPrepared) {
            sealBatch(split);
            scheduleSeal();
          } else {
            failSplit();
          }
        });
    isStartingSplit = false;
  }

  /** Returns the action that reports the success of {@code appliedSplit}, if requested here. */
  Runnable takeSplitCallback(Split appliedSplit) {
    SplitRequest request = splitRequest;
    if (request == null || !request.split().equals(appliedSplit)) {
      return () -> {};
    }
    splitRequest = null;
    return () -> request.result().complete(SplitResult.APPLIED);
  }

  void stop() {
    isStopped = true;
    isWritable = false;
    reportBatchBytes();
    service.stop();
    loop.cancelReads(damageHandler);
    releaseBuffers();
    waits.close();
    if (isSplitting()) {
      waits.recordIncident(Incident.Kind.REFUSED_SPLIT, "the leadership ended");
    }
    failSplit();
  }

  @Override
  public void stepDown(String reason) {
    if (isStopped) {
      return;
    }
    LOG.error("The leader of shard {} steps down: {}", shard.shardId, reason);
    isWritable = false;
    sealedBatches.clear();
    sealedBytes = 0;
    reportBatchBytes();
    node.stepDown();
  }

  private long getUncommittedBytes() {
    return batches.getOpenBytes() + sealedBytes + proposedBytes;
  }

  private void reportBatchBytes() {
    batchAccount.setBytes(isStopped ? 0 : sealedBytes + proposedBytes);
  }

  private long getOldestSealMs() {
    if (!proposedBatches.isEmpty()) {
      return proposedBatches.getFirst().sealedMs();
    }
    return sealedBatches.isEmpty() ? WaitSampler.NOT_WAITING : sealedBatches.getFirst().sealedMs();
  }

  /** A follower cannot acknowledge or lead any child before it has applied the split. */
  private boolean isSplitAwaitingFollowers() {
    return splitRequest != null
        && !isWritable
        && sealedBatches.size() == 1
        && loop.eventLoop.getMonotonicMs() < splitRequest.catchUpDeadlineMs()
        && membershipDriver.hasFollowerCatchingUp();
  }

  private void failSplit() {
    SplitRequest request = splitRequest;
    splitRequest = null;
    if (request != null) {
      request.result().complete(isStartingSplit ? SplitResult.NOT_READY : SplitResult.ABORTED);
    }
  }

  private boolean shouldSeal() {
    long uncommittedCount = getOpenBatch() - 1 - committedBatch;
    return isCommitRequested
        && ((uncommittedCount < PIPELINE_DEPTH && !sealDelay.isDelayed(getOpenBatch()))
            || batches.getOpenBytes() >= EFFICIENT_BATCH_BYTES);
  }

  private void scheduleSeal() {
    if (!isSealScheduled) {
      isSealScheduled = true;
      loop.scheduleSeal(sealTask);
    }
  }

  /** The service may complete a split inside {@code beforeSeal}, which re-enters this method. */
  private void sealBatch(@Nullable Split split) {
    if (isWritable && !isSealing) {
      isSealing = true;
      service.beforeSeal();
      isSealing = false;
    }
    if (isWritable) {
      isWritable = split == null && getOpenBatch() < lastBatch;
      SharedBuffer payload =
          batches.sealBatch(split != null ? split : merge, getCutClock().sealBatch());
      sealedBatches.add(
          new SealedBatch(payload, openPrecondition, openActions, loop.eventLoop.getMonotonicMs()));
      openPrecondition = NO_PRECONDITION;
      sealedBytes += payload.getLength();
      reportBatchBytes();
      host.disk.recordAdmission(payload.getLength());
      openActions = new ArrayList<>();
      isCommitRequested = false;
    }
  }
}
