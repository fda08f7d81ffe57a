package dev.tiller.controller.agent;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.BootstrapOrder;
import dev.tiller.controller.wire.BootstrapPromise;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.LoadBackup;
import dev.tiller.controller.wire.LoadProgress;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Failure;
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
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A named broker's side of {@link ClusterInitialization}. Owned by the agent's loop. */
final class BootstrapParticipant {
  private final AgentContext context;
  private final DiskOrigin diskOrigin;
  private final RestoreParticipant restore;
  private final Set<String> arbiterAddresses = new TreeSet<>();
  private OptionalLong promisedNonce = OptionalLong.empty();

  BootstrapParticipant(AgentContext context, DiskOrigin diskOrigin) {
    this.context = context;
    this.diskOrigin = diskOrigin;
    restore = new RestoreParticipant(context);
  }

  void onReplicasStarted() {
    restore.onReplicasStarted();
  }

  /** Describes this broker, and invalidates the orders of all earlier attempts. */
  BootstrapPromise makePromise(String arbiterAddress) {
    String expectedClusterId = context.configuration().clusterId();
    if (!expectedClusterId.isEmpty() && context.getClusterId().isEmpty()) {
      throw new RefusalException(
          FailureCode.CONFLICT,
          "its cluster-id is %s; remove that setting to form a new cluster"
              .formatted(expectedClusterId));
    }
    if (!arbiterAddress.isEmpty()) {
      arbiterAddresses.add(arbiterAddress);
    }
    long nonce = context.environment().random().nextLong();
    promisedNonce = OptionalLong.of(nonce);
    return BootstrapPromise.newBuilder()
        .setNonce(nonce)
        .setLoad(restore.getLoadRequest())
        .setMaxFeatureLevel(context.getSettings().initialFeatureLevel())
        .setMaxProtocolVersion(ProtocolVersion.MAX)
        .addAllArbiterAddresses(arbiterAddresses)
        .setClusterId(context.getClusterId())
        .setMetadataVersion(context.metadata().getVersion())
        .setAddress(context.configuration().address())
        .setZone(context.configuration().zone())
        .build();
  }

  /** Starts or continues to stage this broker's shards of a backup. */
  LoadProgress pollLoad(LoadBackup request) {
    checkAttempt(request.getNonce(), request.getClusterId());
    return restore.pollLoad(request);
  }

  /** Runs {@code onCompleted} once the broker's identity and first replicas are durable. */
  void executeOrder(BootstrapOrder order, Runnable onCompleted, Consumer<Failure> onFailure) {
    if (order.getMetadataSourceAddress().isEmpty()) {
      ClusterRecord cluster = ClusterMetadata.fromRecords(order.getRecordsList()).getCluster();
      List<MetadataRecord> records = new ArrayList<>();
      if (cluster.hasRestore()) {
        records.addAll(restore.getCatalog(cluster.getClusterId()).records());
      }
      records.addAll(order.getRecordsList());
      joinCluster(order.getNonce(), records, onCompleted);
      return;
    }
    context
        .client()
        .fetchMetadata(
            context.client().getAgent(order.getMetadataSourceAddress()),
            0,
            update -> {
              try {
                joinCluster(order.getNonce(), update.records(), onCompleted);
              } catch (RefusalException refusal) {
                onFailure.accept(refusal.getFailure());
              }
            },
            onFailure);
  }

  private void checkAttempt(long nonce, String orderedClusterId) {
    // Without the nonce: 1. An order is delayed. 2. A retry forms the cluster, which stores data.
    // 3. This broker restarts with an empty disk. 4. The order recreates its shards without data.
    if (!promisedNonce.equals(OptionalLong.of(nonce))) {
      throw new RefusalException(
          FailureCode.CONFLICT, "a restart or a later cluster init superseded the bootstrap order");
    }
    String clusterId = context.getClusterId();
    if (!clusterId.isEmpty() && !clusterId.equals(orderedClusterId)) {
      throw new RefusalException(
          FailureCode.CONFLICT, "it already belongs to cluster " + clusterId);
    }
  }

  private void joinCluster(long nonce, List<MetadataRecord> records, Runnable onCompleted) {
    ClusterMetadata ordered = ClusterMetadata.fromRecords(records);
    ClusterRecord cluster = ordered.getCluster();
    checkAttempt(nonce, cluster.getClusterId());
    if (ordered.getBrokers().size() > 1) {
      // A coordinator of the previous release allows one replica on several brokers.
      RefusalException.throwIfPresent(RequestChecks.checkJoinAllowed(cluster));
    }
    List<Row> otherControllerRows =
        cluster.hasRestore() ? restore.getCatalog(cluster.getClusterId()).otherRows() : List.of();
    context.membership().applyUpdate(new MetadataUpdate(records, true));
    if (!context.membership().adoptListedId(/* isFromPeerCache= */ false)) {
      throw new RefusalException(FailureCode.CONFLICT, "it was removed from the cluster");
    }
    context
        .membership()
        .runWhenJoined(
            () -> createReplicas(otherControllerRows, () -> saveOrigin(ordered, onCompleted)));
  }

  /** Metadata that the controller has not yet changed lists every shard that has existed. */
  private void saveOrigin(ClusterMetadata ordered, Runnable onCompleted) {
    if (ordered.getShardAt(RouteKeys.CONTROLLER_KEY).getAwaitingBootstrap()) {
      diskOrigin.saveOrigin(ordered.getCluster().getLastShardId(), onCompleted);
    } else {
      onCompleted.run();
    }
  }

  private void createReplicas(List<Row> otherControllerRows, Runnable onCompleted) {
    // The queue shards of a restored cluster come only from staged rows, and never start empty.
    boolean isRestored = context.metadata().getCluster().hasRestore();
    Stream<CompletableFuture<Void>> creations =
        context.metadata().getShards().stream()
            .filter(ShardRecord::getAwaitingBootstrap)
            .map(ShardRecord::getRoute)
            .filter(route -> !isRestored || route.getShardId() == RouteKeys.CONTROLLER_SHARD_ID)
            .filter(route -> route.getReplicaIdsList().contains(context.membership().getBrokerId()))
            .map(route -> createReplica(route, otherControllerRows));
    context
        .environment()
        .runWhenComplete(
            CompletableFuture.allOf(
                Stream.concat(creations, Stream.of(restore.awaitReplicas()))
                    .toArray(CompletableFuture<?>[]::new)),
            unused -> {
              restore.discardLoad();
              onCompleted.run();
            });
  }

  private CompletableFuture<Void> createReplica(ShardRoute route, List<Row> otherControllerRows) {
    List<Row> rows = new ArrayList<>();
    if (route.getShardId() == RouteKeys.CONTROLLER_SHARD_ID) {
      // The controller's first change clears its awaiting_bootstrap, so these are the initial
      // records on every replica.
      for (MetadataRecord record : context.metadata().listRecords()) {
        rows.add(new Row(RecordKeys.getKey(record), record.toByteString()));
      }
      rows.addAll(otherControllerRows);
    }
    KeyRange range = new KeyRange(route.getStartKey(), route.getEndKey());
    return context
        .environment()
        .replicas()
        .createReplica(route.getShardId(), range, route.getReplicaIdsList(), rows);
  }
}
