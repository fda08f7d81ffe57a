package dev.tiller.client.admin;

import java.time.Duration;
import java.util.List;

/**
 * The controller's view of the cluster.
 *
 * @param featureLevel the highest level whose features are available
 * @param requiredProtocolVersion brokers below it are refused. It exceeds {@code featureLevel}
 *     while {@link AdminClient#upgradeCluster} waits for a broker.
 * @param replicaCount the intended number of replicas per shard
 * @param shardCount all shards, including the controller's and those left out of {@code shards}
 */
public record ClusterStatus(
    String clusterId,
    int featureLevel,
    int requiredProtocolVersion,
    int replicaCount,
    int controllerReplicaCount,
    boolean balancingEnabled,
    int controllerLeaderId,
    int queueCount,
    int shardCount,
    List<Broker> brokers,
    List<Shard> shards) {

  /**
   * One broker.
   *
   * @param up the controller has had a recent heartbeat
   * @param draining replicas are moving away; the broker is drained once {@code replicaCount} is 0
   * @param leaderOperationsPerSecond messages stored or committed by the shards that it leads
   * @param replicaOperationsPerSecond the same for all shards of which it has a replica
   * @param release such as "0.4.0", or empty if the broker or the controller's leader is older
   * @param fault what is wrong with it although it is up, or empty
   */
  public record Broker(
      int brokerId,
      String address,
      String zone,
      boolean up,
      boolean draining,
      Duration heartbeatAge,
      int replicaCount,
      int leaderCount,
      long leaderOperationsPerSecond,
      long replicaOperationsPerSecond,
      long storedBytes,
      String release,
      int maxProtocolVersion,
      String fault) {}

  /**
   * One shard. The controller is shard 0.
   *
   * @param startKey the first route key of its range
   * @param endKey the exclusive end of its range
   * @param leaderId 0 if unknown
   * @param reason why it is not healthy, naming the brokers involved
   */
  public record Shard(
      int shardId,
      long startKey,
      long endKey,
      List<Integer> replicaIds,
      int leaderId,
      Health health,
      String reason,
      long operationsPerSecond,
      long storedBytes) {}

  /** The condition of a shard. */
  public enum Health {
    /** It has a leader and all its replicas. */
    HEALTHY,
    /** It is fully replicated, and a replica is being added or removed. */
    MOVING,
    /** It has a leader, but fewer usable replicas than it should. */
    UNDER_REPLICATED,
    /** It has no leader. */
    WAITING,
    /** It has a leader, but refuses or does not answer some requests. */
    BLOCKED,
    /** A newer broker reported a condition that this client does not know. */
    UNRECOGNIZED
  }
}
