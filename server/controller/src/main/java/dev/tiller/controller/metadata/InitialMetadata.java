package dev.tiller.controller.metadata;

import dev.tiller.controller.planner.InitialPlacement;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.Catalog;
import java.util.ArrayList;
import java.util.List;

/** Creates the metadata with which a cluster starts. */
public final class InitialMetadata {
  /** The settings of a queue that was created without any. */
  public static final QueueSettings DEFAULT_QUEUE_SETTINGS =
      QueueSettings.newBuilder()
          .setLeaseMs(30_000)
          .setMaxAttempts(10)
          .setRetryBackoffMs(100)
          .setMaxRetryBackoffMs(60_000)
          .setMaxHoldMs(Limits.MAX_LEASE_MS)
          .build();

  private InitialMetadata() {}

  /**
   * Returns the metadata of a new cluster.
   *
   * @param identity holds the cluster's ID, fingerprint, replica count and feature level
   * @param brokers with the IDs 1, 2, ...
   */
  public static ClusterMetadata createMetadata(
      ClusterRecord identity, List<BrokerRecord> brokers, int shardsPerBroker) {
    List<ShardRoute> routes =
        InitialPlacement.placeShards(
            brokers,
            identity.getReplicaCount(),
            ClusterMetadata.chooseControllerReplicaCount(identity, brokers),
            shardsPerBroker);
    QueueDescriptor deadLetterQueue =
        QueueDescriptor.newBuilder()
            .setQueueId(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID)
            .setName(Catalog.SYSTEM_DEAD_LETTER_QUEUE)
            .setSettings(DEFAULT_QUEUE_SETTINGS)
            .build();
    ClusterRecord cluster =
        identity.toBuilder()
            .setBalancingEnabled(true)
            .setLastBrokerId(brokers.size())
            .setLastShardId(routes.size() - 1)
            .setLastQueueNumber(RouteKeys.toQueueNumber(deadLetterQueue.getQueueId()))
            .build();

    List<MetadataRecord> records = new ArrayList<>();
    appendRecord(records, MetadataRecord.newBuilder().setCluster(cluster));
    appendRecord(
        records,
        MetadataRecord.newBuilder().setQueue(QueueRecord.newBuilder().setQueue(deadLetterQueue)));
    for (BrokerRecord broker : brokers) {
      appendRecord(records, MetadataRecord.newBuilder().setBroker(broker));
    }
    for (ShardRoute route : routes) {
      ShardRecord.Builder shard =
          ShardRecord.newBuilder().setRoute(route).setAwaitingBootstrap(true);
      appendRecord(records, MetadataRecord.newBuilder().setShard(shard));
    }
    return ClusterMetadata.fromRecords(records);
  }

  private static void appendRecord(List<MetadataRecord> records, MetadataRecord.Builder record) {
    records.add(record.setVersion(records.size() + 1L).build());
  }
}
