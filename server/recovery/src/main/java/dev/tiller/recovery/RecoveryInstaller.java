package dev.tiller.recovery;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.InvalidBackupException;
import dev.tiller.backup.ShardReader;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.agent.SavedMemberships;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.replication.recovery.ReplicaReplacement;
import dev.tiller.replication.store.HostStorage;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.storage.directory.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Applies the files of an {@link InPlaceRecovery} to stopped data directories. Each is independent
 * of the others, and an interrupted one is completed by repeating it. Methods block.
 */
public final class RecoveryInstaller {
  private final BackupReader files;
  private final BackupManifest manifest;
  private final ClusterMetadata metadata;

  /** Reads the recovery {@code recoveryId}, or throws {@link InvalidBackupException}. */
  public RecoveryInstaller(BackupLocation location, String recoveryId) throws IOException {
    files =
        BackupReader.findBackup(location, recoveryId)
            .filter(BackupReader::isInPlaceRecovery)
            .orElseThrow(
                () ->
                    new InvalidBackupException(
                        location + " has no complete recovery in place " + recoveryId));
    manifest = files.getManifest();
    if (manifest.getDataFormat() != FeatureLevel.MAX) {
      throw new InvalidBackupException("another release has written recovery " + recoveryId);
    }
    List<MetadataRecord> records = new ArrayList<>();
    try (ShardReader reader = files.openShard(manifest.getShards(0))) {
      for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
        records.add(MetadataRecord.parseFrom(row.value()));
      }
    }
    records.sort(Comparator.comparingLong(MetadataRecord::getVersion));
    metadata = ClusterMetadata.fromRecords(records);
  }

  /** Returns the distinct data directories that are in {@code paths} or directly inside one. */
  public static List<Path> findDataDirectories(List<Path> paths) throws IOException {
    // Each path must have one, or the broker of an unmounted volume would stay in the old cluster.
    for (Path path : paths) {
      for (Path directory : StoppedDirectory.findDataDirectories(List.of(path))) {
        checkOwner(directory);
      }
    }
    return StoppedDirectory.findDataDirectories(paths);
  }

  /** The broker may be unable to read the files that another user adds to its store. */
  private static void checkOwner(Path directory) throws IOException {
    UserPrincipal owner = Files.getOwner(DataDirectory.resolveStore(directory));
    String refusal =
        "%s belongs to user %s; run the command as that user".formatted(directory, owner);
    checkArgument(Files.isWritable(directory), "%s, on a writable mount", refusal);
    // A network file system can give new files another owner than this process's user.
    Path probe = Files.createTempFile(directory, "owner", ".tmp");
    try {
      checkArgument(isBrokerUser(Files.getOwner(probe), owner), "%s", refusal);
    } finally {
      Files.delete(probe);
    }
  }

  /** A broker that is not root uses a store of root through its group, as with a pod's fsGroup. */
  static boolean isBrokerUser(UserPrincipal writer, UserPrincipal storeOwner) {
    return writer.equals(storeOwner) || storeOwner.getName().equals("root");
  }

  public String getClusterId() {
    return metadata.getCluster().getClusterId();
  }

  /**
   * Returns the old identity of the broker in {@code path}, or nothing if it has the recovery. It
   * verifies that broker's files of the recovery, and changes nothing.
   *
   * @throws IllegalArgumentException if the recovery does not apply to the directory
   */
  public Optional<SavedMembership> checkDirectory(Path path) throws IOException {
    try (StoppedDirectory directory = new StoppedDirectory(path, MountTable.readTable())) {
      SavedMembership saved = directory.readMembership();
      String clusterId =
          ClusterMetadata.fromRecords(saved.getRecordsList()).getCluster().getClusterId();
      if (clusterId.equals(getClusterId())) {
        return Optional.empty();
      }
      checkArgument(
          clusterId.equals(manifest.getClusterId()),
          "%s does not belong to cluster %s, which recovery %s is for",
          path,
          manifest.getClusterId(),
          manifest.getBackupId());
      Long walEnd = manifest.getWalEndPositionsMap().get(saved.getBrokerId());
      checkArgument(
          walEnd != null, "the recovery removes the broker of %s; empty that directory", path);
      if (!saved.getUnfinishedRecoveryId().equals(manifest.getBackupId())) {
        SavedMemberships.checkRecoveryFinished(saved, path.toString());
      }
      checkArgument(
          directory.findWalEnd().equals(OptionalLong.of(requireNonNull(walEnd))),
          "%s has changed since the recovery read it, as when its broker runs."
              + " Run \"tiller cluster recover\" again or, if other brokers have this recovery already, empty that directory",
          path);
      for (ShardBackup shard : listRebuiltShards(saved.getBrokerId())) {
        files.verifyShard(shard, readBytes -> {});
      }
      return Optional.of(saved);
    }
  }

  /**
   * Makes the broker that {@link #checkDirectory} returned a member of the new cluster.
   *
   * @param freeBytes those of the broker's volume
   * @throws IllegalArgumentException before it deletes anything, if the new replicas cannot fit
   */
  public void applyRecovery(SavedMembership saved, HostStorage storage, long freeBytes)
      throws IOException {
    Set<Integer> keptShardIds =
        manifest.getShardsList().stream()
            .filter(shard -> shard.getFilesCount() == 0)
            .map(ShardBackup::getShardId)
            .collect(Collectors.toSet());
    SavedMembership unfinished =
        saved.toBuilder().setUnfinishedRecoveryId(manifest.getBackupId()).build();
    SavedMembership finished =
        SavedMembership.newBuilder()
            .setBrokerId(saved.getBrokerId())
            .setAddress(saved.getAddress())
            .addAllRecords(metadata.listRecords())
            .build();
    try (ReplicaReplacement replacement = new ReplicaReplacement(storage)) {
      if (saved.getUnfinishedRecoveryId().isEmpty()) {
        checkCapacity(saved, freeBytes + replacement.estimateFreedBytes(keptShardIds));
      }
      replacement.deleteReplicas(
          keptShardIds, RecordKeys.MEMBERSHIP_RECORD_NAME, unfinished.toByteString());
      for (ShardBackup shard : listRebuiltShards(saved.getBrokerId())) {
        try (ShardReader reader = files.openShard(shard)) {
          replacement.addReplica(
              shard.getShardId(),
              new KeyRange(shard.getStartKey(), shard.getEndKey()),
              getVoterIds(shard),
              reader::readRow);
        }
      }
      replacement.finish(RecordKeys.MEMBERSHIP_RECORD_NAME, finished.toByteString());
    }
  }

  private void checkCapacity(SavedMembership saved, long capacityBytes) {
    long sizeBytes =
        listRebuiltShards(saved.getBrokerId()).stream()
            .filter(shard -> shard.getShardId() != RouteKeys.CONTROLLER_SHARD_ID)
            .mapToLong(BackupReader::getSizeBytes)
            .sum();
    checkArgument(
        sizeBytes <= capacityBytes,
        "the rebuilt shards of broker %s need %s bytes, but its volume would have room for %s."
            + " Nothing was deleted there. Enlarge it and repeat the command or, only if no broker has this recovery yet, recover on empty brokers",
        saved.getAddress(),
        sizeBytes,
        capacityBytes);
  }

  private List<ShardBackup> listRebuiltShards(int brokerId) {
    return manifest.getShardsList().stream()
        .filter(shard -> shard.getFilesCount() > 0 && getVoterIds(shard).contains(brokerId))
        .toList();
  }

  private List<Integer> getVoterIds(ShardBackup shard) {
    return metadata.getShardAt(shard.getStartKey()).getRoute().getReplicaIdsList();
  }
}
