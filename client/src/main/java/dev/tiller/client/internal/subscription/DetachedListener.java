package dev.tiller.client.internal.subscription;

import dev.tiller.client.TillerException;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.LeaseView;
import java.util.stream.Stream;

/** Replaces a consumer that has ended. Its subscriptions have no credit, and so get no grants. */
enum DetachedListener implements SubscriptionListener {
  INSTANCE;

  @Override
  public void onGrant(String queue, GrantView grant, CreditAccount origin) {}

  @Override
  public void onError(TillerException error) {}

  @Override
  public void onSubscriptionResponse() {}

  @Override
  public Stream<LeaseView> streamHeldLeases() {
    return Stream.empty();
  }
}
