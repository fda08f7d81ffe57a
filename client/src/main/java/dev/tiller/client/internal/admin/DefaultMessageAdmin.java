package dev.tiller.client.internal.admin;

import com.google.protobuf.ByteString;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.QueueRanking;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.RankingQuery;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.client.admin.StoredState;
import dev.tiller.client.admin.WorkerInfo;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.client.proxy.spi.PurgeListener;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.DescribeKey;
import dev.tiller.protocol.wire.KeyDescription;
import dev.tiller.protocol.wire.ListKeys;
import dev.tiller.protocol.wire.ListStates;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.ResolveKey;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps the inspection and repair of queues to requests to their shards. */
public final class DefaultMessageAdmin implements MessageAdmin {
  private static final long MAX_STATE_PAGE_BYTES = 4 << 20;

  private final ClientContext context;
  private final QueueReports reports;

  DefaultMessageAdmin(ClientContext context) {
    this.context = context;
    reports = new QueueReports(context);
  }

  @Override
  public CompletableFuture<QueueStats> getQueueStats(String queue) {
    return startOnQueue(queue, reports::readStats);
  }

  @Override
  public CompletableFuture<List<WorkerInfo>> listWorkers(String queue) {
    return startOnQueue(queue, reports::listWorkers);
  }

  @Override
  public CompletableFuture<QueueRanking> rankQueues(RankingQuery query) {
    return ClientCall.catchRefusal(() -> new RankingCall(context, reports, query).rankQueues());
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
    return extractItems(peekMessagePage(queue, key, null, maxCount));
  }

  @Override
  public CompletableFuture<Page<StoredMessage>> peekMessagePage(
      String queue, @Nullable String key, @Nullable String cursor, int maxCount) {
    return ClientCall.catchRefusal(
        () -> {
          ByteString encodedKey = key == null ? ByteString.EMPTY : StagedMessage.encodeKey(key);
          PeekMessages.Builder peek = PeekMessages.newBuilder().setKey(encodedKey);
          return readPage(
              queue,
              (queueId, count) ->
                  createQueueRequest(queueId, encodedKey).setPeekMessages(peek.setMaxCount(count)),
              page -> page.getMessagesList().stream().map(ShardConversions::toStoredMessage),
              cursor,
              checkCount(maxCount),
              Long.MAX_VALUE);
        });
  }

  @Override
  public CompletableFuture<List<KeyInfo>> listKeys(String queue, boolean stuckOnly, int maxCount) {
    return extractItems(listKeyPage(queue, stuckOnly, null, maxCount));
  }

  @Override
  public CompletableFuture<Page<KeyInfo>> listKeyPage(
      String queue, boolean stuckOnly, @Nullable String cursor, int maxCount) {
    ListKeys.Builder list = ListKeys.newBuilder().setStuckOnly(stuckOnly);
    return ClientCall.catchRefusal(
        () ->
            readPage(
                queue,
                (queueId, count) ->
                    createQueueRequest(queueId, ByteString.EMPTY)
                        .setListKeys(list.setMaxCount(count)),
                page -> page.getKeysList().stream().map(ShardConversions::toKeyInfo),
                cursor,
                checkCount(maxCount),
                Long.MAX_VALUE));
  }

  @Override
  public CompletableFuture<Page<StoredState>> listStates(
      String queue, @Nullable String cursor, int maxCount) {
    return ClientCall.catchRefusal(
        () ->
            readPage(
                queue,
                (queueId, count) ->
                    createQueueRequest(queueId, ByteString.EMPTY)
                        .setListStates(ListStates.newBuilder().setMaxCount(count)),
                page -> page.getStatesList().stream().map(ShardConversions::toStoredState),
                cursor,
                checkCount(maxCount),
                MAX_STATE_PAGE_BYTES));
  }

  @Override
  public CompletableFuture<List<KeyInfo>> findStuckKeys(
      String queue, Predicate<KeyInfo> filter, int maxCount) {
    return ClientCall.catchRefusal(
        () -> {
          checkCount(maxCount);
          ListKeys.Builder list =
              ListKeys.newBuilder().setStuckOnly(true).setMaxCount(MAX_RESULT_COUNT);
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
  public CompletableFuture<StoredMessage> peekStuckMessage(String queue, String messageId) {
    return startOnQueue(
        queue,
        (operation, queueId) -> new StuckMessageReader(operation, messageId).readMessage(queueId));
  }

  @Override
  public CompletableFuture<KeyInfo> describeKey(String queue, String key) {
    return ClientCall.catchRefusal(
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
    return continuePurge(
        queue, OptionalInt.empty(), null, (count, cursor) -> progressListener.accept(count));
  }

  @Override
  public CompletableFuture<Long> purgeQueue(
      String queue, int queueId, LongConsumer progressListener) {
    return continuePurge(
        queue, OptionalInt.of(queueId), null, (count, cursor) -> progressListener.accept(count));
  }

  /** Purges from {@code cursor}, or from the start of the queue if that is null. */
  public CompletableFuture<Long> continuePurge(
      String queue, OptionalInt queueId, @Nullable String cursor, PurgeListener listener) {
    return ClientCall.start(
        context,
        operation ->
            new Purge(context, operation, listener).deleteMessages(queue, queueId, cursor));
  }

  @Override
  public CompletableFuture<RedriveResult> redriveMessages(
      String deadLetterQueue, RedriveOptions options, LongConsumer progressListener) {
    return ClientCall.start(
        context,
        operation ->
            new Redrive(context, operation, options, progressListener)
                .moveMessages(deadLetterQueue));
  }

  private CompletableFuture<Void> resolveHead(String headReference, ResolveKey.Builder resolve) {
    return ClientCall.catchRefusal(
        () -> {
          KeyDescription head = ShardConversions.parseHeadReference(headReference);
          resolve
              .setKey(head.getKey())
              .setUnkeyed(head.getUnkeyed())
              .setHeadNumber(head.getHeadNumber())
              .setFailureNumber(head.getFailureNumber());
          ShardAdminRequest.Builder request =
              ShardAdminCalls.createRequest(head.getRouteKey()).setResolveKey(resolve);
          return ClientCall.start(
              context, operation -> ShardAdminCalls.writeShard(operation, request));
        });
  }

  private <T> CompletableFuture<T> startOnQueue(
      String queue, BiConsumer<ClientCall<T>, Integer> firstStep) {
    return ClientCall.start(
        context,
        operation ->
            operation.resolveQueue(queue, queueId -> firstStep.accept(operation, queueId)));
  }

  /** {@code requestFactory} takes the queue's ID and the number of items. */
  private <T> CompletableFuture<Page<T>> readPage(
      String queue,
      BiFunction<Integer, Integer, ShardAdminRequest.Builder> requestFactory,
      Function<ShardAdminResponse, Stream<T>> itemGetter,
      @Nullable String cursor,
      int maxCount,
      long maxBytes) {
    return startOnQueue(
        queue,
        (operation, queueId) ->
            new PageReader<>(
                    operation,
                    count -> requestFactory.apply(queueId, count),
                    itemGetter,
                    maxCount,
                    maxBytes)
                .readPage(cursor));
  }

  /** Unlike {@code thenApply}, it does not wrap a failure, and passes a cancellation on. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks only link the two futures.
  private static <T> CompletableFuture<List<T>> extractItems(CompletableFuture<Page<T>> read) {
    CompletableFuture<List<T>> items = read.newIncompleteFuture();
    read.handle(
        (page, failure) ->
            failure == null ? items.complete(page.items()) : items.completeExceptionally(failure));
    items.whenComplete((result, failure) -> read.cancel(false));
    return items;
  }

  private <T, R> CompletableFuture<R> readQueue(
      String queue,
      IntFunction<ShardAdminRequest.Builder> requestFactory,
      Function<ShardAdminResponse, List<T>> itemGetter,
      int maxCount,
      Function<Stream<T>, R> finisher) {
    return ClientCall.start(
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
    Errors.throwIfRefused(Validation.checkRange("limit", maxCount, 1, MAX_RESULT_COUNT));
    return maxCount;
  }
}
