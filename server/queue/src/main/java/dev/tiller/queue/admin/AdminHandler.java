package dev.tiller.queue.admin;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.RankQueues;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.queue.producer.ProducerAdmin;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks administrative requests and passes each to the part that answers it. */
public final class AdminHandler {
  private static final int MAX_QUEUES_PER_REQUEST = 100_000;

  private final ShardRuntime runtime;
  private final QueueStatistics statistics;
  private final QueueRanker ranker;
  private final MessagePeeker peeker;
  private final KeyInspector inspector;
  private final StateLister stateLister;
  private final KeyResolver resolver;
  private final PurgeHandler purgeHandler;
  private final RedriveHandler redriveHandler;
  private final ProducerAdmin producers;

  /** Creates a handler. */
  public AdminHandler(
      ShardRuntime runtime,
      QueueStatistics statistics,
      QueueRanker ranker,
      MessagePeeker peeker,
      KeyInspector inspector,
      StateLister stateLister,
      KeyResolver resolver,
      PurgeHandler purgeHandler,
      RedriveHandler redriveHandler,
      ProducerAdmin producers) {
    this.runtime = runtime;
    this.statistics = statistics;
    this.ranker = ranker;
    this.peeker = peeker;
    this.inspector = inspector;
    this.stateLister = stateLister;
    this.resolver = resolver;
    this.purgeHandler = purgeHandler;
    this.redriveHandler = redriveHandler;
    this.producers = producers;
  }

  /** Handles a {@link ShardAdminRequest}. */
  public void onAdminRequest(Call originalCall) {
    ShardAdminRequest request = originalCall.getRequest().getShardAdmin();
    Failure failure = checkRequest(originalCall.getPrincipal(), request);
    if (failure != null) {
      originalCall.fail(failure);
      return;
    }
    AdminCall call = new AdminCall(runtime, originalCall);
    switch (request.getBodyCase()) {
      case GET_QUEUE_STATS ->
          statistics.runWhenCountsAreCurrent(
              call, () -> statistics.reportStatistics(call, request.getGetQueueStats()));
      case RANK_QUEUES ->
          statistics.runWhenCountsAreCurrent(
              call, () -> ranker.rankQueues(call, request.getRankQueues()));
      case LIST_WORKERS -> statistics.listWorkers(call);
      case PEEK_MESSAGES -> peeker.peekMessages(call, request.getPeekMessages());
      case LIST_KEYS -> inspector.listKeys(call, request.getListKeys());
      case LIST_STATES -> stateLister.listStates(call, request.getListStates());
      case DESCRIBE_KEY -> inspector.describeKey(call, request.getDescribeKey());
      case RESOLVE_KEY -> resolver.resolveKey(call, request.getResolveKey());
      case PURGE_QUEUE -> purgeHandler.purgeQueue(call);
      case REDRIVE_MESSAGES -> redriveHandler.redriveMessages(call, request.getRedriveMessages());
      case LIST_PRODUCERS -> producers.listProducers(call, request.getListProducers());
      case DESCRIBE_PRODUCER -> producers.describeProducer(call, request.getDescribeProducer());
      case DELETE_PRODUCER -> producers.deleteProducer(call, request.getDeleteProducer());
      case BODY_NOT_SET ->
          originalCall.fail(FailureCode.INVALID_REQUEST, "the request has no body");
    }
  }

  private @Nullable Failure checkRequest(Principal principal, ShardAdminRequest request) {
    Failure failure = runtime.checkRouteKey(request.getCursor().getRouteKey());
    if (failure == null) {
      failure =
          checkKeySize("cursor", request.getCursor().getSuffix(), 0, 2 * Limits.MAX_KEY_BYTES);
    }
    if (failure == null) {
      failure = checkBody(request);
    }
    return failure != null ? failure : checkRight(principal, request);
  }

  private static @Nullable Failure checkBody(ShardAdminRequest request) {
    int maxBytes = Limits.MAX_KEY_BYTES;
    return switch (request.getBodyCase()) {
      case GET_QUEUE_STATS -> checkQueueIds(request.getGetQueueStats().getQueueIdsList());
      case RANK_QUEUES -> checkRanking(request.getRankQueues());
      case REDRIVE_MESSAGES ->
          Validation.checkQueueId(
              "target_queue_id", request.getRedriveMessages().getTargetQueueId());
      case PEEK_MESSAGES -> checkKeySize("key", request.getPeekMessages().getKey(), 0, maxBytes);
      case DESCRIBE_KEY -> checkKeySize("key", request.getDescribeKey().getKey(), 1, maxBytes);
      case RESOLVE_KEY -> checkKeySize("key", request.getResolveKey().getKey(), 1, maxBytes);
      case DESCRIBE_PRODUCER ->
          Validation.checkName("producer", request.getDescribeProducer().getName());
      case DELETE_PRODUCER ->
          Validation.checkName("producer", request.getDeleteProducer().getName());
      case LIST_KEYS, LIST_WORKERS, LIST_STATES, PURGE_QUEUE, LIST_PRODUCERS, BODY_NOT_SET -> null;
    };
  }

  private static @Nullable Failure checkQueueIds(List<Integer> queueIds) {
    Failure failure =
        Validation.checkRange("queue count", queueIds.size(), 0, MAX_QUEUES_PER_REQUEST);
    return failure != null ? failure : Validation.checkQueueIds(queueIds);
  }

  private static @Nullable Failure checkRanking(RankQueues request) {
    return request.getOrder() == RankQueues.Order.UNRECOGNIZED
        ? Failures.create(
            FailureCode.INVALID_REQUEST, "order " + request.getOrderValue() + " is unknown")
        : Validation.checkRange("max_count", request.getMaxCount(), 1, Limits.MAX_RANKED_QUEUES);
  }

  private @Nullable Failure checkRight(Principal principal, ShardAdminRequest request) {
    int queueId = RouteKeys.getQueueId(request.getCursor().getRouteKey());
    return switch (request.getBodyCase()) {
      case GET_QUEUE_STATS, RANK_QUEUES, BODY_NOT_SET -> null;
      case PEEK_MESSAGES, LIST_KEYS, LIST_WORKERS, DESCRIBE_KEY ->
          runtime.checkAccess(principal, Principal.Right.READ, queueId);
      case LIST_STATES -> runtime.checkStateAccess(principal, queueId);
      case PURGE_QUEUE -> purgeHandler.checkPurge(principal, queueId);
      case RESOLVE_KEY -> runtime.checkAccess(principal, Principal.Right.ADMIN, queueId);
      case REDRIVE_MESSAGES -> runtime.checkAccess(principal, Principal.Right.CONSUME, queueId);
      case LIST_PRODUCERS, DESCRIBE_PRODUCER -> checkClusterRight(principal, Principal.Right.READ);
      case DELETE_PRODUCER -> checkClusterRight(principal, Principal.Right.ADMIN);
    };
  }

  private static @Nullable Failure checkClusterRight(Principal principal, Principal.Right right) {
    return principal.hasRight(right, "")
        ? null
        : Failures.create(
            FailureCode.PERMISSION_DENIED,
            "\"" + principal.getName() + "\" lacks the " + right + " right on the cluster");
  }

  private static @Nullable Failure checkKeySize(
      String parameter, ByteString key, int minBytes, int maxBytes) {
    return Validation.checkRange(parameter + " size in bytes", key.size(), minBytes, maxBytes);
  }
}
