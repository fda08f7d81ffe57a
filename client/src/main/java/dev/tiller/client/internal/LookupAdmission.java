package dev.tiller.client.internal;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.QueueDirectory.Lookup;
import dev.tiller.client.proxy.spi.DestinationSet;
import dev.tiller.client.proxy.spi.ResponseBudget;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Bounds the wait of one proxied write for its queue names. The lookup of a name that the broker
 * does not know waits for the controller. Owned by the loop.
 */
final class LookupAdmission {
  private record Registration(String name, Lookup lookup, Consumer<Lookup> listener) {}

  /**
   * A lookup that outlives its operations counts for no budget. Beyond this many unfinished ones,
   * an operation without memory for retries therefore starts none that waits for the controller.
   */
  private static final int MAX_DETACHED_LOOKUP_COUNT = 4096;

  private final ClientContext context;
  private final ClientCall<?> operation;
  private final ResponseBudget budget;
  private final BiConsumer<String, Lookup> onFinished;
  private final List<Registration> registrations = new ArrayList<>();
  private int finishedCount;

  LookupAdmission(
      ClientContext context,
      ClientCall<?> operation,
      ResponseBudget budget,
      BiConsumer<String, Lookup> onFinished) {
    this.context = context;
    this.operation = operation;
    this.budget = budget;
    this.onFinished = onFinished;
  }

  /** Looks up at least one name, or fails the operation. */
  void startLookups(Set<String> names) {
    boolean isCacheOnly =
        context.getQueues().getUnfinishedLookupCount() + names.size() > MAX_DETACHED_LOOKUP_COUNT
            && !budget.tryReserveRetryMemory();
    if (isCacheOnly && operation.needsVerifiedNames()) {
      operation.failWithoutRetryMemory("too many lookups wait for the controller");
      return;
    }
    if (!tryAcquireQuotas(names)) {
      return;
    }
    if (isCacheOnly) {
      for (String name : names) {
        context
            .getQueues()
            .lookUpCachedName(name)
            .whenFinished(lookup -> finishLookup(name, lookup));
      }
      return;
    }
    UnreservedWaitTimer timer =
        new UnreservedWaitTimer(
            context.getLoop(),
            context.getRouter()::getAnyBrokerRoundTripMs,
            this::requireRetryMemory);
    for (String name : names) {
      Consumer<Lookup> listener =
          finished -> {
            if (++finishedCount == names.size()) {
              timer.cancel();
            }
            finishLookup(name, finished);
          };
      Lookup lookup = operation.lookUpName(name);
      registrations.add(new Registration(name, lookup, listener));
      lookup.whenFinished(listener);
    }
    if (context.getQueues().getMaxLookupAgeMs() > ResponseBudget.UNRESERVED_WAIT_MS) {
      sendBarrier(timer);
    }
  }

  private void finishLookup(String name, Lookup lookup) {
    budget.releaseDestinations(createQuotaKey(name));
    onFinished.accept(name, lookup);
  }

  /** A broker answers the lookups of known names before a later request for routing. */
  private void sendBarrier(UnreservedWaitTimer timer) {
    Request.Builder request = Request.newBuilder();
    request.getGetRoutingBuilder().addShardIds(RouteKeys.CONTROLLER_SHARD_ID);
    context
        .getRouter()
        .sendToAnyBroker(
            request,
            response -> {
              if (response.hasRouting()) {
                timer.expireNow();
              }
            });
  }

  private boolean tryAcquireQuotas(Set<String> names) {
    List<DestinationSet> acquiredKeys = new ArrayList<>();
    for (String name : names) {
      DestinationSet key = createQuotaKey(name);
      if (!budget.tryAcquireDestinations(key)) {
        acquiredKeys.forEach(budget::releaseDestinations);
        operation.fail(
            new TillerException(
                ErrorCode.OVERLOADED,
                "too many earlier HTTP requests wait for the lookup of queue \"" + name + "\""));
        return false;
      }
      acquiredKeys.add(key);
    }
    return true;
  }

  private void requireRetryMemory() {
    if (!budget.tryReserveRetryMemory()) {
      for (Registration registration : registrations) {
        if (!registration.lookup().isFinished()) {
          registration.lookup().removeListener(registration.listener());
          budget.releaseDestinations(createQuotaKey(registration.name()));
        }
      }
      operation.failWithoutRetryMemory("the lookup of a queue has no answer");
    }
  }

  private static DestinationSet createQuotaKey(String name) {
    return new DestinationSet(DestinationSet.Kind.LOOKUP, Set.of(name.hashCode()));
  }
}
