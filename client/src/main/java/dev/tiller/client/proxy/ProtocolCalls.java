package dev.tiller.client.proxy;

import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.QueueDirectory;
import dev.tiller.client.internal.admin.DefaultAdminClient;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.client.internal.lowlevel.DefaultLowLevelClient;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.RequestStamp;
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
                .getQueues()
                .resolveRecentDescriptor(name)
                .whenFinished(
                    lookup -> {
                      TillerException failure = lookup.getFailure();
                      if (failure == null) {
                        operation.complete(lookup.getDescriptor());
                      } else {
                        operation.fail(failure);
                      }
                    }));
  }

  /** Runs a request that changes nothing. */
  public CompletableFuture<ControllerResponse> readController(ControllerRequest.Builder request) {
    return getAdmin().readController(request, Function.identity());
  }

  /** Runs a request that has an effect, and waits until no earlier lookup is reused. */
  public CompletableFuture<ControllerResponse> writeController(ControllerRequest.Builder request) {
    ClientContext context = ((DefaultClient) client).getContext();
    return getAdmin()
        .writeController(request, response -> response)
        .thenCompose(
            response ->
                ClientCall.<ControllerResponse>start(
                        context,
                        operation ->
                            context
                                .getLoop()
                                .schedule(
                                    QueueDirectory.MAX_RECENT_AGE_MS,
                                    () -> operation.complete(response)))
                    .exceptionally(closed -> response));
  }

  /** Renews a lease, whose deadline may move backwards, and returns the time that is left. */
  public CompletableFuture<Duration> replaceDeadline(
      String lease, Duration leaseDuration, RequestStamp stamp) {
    return ((DefaultLowLevelClient) client.getLowLevelClient())
        .renewLease(lease, leaseDuration, stamp);
  }

  /** Nacks a lease without a delay, unless {@code stamp} precedes a change of its deadline. */
  public CompletableFuture<Void> endLease(String lease, String error, RequestStamp stamp) {
    return ClientCall.catchRefusal(
        () ->
            ((DefaultLowLevelClient) client.getLowLevelClient())
                .sendNack(
                    LeaseReference.decodeText(lease)
                        .createNack(error)
                        .setDelayMs(0)
                        .setStamp(stamp)));
  }

  private DefaultAdminClient getAdmin() {
    return (DefaultAdminClient) client.getAdminClient();
  }
}
