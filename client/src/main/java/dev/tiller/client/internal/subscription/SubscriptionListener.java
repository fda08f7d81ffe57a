package dev.tiller.client.internal.subscription;

import dev.tiller.client.TillerException;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.LeaseView;
import java.util.stream.Stream;

/** The consumer of a {@link SubscriptionSet}. Called on the loop. */
public interface SubscriptionListener {
  /**
   * Receives a grant, which uses one unit of capacity until {@link SubscriptionSet#releaseSlot} is
   * called with {@code origin}.
   */
  void onGrant(String queue, GrantView grant, CreditAccount origin);

  /** Receives a failure that quick retries do not fix. The set keeps retrying slowly. */
  void onError(TillerException error);

  /** Called after each response of a shard has been processed. */
  void onSubscriptionResponse();

  /** Returns the leases that a new subscription must not revoke. */
  Stream<LeaseView> streamHeldLeases();

  /** Returns whether the consumer renews an isolated grant before it processes that grant alone. */
  default boolean confirmsIsolation() {
    return false;
  }

  /** Returns whether the consumer can tell a timer from an ordinary message. */
  default boolean acceptsTimers() {
    return true;
  }
}
