package dev.tiller.verifier.chaos;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.ClusterStatus.Shard;
import dev.tiller.protocol.RouteKeys;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Kills all brokers and flips one bit on each, each in a different shard: in a WAL record, or in a
 * value of a RocksDB blob file. A table file is no target, because a block has rows of any shards.
 */
record ShardDamage(BrokerSelector selector, AdminClient admin) {
  private static final int BLOB_FILE_HEADER_BYTES = 30;
  private static final int BLOB_RECORD_HEADER_BYTES = 32;
  private static final int KEY_PREFIX_BYTES = 1 + Long.BYTES;

  ActiveFault corruptShards() throws IOException {
    ClusterStatus status = admin.getClusterStatus(true).join();
    List<Shard> shards = new ArrayList<>(status.shards());
    shards.removeIf(shard -> shard.shardId() == RouteKeys.CONTROLLER_SHARD_ID);
    Collections.shuffle(shards, selector.random());
    selector.brokers().parallelStream().forEach(ChaosBroker::kill);
    List<String> descriptions = new ArrayList<>();
    for (ChaosBroker broker : selector.brokers()) {
      broker.discardUnsyncedWrites(new Random(0), 0);
      Shard shard =
          shards.stream()
              .filter(candidate -> hasReplica(status, broker, candidate))
              .findFirst()
              .orElse(null);
      if (shard != null) {
        shards.remove(shard);
        broker.allowCorruptionExits();
        descriptions.add(
            "%s shard %d %s".formatted(broker, shard.shardId(), flipBit(broker, shard)));
      }
    }
    return ActiveFault.withoutUndo(String.join(", ", descriptions));
  }

  /** Damages the newest file that has data of {@code shard}, and describes it. */
  private String flipBit(ChaosBroker broker, Shard shard) throws IOException {
    for (Path file : listFiles(broker, selector.random().nextBoolean())) {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      List<Integer> offsets =
          isBlobFile(file)
              ? findBlobOffsets(content, shard)
              : WalSegments.findEntryOffsets(content, shard.shardId());
      if (!offsets.isEmpty()) {
        int offset = selector.drawElement(offsets);
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
          output.seek(offset);
          output.write(content.get(offset) ^ 1);
        }
        return "in " + file.getFileName();
      }
    }
    return "has no data";
  }

  private static List<Path> listFiles(ChaosBroker broker, boolean blobsFirst) throws IOException {
    try (Stream<Path> paths =
        Files.walk(broker.getLocalBroker().getDataDirectory().resolve("store"))) {
      return paths
          .filter(path -> isBlobFile(path) || path.getFileName().toString().startsWith("segment-"))
          .sorted(
              Comparator.comparing((Path path) -> isBlobFile(path) != blobsFirst)
                  .thenComparingLong(path -> -path.toFile().lastModified()))
          .toList();
    }
  }

  /** A blob record starts with the sizes of its key and value, and ends with those two. */
  private static List<Integer> findBlobKeys(ByteBuffer content) {
    ByteBuffer headers = content.duplicate().order(ByteOrder.LITTLE_ENDIAN);
    List<Integer> keyOffsets = new ArrayList<>();
    long offset = BLOB_FILE_HEADER_BYTES;
    while (offset + BLOB_RECORD_HEADER_BYTES + KEY_PREFIX_BYTES <= content.limit()) {
      keyOffsets.add((int) offset + BLOB_RECORD_HEADER_BYTES);
      offset +=
          BLOB_RECORD_HEADER_BYTES
              + Integer.toUnsignedLong(headers.getInt((int) offset))
              + Integer.toUnsignedLong(headers.getInt((int) offset + Long.BYTES));
    }
    return keyOffsets;
  }

  /** Returns the offset of the last byte of each route key of {@code shard} in a blob file. */
  private static List<Integer> findBlobOffsets(ByteBuffer content, Shard shard) {
    return findBlobKeys(content).stream()
        .filter(keyOffset -> readRouteKey(content, keyOffset) >= shard.startKey())
        .filter(keyOffset -> readRouteKey(content, keyOffset) < shard.endKey())
        .map(keyOffset -> keyOffset + KEY_PREFIX_BYTES - 1)
        .toList();
  }

  private static long readRouteKey(ByteBuffer content, int keyOffset) {
    return content.getLong(keyOffset + 1) ^ Long.MIN_VALUE;
  }

  private static boolean isBlobFile(Path path) {
    return path.toString().endsWith(".blob");
  }

  private static boolean hasReplica(ClusterStatus status, ChaosBroker broker, Shard shard) {
    return status.brokers().stream()
        .filter(member -> member.address().equals(broker.getLocalBroker().getAddress()))
        .anyMatch(member -> shard.replicaIds().contains(member.brokerId()));
  }
}
