package dev.tiller.client.internal.admin;

import com.google.protobuf.ByteString;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.Operation;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.DescribeKey;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.ListKeys;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.ResolveKey;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps the inspection and repair of queues to requests to their shards. */
final class DefaultMessageAdmin implements MessageAdmin {
  private final ClientContext context;

  DefaultMessageAdmin(ClientContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<QueueStats> getQueueStats(String queue) {
    return readQueue(
        queue,
        queueId ->
            createQueueRequest(queueId, ByteString.EMPTY)
                .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(queueId)),
        ShardAdminResponse::getQueueStatsList,
        Integer.MAX_VALUE,
        parts -> ShardConversions.sumStats(parts.toList()));
  }

  @Override
  public CompletableFuture<Optional<QueueStats>> findQueueStats(String queue) {
    return getQueueStats(queue)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof TillerException cause
                        && cause.getCode() == ErrorCode.QUEUE_NOT_FOUND
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<List<StoredMessage>> peekMessages(
      String queue, @Nullable String key, int maxCount) {
    return Operation.catchRefusal(
        () -> {
          ByteString encodedKey = key == null ? ByteString.EMPTY : StagedMessage.encodeKey(key);
          PeekMessages.Builder peek =
              PeekMessages.newBuilder().setKey(encodedKey).setMaxCount(checkCount(maxCount));
          return readQueue(
              queue,
              queueId -> createQueueRequest(queueId, encodedKey).setPeekMessages(peek),
              ShardAdminResponse::getMessagesList,
              maxCount,
              messages -> messages.map(ShardConversions::toStoredMessage).toList());
        });
  }

  @Override
  public CompletableFuture<List<KeyInfo>> listKeys(String queue, boolean stuckOnly, int maxCount) {
    return findKeys(queue, stuckOnly, key -> true, maxCount, maxCount);
  }

  @Override
  public CompletableFuture<List<KeyInfo>> findStuckKeys(
      String queue, Predicate<KeyInfo> filter, int maxCount) {
    return findKeys(queue, true, filter, maxCount, MAX_RESULT_COUNT);
  }

  private CompletableFuture<List<KeyInfo>> findKeys(
      String queue, boolean stuckOnly, Predicate<KeyInfo> filter, int maxCount, int maxPageCount) {
    return Operation.catchRefusal(
        () -> {
          checkCount(maxCount);
          ListKeys.Builder list =
              ListKeys.newBuilder().setStuckOnly(stuckOnly).setMaxCount(maxPageCount);
          return readQueue(
              queue,
              queueId -> createQueueRequest(queueId, ByteString.EMPTY).setListKeys(list),
              page ->
                  page.getKeysList().stream()
                      .map(ShardConversions::toKeyInfo)
                      .filter(filter)
                      .toList(),
              maxCount,
              Stream::toList);
        });
  }

  @Override
  public CompletableFuture<KeyInfo> describeKey(String queue, String key) {
    return Operation.catchRefusal(
        () -> {
          ByteString encodedKey = StagedMessage.encodeKey(key);
          return readQueue(
              queue,
              queueId ->
                  createQueueRequest(queueId, encodedKey)
                      .setDescribeKey(DescribeKey.newBuilder().setKey(encodedKey)),
              ShardAdminResponse::getKeysList,
              1,
              keys -> ShardConversions.toKeyInfo(keys.findFirst().orElseThrow()));
        });
  }

  @Override
  public CompletableFuture<Void> retryHead(String headReference) {
    return resolveHead(headReference, ResolveKey.newBuilder());
  }

  @Override
  public CompletableFuture<Void> discardHead(String headReference) {
    return resolveHead(headReference, ResolveKey.newBuilder().setDiscard(true));
  }

  @Override
  public CompletableFuture<Long> purgeQueue(String queue, LongConsumer progressListener) {
    return Operation.start(
        context,
        operation ->
            operation.resolveQueue(
                queue, queueId -> purgeShards(operation, queueId, progressListener)));
  }

  @Override
  public CompletableFuture<RedriveResult> redriveMessages(
      String deadLetterQueue, RedriveOptions options, LongConsumer progressListener) {
    return Operation.start(
        context,
        operation ->
            new Redrive(context, operation, options, progressListener)
                .moveMessages(deadLetterQueue));
  }

  private static void purgeShards(
      Operation<Long> operation, int queueId, LongConsumer progressListener) {
    AtomicLong purgedCount = new AtomicLong();
    ShardAdminCalls.visitPages(
        operation,
        createQueueRequest(queueId, ByteString.EMPTY)
            .setPurgeQueue(PurgeQueue.getDefaultInstance()),
        operation::afterWrite,
        page -> {
          progressListener.accept(purgedCount.addAndGet(page.getPurgedCount()));
          return true;
        },
        () -> operation.complete(purgedCount.get()));
  }

  private CompletableFuture<Void> resolveHead(String headReference, ResolveKey.Builder resolve) {
    return Operation.catchRefusal(
        () -> {
          KeyDescription head = ShardConversions.parseHeadReference(headReference);
          resolve
              .setKey(head.getKey())
              .setUnkeyed(head.getUnkeyed())
              .setHeadNumber(head.getHeadNumber());
          ShardAdminRequest.Builder request =
              ShardAdminCalls.createRequest(head.getRouteKey()).setResolveKey(resolve);
          return Operation.start(
              context, operation -> ShardAdminCalls.writeShard(operation, request));
        });
  }

  private <T, R> CompletableFuture<R> readQueue(
      String queue,
      IntFunction<ShardAdminRequest.Builder> requestFactory,
      Function<ShardAdminResponse, List<T>> itemGetter,
      int maxCount,
      Function<Stream<T>, R> finisher) {
    return Operation.start(
        context,
        operation ->
            operation.resolveQueue(
                queue,
                queueId ->
                    ShardAdminCalls.collectPages(
                        operation,
                        requestFactory.apply(queueId),
                        itemGetter,
                        maxCount,
                        items -> operation.complete(finisher.apply(items)))));
  }

  /** Starts a request at {@code key}, or at the start of the queue if the key is empty. */
  private static ShardAdminRequest.Builder createQueueRequest(int queueId, ByteString key) {
    return ShardAdminCalls.createRequest(
        key.isEmpty() ? RouteKeys.getQueueStart(queueId) : RouteKeys.ofKey(queueId, key));
  }

  private static int checkCount(int maxCount) {
    Errors.throwIfRefused(Validation.checkRange("max_count", maxCount, 1, MAX_RESULT_COUNT));
    return maxCount;
  }
}
