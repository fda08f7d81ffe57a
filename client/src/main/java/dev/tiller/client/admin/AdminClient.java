package dev.tiller.client.admin;

import dev.tiller.client.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Operations on the queue catalog, the cluster and its tokens. It is thread-safe and never blocks.
 * Each operation retries until {@link dev.tiller.client.ClientBuilder#requestTimeout}.
 */
public interface AdminClient {
  /**
   * Returns the operations on the content of queues: counts, peek, stuck keys, purge and redrive.
   */
  MessageAdmin getMessageAdmin();

  /** Returns the operations on producer names. */
  ProducerAdmin getProducerAdmin();

  /** Returns the operations on quotas. */
  QuotaAdmin getQuotaAdmin();

  /** Returns the operations on topics and their subscriptions. */
  TopicAdmin getTopicAdmin();

  /** Creates a queue. It fails with {@code CONFLICT} if the queue exists with other settings. */
  CompletableFuture<QueueInfo> createQueue(String name, QueueOptions options);

  /** Changes the settings of an existing queue that {@code options} sets. */
  CompletableFuture<QueueInfo> updateQueue(String name, QueueOptions options);

  /** Creates a queue, or updates it if it exists. */
  CompletableFuture<QueueInfo> putQueue(String name, QueueOptions options);

  /** Returns a queue's settings. */
  CompletableFuture<QueueInfo> getQueue(String name);

  /** Deletes a queue with all its messages and state. */
  CompletableFuture<Void> deleteQueue(String name);

  /**
   * Deletes the queue whose {@link QueueInfo#id} is {@code queueId}, and never a later one of the
   * same name. It succeeds if that queue is already deleted.
   */
  CompletableFuture<Void> deleteQueue(String name, int queueId);

  /** Lists the queues on which the token has a right, in order of name. */
  CompletableFuture<QueuePage> listQueues(QueueQuery query);

  /**
   * Forms a cluster from running brokers with empty data directories. Repeating the call with the
   * same arguments succeeds.
   *
   * @param brokerAddresses advertised addresses; the brokers get the IDs 1, 2, ... in this order
   * @return the cluster's ID
   */
  CompletableFuture<String> initCluster(List<String> brokerAddresses, ClusterOptions options);

  /**
   * Forms a cluster with a new ID from a backup. No broker serves before all have loaded and
   * verified their shards. Repeating the call continues an interrupted restore.
   *
   * @param onProgress called every few seconds; it must not block
   */
  CompletableFuture<BackupProgress> restoreCluster(
      List<String> brokerAddresses, RestoreOptions options, Consumer<BackupProgress> onProgress);

  /**
   * Writes a consistent backup while the cluster serves, and cancels any backup that is running.
   *
   * @param maxBytesPerSecond what each broker may upload, at least 1 MiB; 0 selects 64 MiB
   * @param onProgress called every second; it must not block
   */
  CompletableFuture<BackupProgress> createBackup(
      BackupLocation location, long maxBytesPerSecond, Consumer<BackupProgress> onProgress);

  /** Returns the controller's view of the brokers and shards. */
  CompletableFuture<ClusterStatus> getClusterStatus(boolean includeHealthyShards);

  /**
   * Finalizes a rolling upgrade to this client's release, which enables its features and cannot be
   * undone. Fails with {@link ErrorCode#CONFLICT} while a broker is down or of the previous
   * release.
   */
  CompletableFuture<Void> upgradeCluster();

  /** Sets the number of the controller's replicas to 1, 3 or 5. */
  CompletableFuture<Void> setControllerReplicaCount(int replicaCount);

  /** Sets whether shards split and move by load. Repairs and drains continue regardless. */
  CompletableFuture<Void> setBalancingEnabled(boolean enabled);

  /** Starts to split a shard into halves of equal load, unless it is split during this call. */
  default CompletableFuture<Void> splitShard(int shardId) {
    return splitShardIntoParts(shardId, 2);
  }

  /** Starts to split a shard so that the new one begins at the route key {@code splitKey}. */
  CompletableFuture<Void> splitShard(int shardId, long splitKey);

  /** Like {@link #splitShard(int)}, with at most {@code partCount} parts, from 2 to 64. */
  CompletableFuture<Void> splitShardIntoParts(int shardId, int partCount);

  /** Starts to move a shard's replica. While balancing is enabled, it may move back. */
  CompletableFuture<Void> moveReplica(int shardId, int sourceBrokerId, int targetBrokerId);

  /** Starts to transfer a shard's leadership. While balancing is enabled, it may move back. */
  CompletableFuture<Void> transferLeader(int shardId, int targetBrokerId);

  /** Returns each broker's address by its ID. It works without the controller. */
  CompletableFuture<Map<Integer, String>> getBrokerAddresses();

  /**
   * Returns one broker's readiness and metrics. It works before the broker belongs to a cluster.
   */
  CompletableFuture<BrokerMetrics> getBrokerMetrics(String address);

  /** Returns one broker's identity and replicas. It works without the controller. */
  CompletableFuture<BrokerDescription> describeBroker(String address);

  /** Starts to move every replica off a broker. {@link #getClusterStatus} shows the progress. */
  CompletableFuture<Void> drainBroker(int brokerId);

  /** Returns a draining broker to service. */
  CompletableFuture<Void> cancelDrain(int brokerId);

  /**
   * Retires a broker's ID for ever. It fails with {@code CONFLICT} unless the broker is drained.
   */
  CompletableFuture<Void> removeBroker(int brokerId);

  /**
   * Asserts that a broker's disk has lost nothing, so that its unverified replicas may vote. A
   * false assertion can lose saved messages.
   *
   * @param broker from {@link #describeBroker}; the call fails if the broker has restarted since
   * @param shardIds the replicas to vouch for, or an empty list for all
   * @return the IDs of the shards whose replicas were unverified
   */
  CompletableFuture<List<Integer>> vouchForDisk(BrokerDescription broker, List<Integer> shardIds);

  /** Creates an access token and returns its secret, of which the cluster stores only a hash. */
  CompletableFuture<String> createToken(String name, List<TokenGrant> grants);

  /**
   * Starts to rotate a token, and returns its new secret. Both secrets are valid until the rotation
   * is finished or cancelled. It fails with {@code CONFLICT} if the token already has two.
   */
  CompletableFuture<String> rotateToken(String name);

  /** Revokes the older secret of a token, if it has two. */
  CompletableFuture<Void> finishTokenRotation(String name);

  /** Revokes the newer secret of a token, if it has two. */
  CompletableFuture<Void> cancelTokenRotation(String name);

  /** Revokes an access token with all its secrets. */
  CompletableFuture<Void> revokeToken(String name);

  /** Lists the access tokens. */
  CompletableFuture<List<TokenInfo>> listTokens();
}
