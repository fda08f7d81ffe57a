package dev.tiller.simulator.workload;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Starts a backup during the drain of a merge, while a transfer is in flight. Some shards get the
 * request to cut only after that drain has ended and a change of the catalog has reached them.
 */
public final class BackupDuringDrain {
  private static final String MERGED_QUEUE = "drain-merged";
  private static final String DELETED_QUEUE = "drain-deleted";
  private static final int POLL_MS = 5;
  private static final int SPLIT_REPORT_MS = 2000;
  private static final int DRAIN_TIMEOUT_MS = 10_000;

  // Times since the start of the drain.
  private static final int TRANSFER_TIMEOUT_MS = 400;
  private static final int TRANSFER_ARRIVAL_MS = 600;
  private static final int DRAIN_ARRIVAL_MS = 800;
  private static final int CATALOG_CHANGE_MS = 1500;
  private static final int LATE_CUT_ARRIVAL_MS = 2500;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final AdminClient admin;
  private final Map<Long, Boolean> isCutLateByKey = new HashMap<>();
  private LongPredicate isCutLate = key -> false;
  private long drainStartMs;
  private boolean hasTransfer;

  public BackupDuringDrain(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    admin = cluster.getAdmin();
  }

  /** Returns whether {@code body} asks a shard for its cut, and for nothing else. */
  static boolean isCutRequest(RequestBody body) {
    LogCatalogVersion request = ProtobufRequest.unwrapRequest(body).getLogCatalogVersion();
    return request.getCutNumber() != 0 && request.getVersion() == 0;
  }

  /** Runs until a drain starts, or returns false if the cluster merges no shard. */
  public boolean startDrain() {
    cluster.awaitSuccess(() -> admin.putQueue(DELETED_QUEUE, QueueOptions.DEFAULT));
    int queueId =
        cluster.awaitSuccess(() -> admin.putQueue(MERGED_QUEUE, QueueOptions.DEFAULT)).id();
    splitAt(RouteKeys.getQueueStart(queueId));
    splitAt(RouteKeys.getQueueEnd(queueId));
    cluster.awaitSuccess(() -> admin.deleteQueue(MERGED_QUEUE, queueId));
    cluster.getNetwork().setRequestDelayFunction(this::getRequestDelayMs);
    runUntil(() -> drainStartMs != 0, scheduler.getNowMs() + DRAIN_TIMEOUT_MS);
    return drainStartMs != 0;
  }

  /**
   * Starts the backup once the caller's commit has an output in flight, and changes the catalog.
   *
   * @param isCutLate is asked once for each shard's start key
   */
  public <T> CompletableFuture<T> runBackup(
      Supplier<CompletableFuture<T>> backupRequest, LongPredicate isCutLate) {
    this.isCutLate = isCutLate;
    scheduler.addCount("fault.backup-during-drain", 1);
    runUntil(() -> hasTransfer, drainStartMs + TRANSFER_TIMEOUT_MS);
    CompletableFuture<T> backup = cluster.repeatUntilSuccess(backupRequest);
    scheduler.runForMs(getRemainingMs(CATALOG_CHANGE_MS));
    int queueId = cluster.awaitSuccess(() -> admin.getQueue(DELETED_QUEUE)).id();
    cluster.awaitSuccess(() -> admin.deleteQueue(DELETED_QUEUE, queueId));
    return backup;
  }

  private int getRequestDelayMs(RequestBody body) {
    LogCatalogVersion request = ProtobufRequest.unwrapRequest(body).getLogCatalogVersion();
    if (request.getNewGeneration() != 0) {
      drainStartMs = drainStartMs == 0 ? scheduler.getNowMs() : drainStartMs;
      return getRemainingMs(DRAIN_ARRIVAL_MS);
    } else if (drainStartMs == 0) {
      return 0;
    } else if (body instanceof TransferView transfer && !transfer.header().hasSends()) {
      hasTransfer = true;
      return getRemainingMs(TRANSFER_ARRIVAL_MS);
    } else if (isCutRequest(body)
        && isCutLateByKey.computeIfAbsent(request.getRouteKey(), isCutLate::test)) {
      return getRemainingMs(LATE_CUT_ARRIVAL_MS);
    }
    return 0;
  }

  private int getRemainingMs(int timeSinceDrainStartMs) {
    return (int) Math.max(0, drainStartMs + timeSinceDrainStartMs - scheduler.getNowMs());
  }

  /** A refused split is no failure: without it, no drain may start. */
  private void splitAt(long key) {
    for (ClusterStatus.Shard shard :
        cluster.awaitSuccess(() -> admin.getClusterStatus(true)).shards()) {
      if (shard.startKey() < key && key < shard.endKey()) {
        cluster.awaitResult(admin.splitShard(shard.shardId(), key).handle((result, failure) -> 0));
      }
    }
    scheduler.runForMs(SPLIT_REPORT_MS);
  }

  private void runUntil(BooleanSupplier condition, long deadlineMs) {
    while (!condition.getAsBoolean() && scheduler.getNowMs() < deadlineMs) {
      scheduler.runForMs(POLL_MS);
    }
  }
}
