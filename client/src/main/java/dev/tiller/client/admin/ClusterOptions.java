package dev.tiller.client.admin;

/**
 * The settings of a new cluster.
 *
 * @param replicaCount 3 or 5 replicas per shard, or 1 for a single broker, which no other can join;
 *     0 selects 3 or 1
 */
public record ClusterOptions(int replicaCount) {
  /** Lets the number of brokers decide. */
  public static final ClusterOptions DEFAULT = new ClusterOptions(0);

  /** Returns a copy with another {@code replicaCount}. */
  public ClusterOptions withReplicaCount(int replicaCount) {
    return new ClusterOptions(replicaCount);
  }
}
