package dev.tiller.controller.backup;

import dev.tiller.backup.BackupReader;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.wire.CutShard;
import dev.tiller.protocol.RouteKeys;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which broker uploads each shard of a cut. It learns the shards from the brokers' reports,
 * because the metadata may show splits that followed the cut. Not thread-safe.
 */
public final class UploadPlan {
  /**
   * Why some route keys have no upload.
   *
   * @param isPermanent every replica has failed, so waiting is useless
   */
  public record Problem(String description, boolean isPermanent) {}

  private static final int NO_BROKER = 0;
  private static final String SNAPSHOT_LOSS_CAUSES =
      "; a broker drops its snapshots when it restarts, and when less than half of its disk reserve is free";

  private static final class Shard {
    final CutShard description;
    final Set<Integer> holderIds = new TreeSet<>();
    final Set<Integer> failedBrokerIds = new TreeSet<>();
    int uploaderId = NO_BROKER;
    long writtenBytes;
    String lastError = "";
    @Nullable ShardBackup result;

    Shard(CutShard description) {
      this.description = description;
    }
  }

  private final int replicaCount;
  private final NavigableMap<Long, Shard> shardsByStartKey = new TreeMap<>();
  private final Map<Integer, List<Shard>> shardsByHolder = new HashMap<>();

  public UploadPlan(int replicaCount) {
    this.replicaCount = replicaCount;
  }

  /** Replaces what is known of a broker. No reports stand for one that does not answer. */
  public void applyReports(int brokerId, List<CutShard> reports) {
    List<Shard> previous = shardsByHolder.getOrDefault(brokerId, List.of());
    previous.forEach(shard -> shard.holderIds.remove(brokerId));
    shardsByHolder.put(
        brokerId, reports.stream().map(report -> applyReport(brokerId, report)).toList());
    for (Shard shard : previous) {
      if (shard.uploaderId == brokerId && !shard.holderIds.contains(brokerId)) {
        cancelUpload(shard);
      }
    }
  }

  /** Gives a broker's unfinished uploads to others. */
  public void failUploads(int brokerId, String error) {
    listUploads(brokerId).forEach(shard -> failUpload(shard, error));
  }

  /**
   * Gives each shard without an upload, largest first, to the holder that has the least to do.
   *
   * @param awaitsAllHolders skips the shards that some replicas have not yet reported
   */
  public void assignShards(boolean awaitsAllHolders) {
    Map<Integer, Long> bytesByBroker = new HashMap<>();
    for (Shard shard : shardsByStartKey.values()) {
      bytesByBroker.merge(shard.uploaderId, getWeight(shard), Long::sum);
    }
    shardsByStartKey.values().stream()
        .filter(shard -> shard.result == null && shard.uploaderId == NO_BROKER)
        .filter(shard -> !awaitsAllHolders || shard.holderIds.size() >= replicaCount)
        .sorted(Comparator.comparingLong(UploadPlan::getWeight).reversed())
        .forEachOrdered(
            shard -> {
              shard.uploaderId =
                  shard.holderIds.stream()
                      .filter(brokerId -> !shard.failedBrokerIds.contains(brokerId))
                      .min(Comparator.comparingLong(id -> bytesByBroker.getOrDefault(id, 0L)))
                      .orElse(NO_BROKER);
              bytesByBroker.merge(shard.uploaderId, getWeight(shard), Long::sum);
            });
  }

  /** Returns the shards that a broker is to upload, largest first. */
  public List<Integer> listShardIds(int brokerId) {
    return listUploads(brokerId).stream()
        .sorted(Comparator.comparingLong(UploadPlan::getWeight).reversed())
        .map(shard -> shard.description.getShardId())
        .toList();
  }

  /** Returns the first problem, or null if every route key has an upload. */
  public @Nullable Problem findProblem() {
    long nextKey = 0;
    for (Shard shard : shardsByStartKey.values()) {
      if (shard.description.getStartKey() != nextKey) {
        break;
      }
      if (shard.result == null && shard.uploaderId == NO_BROKER) {
        String reason =
            shard.lastError.isEmpty()
                ? "no broker has its snapshot" + SNAPSHOT_LOSS_CAUSES
                : shard.lastError;
        return new Problem(
            "cannot upload shard " + shard.description.getShardId() + ": " + reason,
            shard.failedBrokerIds.size() >= replicaCount);
      }
      nextKey = shard.description.getEndKey();
    }
    return nextKey == RouteKeys.END_KEY
        ? null
        : new Problem(
            "no broker has the snapshot of route key " + nextKey + SNAPSHOT_LOSS_CAUSES, false);
  }

  /** Returns the files of all shards, or null while some are missing. */
  public @Nullable List<ShardBackup> findResults() {
    List<ShardBackup> results =
        shardsByStartKey.values().stream()
            .map(shard -> shard.result)
            .filter(Objects::nonNull)
            .toList();
    return results.size() == shardsByStartKey.size() && findProblem() == null ? results : null;
  }

  public long getWrittenBytes() {
    return shardsByStartKey.values().stream().mapToLong(shard -> shard.writtenBytes).sum();
  }

  public long estimateTotalBytes() {
    return shardsByStartKey.values().stream()
        .mapToLong(
            shard ->
                shard.result != null
                    ? shard.writtenBytes
                    : Math.max(shard.writtenBytes, shard.description.getSizeBytes()))
        .sum();
  }

  private Shard applyReport(int brokerId, CutShard report) {
    Shard shard = shardsByStartKey.computeIfAbsent(report.getStartKey(), key -> new Shard(report));
    shard.holderIds.add(brokerId);
    if (shard.uploaderId != brokerId) {
      return shard;
    }
    if (report.hasResult()) {
      shard.result = report.getResult();
      shard.uploaderId = NO_BROKER;
      shard.writtenBytes = BackupReader.getSizeBytes(report.getResult());
    } else if (!report.hasError()) {
      shard.writtenBytes = report.getWrittenBytes();
    } else {
      failUpload(shard, report.getError());
    }
    return shard;
  }

  private List<Shard> listUploads(int brokerId) {
    return shardsByHolder.getOrDefault(brokerId, List.of()).stream()
        .filter(shard -> shard.uploaderId == brokerId)
        .toList();
  }

  private static void failUpload(Shard shard, String error) {
    shard.failedBrokerIds.add(shard.uploaderId);
    shard.lastError = "broker " + shard.uploaderId + ": " + error;
    cancelUpload(shard);
  }

  private static void cancelUpload(Shard shard) {
    shard.uploaderId = NO_BROKER;
    shard.writtenBytes = 0;
  }

  private static long getWeight(Shard shard) {
    return 1 + shard.description.getSizeBytes();
  }
}
