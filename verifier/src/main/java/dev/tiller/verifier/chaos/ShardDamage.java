package dev.tiller.verifier.chaos;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.ClusterStatus.Shard;
import dev.tiller.client.admin.QueuePage;
import dev.tiller.client.admin.QueueQuery;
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
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Kills all brokers and flips one bit on each, each in a different shard: in a WAL record, or in a
 * value of a RocksDB blob file. A table file is no target, because a block has rows of any shards.
 */
record ShardDamage(BrokerSelector selector, AdminClient admin) {
  private static final int BLOB_FILE_HEADER_BYTES = 30;
  private static final int BLOB_RECORD_HEADER_BYTES = 32;
  private static final int MUTATION_HEADER_BYTES = 3;
  private static final int KEY_PREFIX_BYTES = 1 + Long.BYTES;
  private static final int INSERT_MUTATION = 1;
  private static final int WAL_SECTOR_BYTES = 512;

  ActiveFault corruptShards() throws IOException {
    ClusterStatus status = admin.getClusterStatus(true).join();
    List<Shard> shards = new ArrayList<>(status.shards());
    shards.removeIf(shard -> shard.shardId() == RouteKeys.CONTROLLER_SHARD_ID);
    Collections.shuffle(shards, selector.random());
    Set<Integer> queueIds = listQueueIds();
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
            "%s shard %d %s".formatted(broker, shard.shardId(), flipBit(broker, shard, queueIds)));
      }
    }
    return ActiveFault.withoutUndo(String.join(", ", descriptions));
  }

  private Set<Integer> listQueueIds() {
    Set<Integer> queueIds = new HashSet<>();
    String pageAfter = "";
    while (pageAfter != null) {
      QueuePage page = admin.listQueues(new QueueQuery("", "", pageAfter, 10_000)).join();
      page.queues().forEach(queue -> queueIds.add(queue.id()));
      pageAfter = page.nextPageAfter();
    }
    return queueIds;
  }

  /** Damages the newest file that has a key of {@code shard}, and describes it. */
  private String flipBit(ChaosBroker broker, Shard shard, Set<Integer> queueIds)
      throws IOException {
    for (Path file : listFiles(broker, selector.random().nextBoolean())) {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      List<Integer> keyOffsets =
          isBlobFile(file) ? findBlobKeys(content) : findInsertedKeys(content, queueIds);
      keyOffsets.removeIf(
          offset ->
              readRouteKey(content, offset) < shard.startKey()
                  || readRouteKey(content, offset) >= shard.endKey());
      if (!keyOffsets.isEmpty()) {
        int offset = selector.drawElement(keyOffsets) + KEY_PREFIX_BYTES - 1;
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

  /**
   * Finds insertions by their type, the high byte of their key's size and a queue that has a low
   * number or is in {@code queueIds}.
   */
  static List<Integer> findInsertedKeys(ByteBuffer content, Set<Integer> queueIds) {
    List<Integer> keyOffsets = new ArrayList<>();
    int patternBytes = MUTATION_HEADER_BYTES + KEY_PREFIX_BYTES;
    for (int sector = 0; sector + WAL_SECTOR_BYTES <= content.limit(); sector += WAL_SECTOR_BYTES) {
      for (int offset = sector + Long.BYTES;
          offset + patternBytes <= sector + WAL_SECTOR_BYTES;
          offset++) {
        int keyOffset = offset + MUTATION_HEADER_BYTES;
        if (content.get(offset) == INSERT_MUTATION
            && content.get(offset + 1) == 0
            && isPlausibleQueueId(
                RouteKeys.getQueueId(readRouteKey(content, keyOffset)), queueIds)) {
          keyOffsets.add(keyOffset);
        }
      }
    }
    return keyOffsets;
  }

  private static boolean isPlausibleQueueId(int queueId, Set<Integer> queueIds) {
    return RouteKeys.toQueueNumber(queueId) <= Short.MAX_VALUE || queueIds.contains(queueId);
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
