package dev.tiller.client.internal.subscription;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.transport.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets one report for the {@code BacklogHistory} from a shard whose ticket arrived after a receive
 * had ended. Otherwise a shard with a longer round trip would never report, and never get credit.
 * Its subscription has no credit and revokes nothing. Owned by the loop.
 */
final class BacklogProbe implements ResponseHandler {
  private final ClientContext context;
  private final ShardLocation shard;
  private final Subscribe request;
  private @Nullable String address;

  /** Non-null while the probe runs. */
  private EventLoop.@Nullable Timer timeoutTimer;

  BacklogProbe(ClientContext context, ShardLocation shard, Subscribe refusedRequest) {
    this.context = context;
    this.shard = shard;
    request =
        refusedRequest.toBuilder().clearCredit().clearReconnecting().clearHeldTokens().build();
  }

  /** Does nothing while another probe runs for the same shard and queues. */
  void sendRequest(Ticket ticket) {
    if (context.getBacklogHistory().tryStartProbe(shard.getShardId(), request.getQueueIdsList())) {
      timeoutTimer =
          context
              .getLoop()
              .schedule(context.getSettings().requestTimeoutMs(), this::cancelSubscription);
      address =
          context
              .getRouter()
              .sendToShard(
                  shard, Request.newBuilder().setSubscribe(request).setTicket(ticket), this);
    }
  }

  @Override
  public void onDeliveries(SubscriptionStatus status, List<GrantView> grants) {
    context
        .getBacklogHistory()
        .recordStatus(
            shard.getShardId(), request.getQueueIdsList(), status, context.getMonotonicMs());
    cancelSubscription();
  }

  @Override
  public void onResponse(Response response) {
    tryFinishProbe();
  }

  private void cancelSubscription() {
    if (tryFinishProbe() && address != null) {
      SubscriptionUpdate cancellation =
          new SubscriptionUpdate(
              request.getWorkerId(), request.getSequence(), 0, 0, 0, /* cancel= */ true);
      context.getRouter().getPool().send(address, shard.getShardId(), cancellation, null);
    }
  }

  /** Returns whether the probe was running. */
  private boolean tryFinishProbe() {
    if (timeoutTimer == null) {
      return false;
    }
    timeoutTimer.cancel();
    timeoutTimer = null;
    context.getBacklogHistory().finishProbe(shard.getShardId(), request.getQueueIdsList());
    return true;
  }
}
