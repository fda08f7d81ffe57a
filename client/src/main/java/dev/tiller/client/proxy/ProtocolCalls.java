package dev.tiller.client.proxy;

import dev.tiller.client.TillerClient;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.DefaultClient;
import dev.tiller.client.internal.admin.DefaultAdminClient;
import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.client.internal.lowlevel.DefaultLowLevelClient;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.LookupQueue;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The parts of the protocol that only the SQS API uses, and that {@code client} therefore does not
 * offer. The caller checks the feature level. Thread-safe.
 */
public record ProtocolCalls(TillerClient client) {
  /** Returns the ID of the queue to which {@code lease} belongs, or throws if it is malformed. */
  public static int getQueueId(String lease) {
    return RouteKeys.getQueueId(LeaseReference.decodeText(lease).handle().getRouteKey());
  }

  /** Returns a queue's ID and SQS settings from a broker's cache. It needs no controller. */
  public CompletableFuture<QueueDescriptor> lookUpQueue(String name) {
    ClientContext context = ((DefaultClient) client).getContext();
    return ClientCall.start(
        context,
        operation ->
            context
                .getRouter()
                .callAnyBroker(
                    Request.newBuilder().setLookupQueue(LookupQueue.newBuilder().setName(name)),
                    operation.getRemainingMs(),
                    operation.afterTransientRead(
                        response -> operation.complete(response.getQueue()))));
  }

  /** Runs a request that changes nothing. */
  public CompletableFuture<ControllerResponse> readController(ControllerRequest.Builder request) {
    return getAdmin().readController(request, Function.identity());
  }

  /** Runs a request that has an effect. */
  public CompletableFuture<ControllerResponse> writeController(ControllerRequest.Builder request) {
    return getAdmin().writeController(request, response -> response);
  }

  /** Renews a lease, whose deadline may move backwards, and returns the time that is left. */
  public CompletableFuture<Duration> replaceDeadline(String lease, Duration leaseDuration) {
    return ((DefaultLowLevelClient) client.getLowLevelClient())
        .renewLease(lease, leaseDuration, /* mayShorten= */ true);
  }

  private DefaultAdminClient getAdmin() {
    return (DefaultAdminClient) client.getAdminClient();
  }
}
