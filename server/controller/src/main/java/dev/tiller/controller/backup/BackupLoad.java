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
import dev.tiller.shard.replica.ReplicaStaging.RowWriter;
import dev.tiller.shard.replica.ReplicaStaging.StagedReplica;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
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
  private static final int STEP_BYTES = 4 << 20;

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
        environment.startLimitedWork(
            request.getStorage(), BackupEnvironment.CONCURRENT_TASK_COUNT, this::startLoad);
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

  private CompletableFuture<BackupCatalog> startLoad() {
    return environment
        .submitTask(() -> environment.locations().openLocation(request.getStorage()))
        .thenCompose(
            location ->
                environment
                    .submitTask(
                        () -> BackupReader.openBackup(location, request.getRestore().getBackupId()))
                    .thenCompose(this::copyShards)
                    .whenComplete((catalog, failure) -> location.close()));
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
        .sorted(Comparator.<ShardBackup>comparingLong(BackupReader::getSizeBytes).reversed())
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
      // A failure stops the other workers, and fails the result once they have finished too.
      workers[index] =
          copyPendingShards(backup)
              .whenComplete(
                  (unused, failure) -> {
                    if (failure != null) {
                      isStopped = true;
                    }
                  });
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

  /** Copies the next shard, and then continues with the others. */
  private CompletableFuture<Void> copyPendingShards(BackupReader backup) {
    ShardBackup shard = isStopped ? null : pendingShards.poll();
    if (shard == null) {
      return CompletableFuture.completedFuture(null);
    }
    return environment
        .submitTask(() -> new ShardCopy(backup, shard))
        .thenCompose(ShardCopy::start)
        .thenCompose(unused -> copyPendingShards(backup));
  }

  /** Runs in steps, so that the load can stop and a broker can shut down between them. */
  private final class ShardCopy {
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final ShardReader reader;
    private final RowRewriter rewriter;
    private final RowWriter writer;

    ShardCopy(BackupReader backup, ShardBackup shard) throws IOException {
      RowRewriter.Parameters parameters = RestoredMetadata.toParameters(request.getRestore());
      rewriter = environment.rewriters().createRewriter(toRange(shard), parameters);
      writer = requireNonNull(getReplicas().get(shard.getShardId())).createWriter();
      reader = backup.openShard(shard);
    }

    CompletableFuture<Void> start() {
      environment.executor().execute(this::runStep);
      return finished.whenComplete((unused, failure) -> closeFiles());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches the finished future.
    private void runStep() {
      try {
        if (isStopped) {
          finished.complete(null);
        } else if (copyRows()) {
          environment.executor().execute(this::runStep);
        } else {
          writer
              .finish()
              .whenCompleteAsync((unused, failure) -> finish(failure), environment.executor());
        }
      } catch (IOException | RuntimeException e) {
        finish(e);
      }
    }

    /** Returns whether rows remain. */
    private boolean copyRows() throws IOException {
      long startBytes = reader.getReadBytes();
      Row row;
      do {
        row = reader.readRow();
        for (Row rewritten : row == null ? rewriter.createMissingRows() : rewriteRow(row)) {
          writer.writeRow(rewritten);
        }
      } while (row != null && reader.getReadBytes() - startBytes < STEP_BYTES);
      remainingBytes.addAndGet(startBytes - reader.getReadBytes());
      return row != null;
    }

    private List<Row> rewriteRow(Row row) throws InvalidBackupException {
      if (row.key().table() > RowKey.MAX_TABLE) {
        throw new InvalidBackupException(
            "the backup has table " + row.key().table() + ", which needs a newer release");
      }
      Row rewritten = rewriter.rewriteRow(row);
      return rewritten == null ? List.of() : List.of(rewritten);
    }

    private void finish(@Nullable Throwable failure) {
      if (failure == null) {
        finished.complete(null);
      } else {
        finished.completeExceptionally(failure);
      }
    }

    private void closeFiles() {
      writer.close();
      try {
        reader.close();
      } catch (IOException e) {
        // The outcome of the copy is already known.
      }
    }
  }
}
