package dev.tiller.controller.backup;

import static java.util.Objects.requireNonNull;

import dev.tiller.backup.BackupReader;
import dev.tiller.backup.InvalidBackupException;
import dev.tiller.backup.ShardReader;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.wire.LoadBackup;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowRewriter;
import dev.tiller.shard.replica.ReplicaStaging.StagedReplica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Verifies, rewrites and stages one broker's shards of a backup, several at a time. Thread-safe.
 */
public final class BackupLoad {
  private static final int BATCH_BYTES = 1 << 20;

  private final BackupEnvironment environment;
  private final LoadBackup request;
  private final Map<Integer, StagedReplica> replicas = new TreeMap<>();
  private final Queue<ShardBackup> pendingShards = new ConcurrentLinkedQueue<>();
  private final AtomicLong remainingBytes = new AtomicLong(Long.MAX_VALUE);
  private final CompletableFuture<BackupCatalog> result;
  private volatile boolean isStopped;

  /** Starts the load. */
  public BackupLoad(BackupEnvironment environment, LoadBackup request) {
    this.environment = environment;
    this.request = request;
    result =
        environment
            .submitTask(() -> environment.locations().openLocation(request.getStorage()))
            .thenCompose(
                location ->
                    environment
                        .submitTask(
                            () ->
                                BackupReader.openBackup(
                                    location, request.getRestore().getBackupId()))
                        .thenCompose(this::copyShards)
                        .whenComplete((catalog, failure) -> location.close()));
  }

  /** Completes once all rows are verified and staged. */
  public CompletableFuture<BackupCatalog> getResult() {
    return result;
  }

  /** Returns the bytes that are still to be read, or a very large value until that is known. */
  public long getRemainingBytes() {
    return remainingBytes.get();
  }

  /** Returns the staged shards by ID. It omits those of which the broker already had rows. */
  public synchronized Map<Integer, StagedReplica> getReplicas() {
    return Collections.unmodifiableMap(replicas);
  }

  /** Stops the load, and deletes the rows that have not become replicas. */
  public synchronized void discardRows() {
    isStopped = true;
    replicas.values().forEach(StagedReplica::discardRows);
  }

  private CompletableFuture<BackupCatalog> copyShards(BackupReader backup) {
    return environment
        .submitTask(() -> stageShards(backup))
        .thenCompose(catalog -> startWorkers(backup).thenApply(unused -> catalog));
  }

  private BackupCatalog stageShards(BackupReader backup) throws IOException {
    BackupCatalog catalog = BackupCatalog.readCatalog(backup);
    Set<Integer> shardIds = Set.copyOf(request.getShardIdsList());
    backup.getManifest().getShardsList().stream()
        .filter(shard -> shard.getShardId() != RouteKeys.CONTROLLER_SHARD_ID)
        .filter(shard -> shardIds.contains(shard.getShardId()))
        .forEach(this::stageShard);
    long sizeBytes = pendingShards.stream().mapToLong(BackupReader::getSizeBytes).sum();
    long capacityBytes = environment.staging().getCapacityBytes();
    if (sizeBytes > capacityBytes) {
      throw new IllegalArgumentException(
          "its shards need %d bytes, but its disk has room for %d; add brokers or disk space"
              .formatted(sizeBytes, capacityBytes));
    }
    remainingBytes.set(sizeBytes);
    return catalog;
  }

  private CompletableFuture<Void> startWorkers(BackupReader backup) {
    CompletableFuture<?>[] workers =
        new CompletableFuture<?>[BackupEnvironment.CONCURRENT_TASK_COUNT];
    for (int index = 0; index < workers.length; index++) {
      Worker worker = new Worker(backup);
      workers[index] = worker.finished;
      environment.executor().execute(worker::copyBatch);
    }
    return CompletableFuture.allOf(workers);
  }

  private synchronized void stageShard(ShardBackup shard) {
    if (isStopped) {
      throw new CancellationException();
    }
    StagedReplica replica = environment.staging().stageReplica(shard.getShardId(), toRange(shard));
    if (replica != null) {
      replicas.put(shard.getShardId(), replica);
      pendingShards.add(shard);
    }
  }

  private static KeyRange toRange(ShardBackup shard) {
    return new KeyRange(shard.getStartKey(), shard.getEndKey());
  }

  private record OpenShard(ShardReader reader, RowRewriter rewriter, StagedReplica replica) {}

  /** Copies one shard after another. It reads a batch while the previous one is being written. */
  private final class Worker {
    final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final BackupReader backup;
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private @Nullable OpenShard current;

    Worker(BackupReader backup) {
      this.backup = backup;
    }

    void copyBatch() {
      try {
        OpenShard shard = current != null ? current : openNextShard();
        if (shard == null || isStopped) {
          runAfterWrite(lastWrite, () -> finish(null));
        } else {
          CompletableFuture<Void> previousWrite = lastWrite;
          lastWrite = shard.replica().writeRows(readBatch(shard));
          runAfterWrite(previousWrite, this::copyBatch);
        }
      } catch (IOException | RuntimeException e) {
        finish(e);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the finished future.
    private void runAfterWrite(CompletableFuture<Void> write, Runnable action) {
      write.whenComplete(
          (unused, failure) ->
              environment.executor().execute(failure == null ? action : () -> finish(failure)));
    }

    private @Nullable OpenShard openNextShard() throws IOException {
      ShardBackup shard = pendingShards.poll();
      if (shard != null) {
        RowRewriter.Parameters parameters = RestoredMetadata.toParameters(request.getRestore());
        current =
            new OpenShard(
                backup.openShard(shard),
                environment.rewriters().createRewriter(toRange(shard), parameters),
                requireNonNull(getReplicas().get(shard.getShardId())));
      }
      return current;
    }

    private List<Row> readBatch(OpenShard shard) throws IOException {
      List<Row> rows = new ArrayList<>();
      ShardReader reader = shard.reader();
      long startBytes = reader.getReadBytes();
      while (reader.getReadBytes() - startBytes < BATCH_BYTES) {
        Row row = reader.readRow();
        if (row == null) {
          rows.addAll(shard.rewriter().createMissingRows());
          current = null;
          reader.close();
          break;
        }
        if (row.key().table() > RowKey.MAX_TABLE) {
          throw new InvalidBackupException(
              "the backup has table " + row.key().table() + ", which needs a newer release");
        }
        Row rewritten = shard.rewriter().rewriteRow(row);
        if (rewritten != null) {
          rows.add(rewritten);
        }
      }
      remainingBytes.addAndGet(startBytes - reader.getReadBytes());
      return rows;
    }

    /** A failure stops the other workers, and fails the result once they have finished too. */
    private void finish(@Nullable Throwable failure) {
      try {
        if (current != null) {
          current.reader().close();
        }
      } catch (IOException e) {
        // The shard is incomplete, so the load has already failed or was discarded.
      }
      if (failure == null) {
        finished.complete(null);
      } else {
        isStopped = true;
        finished.completeExceptionally(failure);
      }
    }
  }
}
