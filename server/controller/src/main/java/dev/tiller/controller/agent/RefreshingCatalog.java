package dev.tiller.controller.agent;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.Quotas;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cached catalog. A miss starts a refresh, so that the client's retry finds the queue. */
record RefreshingCatalog(Catalog cache, MetadataSynchronizer synchronizer) implements Catalog {
  @Override
  public @Nullable QueueDescriptor findQueue(int queueId) {
    QueueDescriptor queue = cache.findQueue(queueId);
    if (queue == null && cache.findTopic(queueId) == null && !cache.isDeleted(queueId)) {
      synchronizer.requestRefresh();
    }
    return queue;
  }

  @Override
  public @Nullable QueueDescriptor findTopic(int topicId) {
    return cache.findTopic(topicId);
  }

  @Override
  public boolean hasTopics() {
    return cache.hasTopics();
  }

  @Override
  public @Nullable QueueDescriptor findQueueByName(String name) {
    return cache.findQueueByName(name);
  }

  @Override
  public void refreshQueues(Consumer<@Nullable Failure> callback) {
    synchronizer.scheduleRefresh(callback::accept);
  }

  @Override
  public Set<Integer> findQueuesWithStateTtl(int firstId, int lastId) {
    return cache.findQueuesWithStateTtl(firstId, lastId);
  }

  @Override
  public Set<Integer> findQueuesWithMessageTtl(int firstId, int lastId) {
    return cache.findQueuesWithMessageTtl(firstId, lastId);
  }

  @Override
  public boolean isDeadLetterQueue(int queueId) {
    return cache.isDeadLetterQueue(queueId);
  }

  @Override
  public boolean isDeleted(int queueId) {
    return cache.isDeleted(queueId);
  }

  @Override
  public boolean hasVersion(long version) {
    boolean present = cache.hasVersion(version);
    if (!present) {
      synchronizer.requestRefresh();
    }
    return present;
  }

  @Override
  public int getFeatureLevel() {
    return cache.getFeatureLevel();
  }

  @Override
  public long getMinFencingToken() {
    return cache.getMinFencingToken();
  }

  @Override
  public Quotas getQuotas() {
    return cache.getQuotas();
  }

  @Override
  public long getDeletionCount() {
    return cache.getDeletionCount();
  }

  @Override
  public long getQueueDeletionVersion() {
    return cache.getQueueDeletionVersion();
  }

  @Override
  public long getHeapBytes() {
    return cache.getHeapBytes();
  }
}
