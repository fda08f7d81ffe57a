package dev.tiller.shard;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.QueueDescriptor;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A broker's copy of the queue catalog, which may lag behind the controller's. Thread-safe. */
public interface Catalog {
  /** The queue that receives outputs whose own queue was deleted. It always exists. */
  String SYSTEM_DEAD_LETTER_QUEUE = "_dead-letter";

  /** The ID of {@link #SYSTEM_DEAD_LETTER_QUEUE}. */
  int SYSTEM_DEAD_LETTER_QUEUE_ID = RouteKeys.toQueueId(1);

  /** Returns a queue, or null if it is deleted, not yet known here or a topic. */
  @Nullable QueueDescriptor findQueue(int queueId);

  /** Returns the topic with a queue ID, or null. */
  default @Nullable QueueDescriptor findTopic(int topicId) {
    return null;
  }

  /** Returns false only if no topic is known here. */
  default boolean hasTopics() {
    return false;
  }

  /** Returns a queue or a topic, or null. */
  default @Nullable QueueDescriptor findDestination(int queueId) {
    QueueDescriptor queue = findQueue(queueId);
    return queue != null ? queue : findTopic(queueId);
  }

  /** Returns the queue that has a name, or null if none is known here. */
  @Nullable QueueDescriptor findQueueByName(String name);

  /**
   * Learns of every queue that was created before this call. Then {@code callback} receives null,
   * or the reason why that failed, on any thread. The default suits a catalog that never lags.
   */
  default void refreshQueues(Consumer<@Nullable Failure> callback) {
    callback.accept(null);
  }

  /** Returns whether a queue is known to be deleted, which is permanent. */
  boolean isDeleted(int queueId);

  /** Returns whether {@code queue} has a dead-letter queue that is not known to be deleted. */
  default boolean hasDeadLetterQueue(QueueDescriptor queue) {
    int targetId = queue.getSettings().getDeadLetterQueueId();
    return targetId != 0 && !isDeleted(targetId);
  }

  /** Returns whether the settings of any queue name {@code queueId} as its dead-letter queue. */
  default boolean isDeadLetterQueue(int queueId) {
    return false;
  }

  /** Returns the IDs from {@code firstId} to {@code lastId} of the queues with a state TTL. */
  default Set<Integer> findQueuesWithStateTtl(int firstId, int lastId) {
    return Set.of();
  }

  /** Like {@link #findQueuesWithStateTtl}, for the queues with a message TTL. */
  default Set<Integer> findQueuesWithMessageTtl(int firstId, int lastId) {
    return Set.of();
  }

  /** Returns the same instance until a quota changes. */
  default Quotas getQuotas() {
    return Quotas.NONE;
  }

  /** Returns a number that changes whenever a queue is deleted. */
  long getDeletionCount();

  /** Returns a version that includes every deletion that {@link #isDeleted} has reported. */
  default long getQueueDeletionVersion() {
    return 0;
  }

  /** Returns whether this copy has the controller's changes up to {@code version}. */
  boolean hasVersion(long version);

  /**
   * Returns the cluster's {@link FeatureLevel}. A queue shard's leader never sees a lower one than
   * an earlier leader saw when it wrote a committed batch.
   */
  int getFeatureLevel();

  /** Returns whether the features of {@code level} may be used. */
  default boolean hasFeatureLevel(int level) {
    return getFeatureLevel() >= level;
  }

  /** Returns the refusal of {@link FeatureLevel#checkLevel}, or null if {@code level} is active. */
  default @Nullable Failure checkFeatureLevel(int level, String feature) {
    return FeatureLevel.checkLevel(getFeatureLevel(), level, feature);
  }

  /** Returns a fencing token above those of each deleted queue whose name may be in use again. */
  long getMinFencingToken();

  /** Returns an estimate of the heap that the cluster's metadata takes. */
  default long getHeapBytes() {
    return 0;
  }
}
