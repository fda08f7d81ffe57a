package dev.tiller.queue;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.protocol.wire.Topic;
import dev.tiller.protocol.wire.TopicSubscription;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.Quotas;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A catalog that a test edits. */
public final class TestCatalog implements Catalog {
  static final int LEASE_MS = 5000;

  private final Map<Integer, QueueDescriptor> queues = new HashMap<>();
  private final Set<Integer> deletedIds = new HashSet<>();
  private final Map<Integer, QueueDescriptor> topics = new HashMap<>();

  boolean outdated;
  Quotas quotas = Quotas.NONE;
  int featureLevel = FeatureLevel.MAX;

  void putQueue(int queueId, String name) {
    QueueSettings.Builder settings =
        QueueSettings.newBuilder()
            .setLeaseMs(LEASE_MS)
            .setRetryBackoffMs(100)
            .setMaxRetryBackoffMs(1000)
            .setMaxHoldMs(4 * LEASE_MS);
    queues.put(
        queueId,
        QueueDescriptor.newBuilder()
            .setQueueId(queueId)
            .setName(name)
            .setSettings(settings)
            .build());
  }

  void putTopic(int topicId, String name, List<TopicSubscription> subscriptions) {
    topics.put(
        topicId,
        QueueDescriptor.newBuilder()
            .setQueueId(topicId)
            .setName(Topics.toCatalogName(name))
            .setTopic(Topic.newBuilder().addAllSubscriptions(subscriptions))
            .build());
  }

  @Override
  public @Nullable QueueDescriptor findTopic(int topicId) {
    return topics.get(topicId);
  }

  @Override
  public boolean hasTopics() {
    return !topics.isEmpty();
  }

  @Override
  public Quotas getQuotas() {
    return quotas;
  }

  void editSettings(int queueId, Consumer<QueueSettings.Builder> editor) {
    QueueDescriptor.Builder queue = queues.get(queueId).toBuilder();
    editor.accept(queue.getSettingsBuilder());
    queues.put(queueId, queue.build());
  }

  void deleteQueue(int queueId) {
    queues.remove(queueId);
    topics.remove(queueId);
    deletedIds.add(queueId);
  }

  @Override
  public @Nullable QueueDescriptor findQueue(int queueId) {
    return queues.get(queueId);
  }

  @Override
  public @Nullable QueueDescriptor findQueueByName(String name) {
    return queues.values().stream()
        .filter(queue -> queue.getName().equals(name))
        .findAny()
        .orElse(null);
  }

  @Override
  public Set<Integer> findQueuesWithStateTtl(int firstId, int lastId) {
    return findQueues(firstId, lastId, settings -> settings.getStateTtlMs() > 0);
  }

  @Override
  public Set<Integer> findQueuesWithMessageTtl(int firstId, int lastId) {
    return findQueues(firstId, lastId, settings -> settings.getMessageTtlMs() > 0);
  }

  private Set<Integer> findQueues(int firstId, int lastId, Predicate<QueueSettings> filter) {
    return queues.keySet().stream()
        .filter(id -> id >= firstId && id <= lastId && filter.test(queues.get(id).getSettings()))
        .collect(Collectors.toSet());
  }

  @Override
  public boolean isDeleted(int queueId) {
    return deletedIds.contains(queueId);
  }

  @Override
  public boolean hasVersion(long version) {
    return !outdated;
  }

  @Override
  public int getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public long getMinFencingToken() {
    return 0;
  }

  @Override
  public long getDeletionCount() {
    return deletedIds.size();
  }

  @Override
  public long getQueueDeletionVersion() {
    return deletedIds.size();
  }
}
