package dev.tiller.controller.metadata;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataPage;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.controller.wire.TokenRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.protocol.wire.TopicSubscription;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.Quotas;
import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One copy of the cluster's metadata: the newest version of each record, and recent tombstones. It
 * is a compacted log, so any copy can bring an older one up to date without a history of changes.
 *
 * <p>Owned by one loop. Only the methods that say so, and those of {@link Catalog}, are
 * thread-safe.
 */
public final class ClusterMetadata implements Catalog {
  private static final int DEFAULT_CONTROLLER_REPLICA_COUNT = 5;

  /** The objects and index entries of one parsed record, without its text. */
  private static final int RECORD_OBJECT_BYTES = 560;

  private static final int GRANT_OBJECT_BYTES = 100;

  /** One tag, move task, subscription or header of a filter. */
  private static final int ELEMENT_OBJECT_BYTES = 160;

  /** A page takes no further record above this size. */
  private static final int MAX_PAGE_BYTES = 4 << 20;

  private final NavigableMap<Long, MetadataRecord> recordsByVersion = new TreeMap<>();
  private final Map<RowKey, MetadataRecord> recordsByKey = new HashMap<>();
  private final NavigableMap<Long, MetadataRecord> tombstones = new TreeMap<>();
  private final Map<Integer, BrokerRecord> brokers = new ConcurrentSkipListMap<>();
  private final Map<Integer, ShardRecord> shardsById = new HashMap<>();
  private final NavigableMap<Long, ShardRecord> shardsByStartKey = new TreeMap<>();

  private final QueueIndex queuesById = new QueueIndex();

  private final NavigableMap<String, QueueRecord> queuesByName = new ConcurrentSkipListMap<>();
  private final QueueIndex topicsById = new QueueIndex();
  private final NavigableMap<String, QueueRecord> topicsByName = new ConcurrentSkipListMap<>();
  private final Map<ByteString, TokenRecord> tokensByHash = new ConcurrentHashMap<>();
  private final NavigableMap<String, List<TokenRecord>> tokensByName = new TreeMap<>();
  private final NavigableSet<Integer> stateTtlQueueIds = new ConcurrentSkipListSet<>();
  private final NavigableSet<Integer> messageTtlQueueIds = new ConcurrentSkipListSet<>();
  private final AtomicLong deletionCount = new AtomicLong();
  private volatile ClusterRecord cluster = ClusterRecord.getDefaultInstance();
  private volatile Quotas quotas = Quotas.NONE;
  private volatile long version;
  private volatile long minFencingToken;
  private volatile long queueDeletionVersion;
  private volatile boolean hasTopics;
  private final AtomicLong heapBytes = new AtomicLong();

  /** Creates a copy from all records of another, in order of version. */
  public static ClusterMetadata fromRecords(List<MetadataRecord> records) {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.applyUpdate(new MetadataUpdate(records, true));
    return metadata;
  }

  /** Advances this copy to the update's version, and returns false if it is already there. */
  public boolean applyUpdate(MetadataUpdate update) {
    if (update.getVersion() <= version) {
      return false;
    }
    boolean queueDeleted = update.snapshot();
    ClusterRecord newCluster = cluster;
    long deletionVersion = queueDeletionVersion;
    for (MetadataRecord record : update.records()) {
      if (record.hasCluster() && record.getVersion() > version) {
        newCluster = record.getCluster();
      } else if (record.getDeleted() && record.hasQueue()) {
        deletionVersion = Math.max(deletionVersion, record.getVersion());
      }
    }
    // Published before a queue is removed. A snapshot has no tombstones up to the horizon.
    queueDeletionVersion =
        Math.max(deletionVersion, update.snapshot() ? newCluster.getTombstoneHorizon() : 0);
    if (update.snapshot()) {
      removeRecordsAbsentFrom(update.records());
    }
    // Published before the queues, so that it applies to the first grant of a new one.
    minFencingToken = newCluster.getMinFencingToken();
    for (MetadataRecord record : update.records()) {
      if (record.getVersion() > version) {
        addRecord(record);
        queueDeleted |= record.getDeleted() && record.hasQueue();
      }
    }
    version = update.getVersion();
    // Published after the queues: isDeleted takes an absent queue with an issued number as deleted.
    cluster = newCluster;
    List.copyOf(tombstones.headMap(newCluster.getTombstoneHorizon(), true).values())
        .forEach(this::removeRecord);
    if (queueDeleted) {
      deletionCount.incrementAndGet();
    }
    return true;
  }

  /** Returns up to {@code maxRecords} of the records above {@code afterVersion}. */
  public MetadataPage createPage(long afterVersion, int maxRecords) {
    MetadataPage.Builder page =
        MetadataPage.newBuilder()
            .setClusterId(cluster.getClusterId())
            .setVersion(version)
            .setTombstoneHorizon(cluster.getTombstoneHorizon());
    Iterator<MetadataRecord> records =
        recordsByVersion.tailMap(afterVersion, false).values().iterator();
    long pageBytes = 0;
    while (records.hasNext() && page.getRecordsCount() < maxRecords && pageBytes < MAX_PAGE_BYTES) {
      MetadataRecord record = records.next();
      page.addRecords(record);
      pageBytes += record.getSerializedSize();
    }
    return page.build();
  }

  /** Returns all records in order of version. */
  public List<MetadataRecord> listRecords() {
    return List.copyOf(recordsByVersion.values());
  }

  /** Returns the sum of {@link #estimateHeapBytes} over all records. */
  @Override
  public long getHeapBytes() {
    return heapBytes.get();
  }

  /**
   * Returns the heap that a record takes on the controller's leader, which has two parsed copies
   * and, while it saves its cache, two encoded ones. Tombstones have a limit of their own.
   */
  public static long estimateHeapBytes(MetadataRecord record) {
    int grantCount = record.getToken().getEntry().getGrantsCount();
    int elementCount = record.getQueue().getTagsCount() + record.getQueue().getMoveTasksCount();
    for (TopicSubscription subscription :
        record.getQueue().getQueue().getTopic().getSubscriptionsList()) {
      elementCount += 1 + subscription.getHeaderEqualsCount();
    }
    return record.getDeleted()
        ? 0
        : 2L
                * (RECORD_OBJECT_BYTES
                    + GRANT_OBJECT_BYTES * grantCount
                    + ELEMENT_OBJECT_BYTES * elementCount)
            + 4L * record.getSerializedSize();
  }

  /** Returns the highest version of any record, or 0 for an empty copy. */
  public long getVersion() {
    return version;
  }

  /** Returns the cluster's record, whose ID is empty in an empty copy. Thread-safe. */
  public ClusterRecord getCluster() {
    return cluster;
  }

  /** Returns the brokers in order of ID. */
  public Collection<BrokerRecord> getBrokers() {
    return Collections.unmodifiableCollection(brokers.values());
  }

  /** Returns a broker, or null if there is none. Thread-safe. */
  public @Nullable BrokerRecord findBroker(int brokerId) {
    return brokers.get(brokerId);
  }

  /** Returns the ID of the broker that advertises {@code address}, or 0. */
  public int findBrokerId(String address) {
    return brokers.values().stream()
        .filter(broker -> broker.getAddress().equals(address))
        .mapToInt(BrokerRecord::getBrokerId)
        .findFirst()
        .orElse(0);
  }

  /** Returns the shards in order of range, the controller's first. */
  public Collection<ShardRecord> getShards() {
    return Collections.unmodifiableCollection(shardsByStartKey.values());
  }

  /** Returns a shard, or null if there is none. */
  public @Nullable ShardRecord findShard(int shardId) {
    return shardsById.get(shardId);
  }

  /** Returns the last shard that starts at or below {@code routeKey}. */
  public ShardRecord getShardAt(long routeKey) {
    return requireNonNull(shardsByStartKey.floorEntry(routeKey)).getValue();
  }

  /** Returns whether a replica's {@code route} belongs to a shard that a merge has retired. */
  public boolean isRetired(ShardRoute route) {
    if (findShard(route.getShardId()) != null || shardsByStartKey.isEmpty()) {
      return false;
    }
    return route.getStartKey() == route.getEndKey()
        ? containsKeyOf(
            MetadataRecord.newBuilder().setShard(ShardRecord.newBuilder().setRoute(route)).build())
        : route.getRangeVersion() < getShardAt(route.getStartKey()).getRoute().getRangeVersion();
  }

  /** Returns the brokers that have a replica of {@code shard} or are about to get one. */
  public static Set<Integer> listMembers(ShardRecord shard) {
    Set<Integer> memberIds = new TreeSet<>(shard.getRoute().getReplicaIdsList());
    memberIds.addAll(shard.getLearnerIdsList());
    memberIds.addAll(shard.getTargetVoterIdsList());
    return memberIds;
  }

  /** Returns the number of voters that the controller should have on {@code usableBrokers}. */
  public static int chooseControllerReplicaCount(
      ClusterRecord cluster, List<BrokerRecord> usableBrokers) {
    if (cluster.getControllerReplicaCount() != 0) {
      // An earlier release may have stored a lower count.
      return Math.max(cluster.getControllerReplicaCount(), cluster.getReplicaCount());
    }
    if (usableBrokers.size() < DEFAULT_CONTROLLER_REPLICA_COUNT) {
      return cluster.getReplicaCount();
    }
    // Three voters in three zones survive the loss of any zone. Five need at most two in each.
    Collection<Long> zoneSizes =
        usableBrokers.stream()
            .collect(Collectors.groupingBy(BrokerRecord::getZone, Collectors.counting()))
            .values();
    long spreadCount = zoneSizes.stream().mapToLong(size -> Math.min(size, 2)).sum();
    return zoneSizes.size() >= 3 && spreadCount < DEFAULT_CONTROLLER_REPLICA_COUNT
        ? Math.max(3, cluster.getReplicaCount())
        : DEFAULT_CONTROLLER_REPLICA_COUNT;
  }

  /** Returns the number of shards that hold a part of a queue. */
  public int countShards(int queueId) {
    return 1
        + shardsByStartKey
            .subMap(RouteKeys.getQueueStart(queueId), false, RouteKeys.getQueueEnd(queueId), false)
            .size();
  }

  /** Returns the queues by name. */
  public NavigableMap<String, QueueRecord> getQueues() {
    return Collections.unmodifiableNavigableMap(queuesByName);
  }

  @Override
  public @Nullable QueueDescriptor findQueue(int queueId) {
    return queuesById.findQueue(queueId);
  }

  /** Returns the topics by catalog name. */
  public NavigableMap<String, QueueRecord> getTopics() {
    return Collections.unmodifiableNavigableMap(topicsByName);
  }

  /** Returns the queue or topic with a catalog name, or null. */
  public @Nullable QueueRecord findDestinationByName(String name) {
    return (Topics.isTopic(name) ? topicsByName : queuesByName).get(name);
  }

  @Override
  public @Nullable QueueDescriptor findTopic(int topicId) {
    return topicsById.findQueue(topicId);
  }

  @Override
  public boolean hasTopics() {
    return hasTopics;
  }

  @Override
  public @Nullable QueueDescriptor findQueueByName(String name) {
    return queuesById.findQueueByName(name);
  }

  @Override
  public Set<Integer> findQueuesWithStateTtl(int firstId, int lastId) {
    return Collections.unmodifiableSet(stateTtlQueueIds.subSet(firstId, true, lastId, true));
  }

  @Override
  public Set<Integer> findQueuesWithMessageTtl(int firstId, int lastId) {
    return Collections.unmodifiableSet(messageTtlQueueIds.subSet(firstId, true, lastId, true));
  }

  @Override
  public boolean isDeadLetterQueue(int queueId) {
    return queuesById.isDeadLetterQueue(queueId);
  }

  @Override
  public boolean isDeleted(int queueId) {
    int queueNumber = RouteKeys.toQueueNumber(queueId);
    return queueNumber <= cluster.getLastQueueNumber()
        && findDestination(queueId) == null
        && cluster.getSkippedQueueNumbersList().stream()
            .noneMatch(range -> queueNumber >= range.getStart() && queueNumber < range.getEnd());
  }

  @Override
  public boolean hasVersion(long version) {
    return this.version >= version;
  }

  @Override
  public int getFeatureLevel() {
    return FeatureLevel.decodeLevel(cluster.getFeatureLevel());
  }

  @Override
  public long getMinFencingToken() {
    return minFencingToken;
  }

  @Override
  public long getDeletionCount() {
    return deletionCount.get();
  }

  @Override
  public long getQueueDeletionVersion() {
    return queueDeletionVersion;
  }

  @Override
  public Quotas getQuotas() {
    return quotas;
  }

  /** Returns the number of queues and topics whose names start with {@code prefix}. */
  public int countNames(String prefix) {
    return queuesByName.subMap(prefix, prefix + Character.MAX_VALUE).size()
        + topicsByName.subMap(prefix, prefix + Character.MAX_VALUE).size();
  }

  /** Returns the one or two secrets of each token by its name, the older one first. */
  public NavigableMap<String, List<TokenRecord>> getTokens() {
    return Collections.unmodifiableNavigableMap(tokensByName);
  }

  /** Returns a token, or null if there is none. Thread-safe. */
  public @Nullable TokenRecord findToken(ByteString secretHash) {
    return tokensByHash.get(secretHash);
  }

  /** Returns the tombstones by version. */
  public NavigableMap<Long, MetadataRecord> getTombstones() {
    return Collections.unmodifiableNavigableMap(tombstones);
  }

  /** Returns the version of the last deletion of any record, or 0. */
  public long getLastDeletionVersion() {
    return tombstones.isEmpty() ? cluster.getTombstoneHorizon() : tombstones.lastKey();
  }

  /** Returns whether a record or a tombstone has the key of {@code record}. */
  public boolean containsKeyOf(MetadataRecord record) {
    return recordsByKey.containsKey(RecordKeys.getKey(record));
  }

  private void removeRecordsAbsentFrom(List<MetadataRecord> snapshot) {
    Set<RowKey> keys = snapshot.stream().map(RecordKeys::getKey).collect(Collectors.toSet());
    for (MetadataRecord record : listRecords()) {
      if (!keys.contains(RecordKeys.getKey(record))) {
        removeRecord(record);
      }
    }
  }

  private void addRecord(MetadataRecord record) {
    MetadataRecord previous = recordsByKey.put(RecordKeys.getKey(record), record);
    if (previous != null) {
      recordsByVersion.remove(previous.getVersion());
      heapBytes.addAndGet(-estimateHeapBytes(previous));
    }
    heapBytes.addAndGet(estimateHeapBytes(record));
    recordsByVersion.put(record.getVersion(), record);
    if (!record.getDeleted()) {
      addToIndexes(record);
      return;
    }
    tombstones.put(record.getVersion(), record);
    if (previous != null) {
      removeFromIndexes(previous);
    }
  }

  private void removeRecord(MetadataRecord record) {
    if (recordsByKey.remove(RecordKeys.getKey(record), record)) {
      heapBytes.addAndGet(-estimateHeapBytes(record));
    }
    recordsByVersion.remove(record.getVersion());
    removeFromIndexes(record);
  }

  private void addToIndexes(MetadataRecord record) {
    if (record.getQueue().getQueue().hasTopic()) {
      hasTopics = true;
      topicsById.putQueue(record.getQueue().getQueue());
      topicsByName.put(record.getQueue().getQueue().getName(), record.getQueue());
      return;
    }
    switch (record.getBodyCase()) {
      case BROKER -> brokers.put(record.getBroker().getBrokerId(), record.getBroker());
      case SHARD -> {
        ShardRecord shard = record.getShard();
        shardsById.put(shard.getRoute().getShardId(), shard);
        shardsByStartKey.put(shard.getRoute().getStartKey(), shard);
      }
      case QUEUE -> {
        QueueDescriptor queue = record.getQueue().getQueue();
        queuesById.putQueue(queue);
        if (queue.getSettings().getMessageTtlMs() > 0) {
          messageTtlQueueIds.add(queue.getQueueId());
        } else {
          messageTtlQueueIds.remove(queue.getQueueId());
        }
        if (queue.getSettings().getStateTtlMs() > 0) {
          stateTtlQueueIds.add(queue.getQueueId());
        } else {
          stateTtlQueueIds.remove(queue.getQueueId());
        }
        queuesByName.put(queue.getName(), record.getQueue());
      }
      case TOKEN -> {
        TokenRecord token = record.getToken();
        tokensByHash.put(token.getSecretHash(), token);
        List<TokenRecord> secrets =
            tokensByName.computeIfAbsent(token.getEntry().getName(), name -> new ArrayList<>(1));
        secrets.removeIf(secret -> secret.getSecretHash().equals(token.getSecretHash()));
        secrets.add(token);
        secrets.sort(Comparator.comparingLong(secret -> secret.getEntry().getSecretId()));
      }
      case QUOTA -> quotas = quotas.withQuota(record.getQuota().getPrefix(), record.getQuota());
      case CLUSTER, BODY_NOT_SET -> {}
    }
  }

  private void removeFromIndexes(MetadataRecord record) {
    if (record.getDeleted()) {
      tombstones.remove(record.getVersion());
      return;
    }
    if (record.getQueue().getQueue().hasTopic()) {
      topicsById.removeQueue(record.getQueue().getQueue().getQueueId());
      topicsByName.remove(record.getQueue().getQueue().getName());
      hasTopics = !topicsByName.isEmpty();
      return;
    }
    switch (record.getBodyCase()) {
      case BROKER -> brokers.remove(record.getBroker().getBrokerId());
      case QUEUE -> {
        QueueDescriptor queue = record.getQueue().getQueue();
        queuesById.removeQueue(queue.getQueueId());
        stateTtlQueueIds.remove(queue.getQueueId());
        messageTtlQueueIds.remove(queue.getQueueId());
        queuesByName.remove(queue.getName());
      }
      case TOKEN -> {
        tokensByHash.remove(record.getToken().getSecretHash());
        tokensByName.computeIfPresent(
            record.getToken().getEntry().getName(),
            (name, secrets) ->
                secrets.remove(record.getToken()) && secrets.isEmpty() ? null : secrets);
      }
      case QUOTA -> quotas = quotas.withQuota(record.getQuota().getPrefix(), null);
      case SHARD -> {
        ShardRoute route = record.getShard().getRoute();
        shardsById.remove(route.getShardId());
        // A later split may have started another shard at this key.
        shardsByStartKey.remove(route.getStartKey(), record.getShard());
      }
      case CLUSTER, BODY_NOT_SET ->
          throw new IllegalStateException(
              "a " + record.getBodyCase() + " record cannot be deleted");
    }
  }
}
