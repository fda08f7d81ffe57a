package dev.tiller.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.protocol.RouteKeys;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Stores and validates manifests. The file is {@code "TBAK" version:int32 BackupManifest
 * checksum:int32}, with the CRC32C of four zero bytes and all earlier ones.
 */
final class Manifests {
  private static final int MAGIC = 0x5442414b;
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_FILE_BYTES = 64 << 20;

  /** No path can leave the location. */
  private static final Pattern FILE_PATH = Pattern.compile("[\\w-]+/[\\w-]+\\.rows");

  private Manifests() {}

  static void writeManifest(BackupLocation location, BackupManifest manifest) throws IOException {
    checkShards(manifest);
    ByteBuffer bytes =
        ByteBuffer.allocate(HEADER_BYTES + manifest.getSerializedSize() + Integer.BYTES);
    bytes.putInt(MAGIC).putInt(VERSION).put(manifest.toByteArray());
    bytes.putInt(RowBlocks.computeChecksum(0, bytes.array(), 0, bytes.position()));
    try (FileUpload upload = location.createFile(getPath(manifest.getBackupId()))) {
      upload.write(bytes.array(), bytes.position());
      upload.commit();
    }
  }

  /** Returns nothing if the backup has no manifest. */
  static Optional<BackupManifest> readManifest(BackupLocation location, String backupId)
      throws IOException {
    byte[] bytes;
    try (InputStream input = location.openFile(getPath(backupId))) {
      bytes = input.readNBytes(MAX_FILE_BYTES);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
    BackupManifest manifest = parseManifest(bytes, location + "/" + getPath(backupId));
    if (!manifest.getBackupId().equals(backupId)) {
      throw new InvalidBackupException(
          "the directory " + backupId + " must have its original name " + manifest.getBackupId());
    }
    checkShards(manifest);
    return Optional.of(manifest);
  }

  private static BackupManifest parseManifest(byte[] bytes, String fileName)
      throws InvalidBackupException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int checksumOffset = bytes.length - Integer.BYTES;
    if (checksumOffset < HEADER_BYTES
        || buffer.getInt() != MAGIC
        || buffer.getInt(checksumOffset)
            != RowBlocks.computeChecksum(0, bytes, 0, checksumOffset)) {
      throw new InvalidBackupException(fileName + " is damaged: it fails its checksum");
    }
    int version = buffer.getInt();
    if (version != VERSION) {
      throw new InvalidBackupException(
          fileName + " has version " + version + ", which needs a newer release");
    }
    try {
      return BackupManifest.parseFrom(buffer.limit(checksumOffset));
    } catch (InvalidProtocolBufferException e) {
      throw new InvalidBackupException(fileName + " is damaged: " + e.getMessage());
    }
  }

  /** Checks that the shards are distinct and cover each route key once. */
  private static void checkShards(BackupManifest manifest) throws InvalidBackupException {
    String prefix = "backup " + manifest.getBackupId() + " is invalid: ";
    Set<Integer> shardIds = new HashSet<>();
    long nextKey = RouteKeys.CONTROLLER_KEY;
    for (ShardBackup shard : manifest.getShardsList()) {
      boolean isController = shard.getShardId() == RouteKeys.CONTROLLER_SHARD_ID;
      if (shard.getStartKey() != nextKey
          || shard.getEndKey() <= nextKey
          || isController != (nextKey == RouteKeys.CONTROLLER_KEY)
          || isController != (shard.getEndKey() == 0)) {
        throw new InvalidBackupException(
            prefix + "shard " + shard.getShardId() + " does not continue at route key " + nextKey);
      }
      if (!shardIds.add(shard.getShardId())) {
        throw new InvalidBackupException(prefix + "it has shard " + shard.getShardId() + " twice");
      }
      boolean isKept =
          !isController && shard.getFilesCount() == 0 && manifest.getWalEndPositionsCount() > 0;
      if (!isKept
          && (shard.getFilesCount() != 1
              || !FILE_PATH.matcher(shard.getFiles(0).getPath()).matches())) {
        throw new InvalidBackupException(
            prefix + "shard " + shard.getShardId() + " does not have exactly one row file");
      }
      nextKey = shard.getEndKey();
    }
    if (nextKey != RouteKeys.END_KEY) {
      throw new InvalidBackupException(prefix + "no shard starts at route key " + nextKey);
    }
  }

  private static String getPath(String backupId) {
    return backupId + "/manifest";
  }
}
