package dev.tiller.client.internal.admin;

import com.google.protobuf.ByteString;
import dev.tiller.client.admin.ProducerAdmin;
import dev.tiller.client.admin.ProducerInfo;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.ProducerIds;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.DeleteProducer;
import dev.tiller.protocol.wire.DescribeProducer;
import dev.tiller.protocol.wire.ListProducers;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Maps producer administration to requests to the home shards of the names. */
final class DefaultProducerAdmin implements ProducerAdmin {
  private static final int MAX_PAGE_SIZE = 10_000;

  private final ClientContext context;

  DefaultProducerAdmin(ClientContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<List<ProducerInfo>> listProducers(int maxCount) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(Validation.checkRange("limit", maxCount, 1, Integer.MAX_VALUE));
          return listFromCursor(ShardAdminCalls.createRequest(0), maxCount);
        });
  }

  @Override
  public CompletableFuture<List<ProducerInfo>> listProducers(String after, int limit) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(Validation.checkRange("limit", limit, 1, MAX_PAGE_SIZE));
          if (after.isEmpty()) {
            return listProducers(limit);
          }
          ShardAdminRequest.Builder request = createHomeRequest(after);
          request.getCursorBuilder().setSuffix(ByteString.copyFromUtf8(after + '\0'));
          return listFromCursor(request, limit);
        });
  }

  @Override
  public CompletableFuture<ProducerInfo> describeProducer(String name) {
    return ClientCall.catchRefusal(
        () ->
            readProducers(
                createHomeRequest(name)
                    .setDescribeProducer(DescribeProducer.newBuilder().setName(name)),
                1,
                producers -> producers.findFirst().orElseThrow()));
  }

  @Override
  public CompletableFuture<Void> deleteProducer(String name, long epoch) {
    return ClientCall.catchRefusal(
        () -> {
          ShardAdminRequest.Builder request =
              createHomeRequest(name)
                  .setDeleteProducer(DeleteProducer.newBuilder().setName(name).setEpoch(epoch));
          return ClientCall.start(
              context, operation -> ShardAdminCalls.writeShard(operation, request));
        });
  }

  private CompletableFuture<List<ProducerInfo>> listFromCursor(
      ShardAdminRequest.Builder request, int maxCount) {
    request.setListProducers(ListProducers.newBuilder().setMaxCount(maxCount));
    return readProducers(request, maxCount, Stream::toList);
  }

  private <T> CompletableFuture<T> readProducers(
      ShardAdminRequest.Builder request, int maxCount, Function<Stream<ProducerInfo>, T> finisher) {
    return ClientCall.start(
        context,
        operation ->
            ShardAdminCalls.collectPages(
                operation,
                request,
                ShardAdminResponse::getProducersList,
                maxCount,
                producers ->
                    operation.complete(
                        finisher.apply(producers.map(ShardConversions::toProducerInfo)))));
  }

  private static ShardAdminRequest.Builder createHomeRequest(String name) {
    return ShardAdminCalls.createRequest(ProducerIds.parseName(name).getRouteKey());
  }
}
