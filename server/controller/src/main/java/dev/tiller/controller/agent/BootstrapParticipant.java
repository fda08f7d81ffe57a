package dev.tiller.controller.agent;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.BootstrapOrder;
import dev.tiller.controller.wire.BootstrapPromise;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** A named broker's side of {@link ClusterInitialization}. Owned by the agent's loop. */
final class BootstrapParticipant {
  private final AgentContext context;
  private final Set<String> arbiterAddresses = new TreeSet<>();
  private OptionalLong promisedNonce = OptionalLong.empty();

  BootstrapParticipant(AgentContext context) {
    this.context = context;
  }

  /** Describes this broker, and invalidates the orders of all earlier attempts. */
  BootstrapPromise makePromise(String arbiterAddress) {
    if (!arbiterAddress.isEmpty()) {
      arbiterAddresses.add(arbiterAddress);
    }
    long nonce = context.environment().random().nextLong();
    promisedNonce = OptionalLong.of(nonce);
    return BootstrapPromise.newBuilder()
        .setNonce(nonce)
        .setMaxFeatureLevel(context.getSettings().initialFeatureLevel())
        .addAllArbiterAddresses(arbiterAddresses)
        .setClusterId(context.getClusterId())
        .setMetadataVersion(context.metadata().getVersion())
        .setAddress(context.configuration().address())
        .setZone(context.configuration().zone())
        .build();
  }

  /** Runs {@code onCompleted} once the broker's identity and first replicas are durable. */
  void executeOrder(BootstrapOrder order, Runnable onCompleted) {
    // Without the nonce: 1. An order is delayed. 2. A retry forms the cluster, which stores data.
    // 3. This broker restarts with an empty disk. 4. The order recreates its shards without data.
    if (!promisedNonce.equals(OptionalLong.of(order.getNonce()))) {
      throw new RefusalException(
          FailureCode.CONFLICT, "a restart or a later cluster init superseded the bootstrap order");
    }
    ClusterMetadata ordered = ClusterMetadata.fromRecords(order.getRecordsList());
    String clusterId = context.getClusterId();
    if (!clusterId.isEmpty() && !clusterId.equals(ordered.getCluster().getClusterId())) {
      throw new RefusalException(
          FailureCode.CONFLICT, "it already belongs to cluster " + clusterId);
    }
    context.membership().applyUpdate(new MetadataUpdate(order.getRecordsList(), true));
    if (!context.membership().adoptListedId(/* isFromPeerCache= */ false)) {
      throw new RefusalException(FailureCode.CONFLICT, "it was removed from the cluster");
    }
    context.membership().runWhenJoined(() -> createReplicas(onCompleted));
  }

  private void createReplicas(Runnable onCompleted) {
    CompletableFuture<?>[] creations =
        context.metadata().getShards().stream()
            .filter(ShardRecord::getAwaitingBootstrap)
            .map(ShardRecord::getRoute)
            .filter(route -> route.getReplicaIdsList().contains(context.membership().getBrokerId()))
            .map(this::createReplica)
            .toArray(CompletableFuture<?>[]::new);
    context
        .environment()
        .runWhenComplete(CompletableFuture.allOf(creations), unused -> onCompleted.run());
  }

  private CompletableFuture<Void> createReplica(ShardRoute route) {
    List<Row> rows = new ArrayList<>();
    if (route.getShardId() == RouteKeys.CONTROLLER_SHARD_ID) {
      // The controller's first change clears its awaiting_bootstrap, so these are the initial
      // records on every replica.
      for (MetadataRecord record : context.metadata().listRecords()) {
        rows.add(new Row(RecordKeys.getKey(record), record.toByteString()));
      }
    }
    KeyRange range = new KeyRange(route.getStartKey(), route.getEndKey());
    return context
        .environment()
        .replicas()
        .createReplica(route.getShardId(), range, route.getReplicaIdsList(), rows);
  }
}
