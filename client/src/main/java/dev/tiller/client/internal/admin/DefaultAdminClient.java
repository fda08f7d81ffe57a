package dev.tiller.client.internal.admin;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.BrokerMetrics;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.ProducerAdmin;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueuePage;
import dev.tiller.client.admin.QueueQuery;
import dev.tiller.client.admin.QuotaAdmin;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TokenInfo;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.AgentResponse;
import dev.tiller.protocol.wire.ConfigureCluster;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.CreateBackup;
import dev.tiller.protocol.wire.DeleteQueue;
import dev.tiller.protocol.wire.DescribeBroker;
import dev.tiller.protocol.wire.DrainBroker;
import dev.tiller.protocol.wire.GetClusterStatus;
import dev.tiller.protocol.wire.GetMetrics;
import dev.tiller.protocol.wire.GetQueue;
import dev.tiller.protocol.wire.GetRouting;
import dev.tiller.protocol.wire.InitCluster;
import dev.tiller.protocol.wire.ListQueues;
import dev.tiller.protocol.wire.MoveReplica;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.RemoveBroker;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.RestoreCluster;
import dev.tiller.protocol.wire.SplitShard;
import dev.tiller.protocol.wire.TransferLeader;
import dev.tiller.protocol.wire.VouchForDisk;
import dev.tiller.protocol.wire.WaitReport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps each administrative call to requests to the controller or to one broker. */
public final class DefaultAdminClient implements AdminClient {
  private final ClientContext context;
  private final MessageAdmin messageAdmin;
  private final ProducerAdmin producerAdmin;
  private final TokenRequests tokens;
  private final TopicAdmin topicAdmin;

  /** Creates the administrative view of a client. */
  public DefaultAdminClient(ClientContext context) {
    this.context = context;
    messageAdmin = new DefaultMessageAdmin(context);
    producerAdmin = new DefaultProducerAdmin(context);
    tokens = new TokenRequests(context, this);
    topicAdmin = new DefaultTopicAdmin(context);
  }

  @Override
  public MessageAdmin getMessageAdmin() {
    return messageAdmin;
  }

  @Override
  public ProducerAdmin getProducerAdmin() {
    return producerAdmin;
  }

  @Override
  public QuotaAdmin getQuotaAdmin() {
    return new DefaultQuotaAdmin(this);
  }

  @Override
  public TopicAdmin getTopicAdmin() {
    return topicAdmin;
  }

  @Override
  public CompletableFuture<QueueInfo> createQueue(String name, QueueOptions options) {
    return writeQueue(name, options, PutQueue.Mode.CREATE);
  }

  @Override
  public CompletableFuture<QueueInfo> updateQueue(String name, QueueOptions options) {
    return writeQueue(name, options, PutQueue.Mode.UPDATE);
  }

  @Override
  public CompletableFuture<QueueInfo> putQueue(String name, QueueOptions options) {
    return writeQueue(name, options, PutQueue.Mode.CREATE_OR_UPDATE);
  }

  @Override
  public CompletableFuture<QueueInfo> getQueue(String name) {
    return readController(
        createGetQueue(name), response -> ControlConversions.toQueueInfo(response.getQueue()));
  }

  @Override
  public CompletableFuture<Void> deleteQueue(String name) {
    return writeAfterRead(
        createGetQueue(name),
        response -> createDeleteQueue(name, response.getQueue().getQueue().getQueueId()),
        () -> context.getQueues().invalidateName(name));
  }

  @Override
  public CompletableFuture<Void> deleteQueue(String name, int queueId) {
    return writeController(
        createDeleteQueue(name, queueId),
        response -> {
          context.getQueues().invalidateName(name);
          return null;
        });
  }

  @Override
  public CompletableFuture<QueuePage> listQueues(QueueQuery query) {
    ListQueues.Builder request =
        ListQueues.newBuilder()
            .setNamePrefix(query.namePrefix())
            .setNameContains(query.nameContains())
            .setPageAfter(query.pageAfter())
            .setPageSize(query.pageSize());
    return readController(
        ControllerRequest.newBuilder().setListQueues(request), ControlConversions::toQueuePage);
  }

  @Override
  public CompletableFuture<String> initCluster(
      List<String> brokerAddresses, ClusterOptions options) {
    if (brokerAddresses.isEmpty()) {
      return CompletableFuture.failedFuture(
          new TillerException(ErrorCode.INVALID_REQUEST, "brokerAddresses must not be empty"));
    }
    InitCluster.Builder request =
        InitCluster.newBuilder()
            .addAllBrokerAddresses(brokerAddresses)
            .setReplicaCount(options.replicaCount());
    return writeAgent(
        brokerAddresses.get(0),
        AgentRequest.newBuilder().setInitCluster(request),
        response -> response.getClusterInitialized().getClusterId());
  }

  @Override
  public CompletableFuture<BackupProgress> restoreCluster(
      List<String> brokerAddresses, RestoreOptions options, Consumer<BackupProgress> onProgress) {
    if (brokerAddresses.isEmpty()) {
      return CompletableFuture.failedFuture(
          new TillerException(ErrorCode.INVALID_REQUEST, "brokerAddresses must not be empty"));
    }
    RestoreCluster.Builder request =
        RestoreCluster.newBuilder()
            .setCluster(
                InitCluster.newBuilder()
                    .addAllBrokerAddresses(brokerAddresses)
                    .setReplicaCount(options.replicaCount()))
            .setStorage(BackupCalls.toStorage(options.location()));
    return BackupCalls.pollUntilComplete(
        options.backupId(),
        backupId ->
            writeAgent(
                brokerAddresses.get(0),
                AgentRequest.newBuilder().setRestoreCluster(request.setBackupId(backupId)),
                AgentResponse::getBackupStatus),
        onProgress);
  }

  @Override
  public CompletableFuture<BackupProgress> createBackup(
      BackupLocation location, long maxBytesPerSecond, Consumer<BackupProgress> onProgress) {
    CreateBackup start =
        CreateBackup.newBuilder()
            .setStorage(BackupCalls.toStorage(location))
            .setMaxBytesPerS(maxBytesPerSecond)
            .build();
    // Any broker can coordinate. The controller's leader is known to be running.
    return ClientCall.<Void>start(
            context,
            operation ->
                operation.requireFeatureLevel(
                    FeatureLevel.V4, "a backup", () -> operation.complete(null)))
        .thenCompose(
            unused ->
                readController(
                    ControllerRequest.newBuilder()
                        .setGetClusterStatus(
                            GetClusterStatus.newBuilder().setOmitHealthyShards(true)),
                    response -> BackupCalls.findLeaderAddress(response.getClusterReport())))
        .thenCompose(
            address ->
                BackupCalls.pollUntilComplete(
                    "",
                    backupId ->
                        writeAgent(
                            address,
                            AgentRequest.newBuilder()
                                .setCreateBackup(
                                    backupId.isEmpty()
                                        ? start
                                        : CreateBackup.newBuilder().setBackupId(backupId).build()),
                            AgentResponse::getBackupStatus),
                    onProgress));
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatus(boolean includeHealthyShards) {
    return readController(
        ControllerRequest.newBuilder()
            .setGetClusterStatus(
                GetClusterStatus.newBuilder().setOmitHealthyShards(!includeHealthyShards)),
        ControlConversions::toClusterStatus);
  }

  @Override
  public CompletableFuture<Void> upgradeCluster() {
    return ClusterUpgrade.finalizeUpgrade(context);
  }

  @Override
  public CompletableFuture<Void> setControllerReplicaCount(int replicaCount) {
    return writeController(
        ControllerRequest.newBuilder()
            .setConfigureCluster(
                ConfigureCluster.newBuilder().setControllerReplicaCount(replicaCount)));
  }

  @Override
  public CompletableFuture<Void> setBalancingEnabled(boolean enabled) {
    return writeController(
        ControllerRequest.newBuilder()
            .setConfigureCluster(ConfigureCluster.newBuilder().setBalancingEnabled(enabled)));
  }

  @Override
  public CompletableFuture<Void> splitShardIntoParts(int shardId, int partCount) {
    return writeAfterRead(
        ControllerRequest.newBuilder().setGetClusterStatus(GetClusterStatus.getDefaultInstance()),
        response ->
            ControlConversions.createSplitShard(shardId, partCount, response.getClusterReport()),
        () -> {});
  }

  @Override
  public CompletableFuture<Void> splitShard(int shardId, long splitKey) {
    return writeController(
        ControllerRequest.newBuilder()
            .setSplitShard(SplitShard.newBuilder().setShardId(shardId).setSplitKey(splitKey)));
  }

  @Override
  public CompletableFuture<Void> moveReplica(int shardId, int sourceBrokerId, int targetBrokerId) {
    MoveReplica.Builder request =
        MoveReplica.newBuilder()
            .setShardId(shardId)
            .setSourceBrokerId(sourceBrokerId)
            .setTargetBrokerId(targetBrokerId);
    return writeController(ControllerRequest.newBuilder().setMoveReplica(request));
  }

  @Override
  public CompletableFuture<Void> transferLeader(int shardId, int targetBrokerId) {
    TransferLeader.Builder request =
        TransferLeader.newBuilder().setShardId(shardId).setTargetBrokerId(targetBrokerId);
    return writeController(ControllerRequest.newBuilder().setTransferLeader(request));
  }

  @Override
  public CompletableFuture<Map<Integer, String>> getBrokerAddresses() {
    return ClientCall.start(
        context,
        operation ->
            context
                .getRouter()
                .callAnyBroker(
                    Request.newBuilder().setGetRouting(GetRouting.getDefaultInstance()),
                    operation.getRemainingMs(),
                    operation.afterRead(
                        response ->
                            operation.complete(ControlConversions.toBrokerAddresses(response)))));
  }

  @Override
  public CompletableFuture<BrokerMetrics> getBrokerMetrics(String address) {
    // A proxy reserves the result in advance, since a refusal would report the broker as missing.
    return ClientCall.start(
        context,
        operation ->
            callBroker(
                operation,
                address,
                Request.newBuilder().setGetMetrics(GetMetrics.getDefaultInstance()),
                operation.stopRetriesWhenAbandoned(
                    operation.afterTransientRead(
                        response ->
                            operation.complete(ControlConversions.toBrokerMetrics(response))))));
  }

  /** Returns the waits and incidents that a broker has logged after {@code afterSequence}. */
  public CompletableFuture<WaitReport> getWaitReport(String address, long afterSequence) {
    return readBroker(
        address,
        Request.newBuilder().setGetMetrics(GetMetrics.newBuilder().setWaitsAfter(afterSequence)),
        response -> response.getMetrics().getWaits());
  }

  @Override
  public CompletableFuture<BrokerDescription> describeBroker(String address) {
    AgentRequest.Builder request =
        AgentRequest.newBuilder().setDescribeBroker(DescribeBroker.getDefaultInstance());
    return readBroker(
        address, Request.newBuilder().setAgent(request), ControlConversions::toBrokerDescription);
  }

  @Override
  public CompletableFuture<Void> drainBroker(int brokerId) {
    return writeController(
        ControllerRequest.newBuilder()
            .setDrainBroker(DrainBroker.newBuilder().setBrokerId(brokerId)));
  }

  @Override
  public CompletableFuture<Void> cancelDrain(int brokerId) {
    return writeController(
        ControllerRequest.newBuilder()
            .setDrainBroker(DrainBroker.newBuilder().setBrokerId(brokerId).setCancel(true)));
  }

  @Override
  public CompletableFuture<Void> removeBroker(int brokerId) {
    return writeController(
        ControllerRequest.newBuilder()
            .setRemoveBroker(RemoveBroker.newBuilder().setBrokerId(brokerId)));
  }

  @Override
  public CompletableFuture<List<Integer>> vouchForDisk(
      BrokerDescription broker, List<Integer> shardIds) {
    VouchForDisk.Builder request =
        VouchForDisk.newBuilder().setIncarnation(broker.incarnation()).addAllShardIds(shardIds);
    return writeAgent(
        broker.address(),
        AgentRequest.newBuilder().setVouchForDisk(request),
        response -> response.getVouchResult().getShardIdsList());
  }

  @Override
  public CompletableFuture<String> createToken(String name, List<TokenGrant> grants) {
    return tokens.createToken(name, grants);
  }

  @Override
  public CompletableFuture<String> rotateToken(String name) {
    return tokens.rotateToken(name);
  }

  @Override
  public CompletableFuture<Void> finishTokenRotation(String name) {
    return tokens.finishTokenRotation(name);
  }

  @Override
  public CompletableFuture<Void> cancelTokenRotation(String name) {
    return tokens.cancelTokenRotation(name);
  }

  @Override
  public CompletableFuture<Void> revokeToken(String name) {
    return tokens.revokeToken(name);
  }

  @Override
  public CompletableFuture<List<TokenInfo>> listTokens() {
    return tokens.listTokens();
  }

  private CompletableFuture<QueueInfo> writeQueue(
      String name, QueueOptions options, PutQueue.Mode mode) {
    return ClientCall.catchRefusal(
        () -> {
          PutQueue.Builder request =
              PutQueue.newBuilder()
                  .setName(name)
                  .setMode(mode)
                  .setChanges(ControlConversions.toChanges(options));
          return writeController(
              ControlConversions.getRequiredLevel(request.getChanges()),
              "a setting of this queue",
              ControllerRequest.newBuilder().setPutQueue(request),
              response -> {
                context.getQueues().invalidateName(name);
                return ControlConversions.toQueueInfo(response.getQueue());
              });
        });
  }

  /**
   * Reads the identity of an object and names it in the write, so that a retry or a delayed
   * duplicate of the write cannot affect the object's successor.
   */
  CompletableFuture<Void> writeAfterRead(
      ControllerRequest.Builder readRequest,
      Function<ControllerResponse, ControllerRequest.Builder> writeRequestFactory,
      Runnable onWritten) {
    return writeAfterRead(
        FeatureLevel.V3,
        "",
        readRequest,
        writeRequestFactory,
        () -> {
          onWritten.run();
          return null;
        });
  }

  <T> CompletableFuture<T> writeAfterRead(
      int featureLevel,
      String feature,
      ControllerRequest.Builder readRequest,
      Function<ControllerResponse, ControllerRequest.Builder> writeRequestFactory,
      Supplier<@Nullable T> resultFactory) {
    return ClientCall.start(
        context,
        operation -> {
          Consumer<Response> complete = response -> operation.complete(resultFactory.get());
          Consumer<Response> write =
              response ->
                  callController(
                      operation,
                      writeRequestFactory.apply(response.getController()),
                      operation.afterWrite(complete));
          // The read bypasses callController, which would spend a proxied ticket on it.
          RequestBody read = ProtobufRequest.of(Request.newBuilder().setController(readRequest));
          operation.requireFeatureLevel(
              featureLevel,
              feature,
              () -> operation.callKey(RouteKeys.CONTROLLER_KEY, read, operation.afterRead(write)));
        });
  }

  /** Runs a request that changes nothing. */
  public <T> CompletableFuture<T> readController(
      ControllerRequest.Builder request, Function<ControllerResponse, T> converter) {
    return readController(FeatureLevel.V3, "", request, converter);
  }

  /** Does the same for a request that needs {@code featureLevel}. */
  <T> CompletableFuture<T> readController(
      int featureLevel,
      String feature,
      ControllerRequest.Builder request,
      Function<ControllerResponse, T> converter) {
    return ClientCall.start(
        context,
        operation ->
            operation.requireFeatureLevel(
                featureLevel,
                feature,
                () ->
                    callController(
                        operation,
                        request,
                        operation.afterRead(
                            response ->
                                operation.complete(converter.apply(response.getController()))))));
  }

  private CompletableFuture<Void> writeController(ControllerRequest.Builder request) {
    return writeController(request, response -> null);
  }

  /** Runs a request that has an effect. */
  public <T> CompletableFuture<T> writeController(
      ControllerRequest.Builder request, Function<ControllerResponse, @Nullable T> converter) {
    return writeController(FeatureLevel.V3, "", request, converter);
  }

  /** Does the same for a request with fields that need {@code featureLevel}. */
  <T> CompletableFuture<T> writeController(
      int featureLevel,
      String feature,
      ControllerRequest.Builder request,
      Function<ControllerResponse, @Nullable T> converter) {
    return ClientCall.start(
        context,
        operation ->
            operation.requireFeatureLevel(
                featureLevel,
                feature,
                () ->
                    callController(
                        operation,
                        request,
                        operation.afterWrite(
                            response ->
                                operation.complete(converter.apply(response.getController()))))));
  }

  private <T> CompletableFuture<T> readBroker(
      String address, Request.Builder request, Function<Response, T> converter) {
    return ClientCall.start(
        context,
        operation ->
            callBroker(
                operation,
                address,
                request,
                operation.afterRead(response -> operation.complete(converter.apply(response)))));
  }

  private <T> CompletableFuture<T> writeAgent(
      String address, AgentRequest.Builder request, Function<AgentResponse, T> converter) {
    return ClientCall.start(
        context,
        operation ->
            callBroker(
                operation,
                address,
                Request.newBuilder().setAgent(request),
                operation.afterWrite(
                    response -> operation.complete(converter.apply(response.getAgent())))));
  }

  private void callBroker(
      ClientCall<?> operation,
      String address,
      Request.Builder request,
      RetryingRequest.Callback callback) {
    ConnectionPool pool = context.getRouter().getPool();
    RetryingRequest.start(
        pool,
        operation.getRemainingMs(),
        handler -> pool.send(address, handler.attachTicket(request), handler),
        callback);
  }

  static void callController(
      ClientCall<?> operation,
      ControllerRequest.Builder request,
      RetryingRequest.Callback callback) {
    operation.callKey(
        RouteKeys.CONTROLLER_KEY, Request.newBuilder().setController(request), callback);
  }

  private static ControllerRequest.Builder createDeleteQueue(String name, int queueId) {
    return ControllerRequest.newBuilder()
        .setDeleteQueue(DeleteQueue.newBuilder().setName(name).setQueueId(queueId));
  }

  private static ControllerRequest.Builder createGetQueue(String name) {
    return ControllerRequest.newBuilder().setGetQueue(GetQueue.newBuilder().setName(name));
  }
}
