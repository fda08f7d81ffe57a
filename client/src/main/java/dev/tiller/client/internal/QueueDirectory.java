package dev.tiller.client.internal;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LookupQueue;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Resolves the catalog names of queues and topics to IDs and caches them. Owned by the loop. */
public final class QueueDirectory {
  /** A full cache is cleared. */
  private static final int MAX_CACHED_QUEUES = 1 << 20;

  /** Bounds the cache of a proxy's client, of which a broker has many. */
  private static final int MAX_PROXY_CACHED_QUEUES = 4;

  /** See {@link #resolveRecentName}. */
  public static final long MAX_RECENT_AGE_MS = 20;

  /** Exceeds a usual failover, which therefore causes no lookups. */
  private static final long MIN_STALL_MS = 2000;

  /** {@link #checkForLaterId} starts no lookup while this many are unfinished. */
  private static final int MAX_STALL_LOOKUPS = 256;

  private final EventLoop loop;
  private final ShardRouter router;
  private final long timeoutMs;
  private final Map<String, Lookup> resolvedLookups = new HashMap<>();
  private final Map<String, Lookup> pendingLookups = new HashMap<>();

  /** Has every unfinished lookup, the oldest first. */
  private final Set<Lookup> unfinishedLookups = new LinkedHashSet<>();

  private volatile boolean cacheEnabled = true;

  /** The pending or finished resolution of one name. */
  public static final class Lookup {
    private final boolean verified;
    private @Nullable List<Consumer<Lookup>> listeners = new ArrayList<>(1);
    private int queueId = RouteKeys.MISSING_QUEUE_ID;
    private @Nullable TillerException failure;
    private long startTimeMs;

    /** Kept only by a proxy's client. */
    private QueueDescriptor descriptor = QueueDescriptor.getDefaultInstance();

    /** A caller has joined after the request was sent, so the response may predate its call. */
    private boolean joined;

    private Lookup(boolean verified) {
      this.verified = verified;
    }

    public boolean isFinished() {
      return listeners == null;
    }

    /** Returns whether the lookup has found that no queue has the name. */
    public boolean isQueueMissing() {
      return failure != null && failure.getCode() == ErrorCode.QUEUE_NOT_FOUND;
    }

    /**
     * Returns the ID, or {@link RouteKeys#MISSING_QUEUE_ID} if the lookup is pending or has failed.
     */
    public int getQueueId() {
      return queueId;
    }

    public QueueDescriptor getDescriptor() {
      return descriptor;
    }

    public @Nullable TillerException getFailure() {
      return failure;
    }

    /** Runs {@code listener} when the lookup finishes, or inline if it has. */
    public void whenFinished(Consumer<Lookup> listener) {
      if (listeners == null) {
        listener.accept(this);
      } else {
        listeners.add(listener);
      }
    }

    void removeListener(Consumer<Lookup> listener) {
      if (listeners != null) {
        listeners.remove(listener);
      }
    }

    private void notifyListeners() {
      List<Consumer<Lookup>> waitingListeners = listeners;
      listeners = null;
      if (waitingListeners != null) {
        waitingListeners.forEach(listener -> listener.accept(this));
      }
    }
  }

  QueueDirectory(EventLoop loop, ShardRouter router, long timeoutMs) {
    this.loop = loop;
    this.router = router;
    this.timeoutMs = timeoutMs;
  }

  /** Returns the cached ID, which may be that of a deleted queue, or else asks a broker. */
  public Lookup resolveName(String name) {
    Lookup lookup = resolvedLookups.get(name);
    return lookup != null ? lookup : refreshName(name);
  }

  /**
   * Does {@link #resolveName}, but a proxy's client, which may idle for long, needs a recent ID.
   */
  public Lookup resolveDestination(String name) {
    return cacheEnabled ? resolveName(name) : resolveRecentName(name);
  }

  /**
   * Returns whether the cached ID of {@code name} is that of a later queue than {@code queueId}.
   */
  public boolean hasLaterId(String name, int queueId) {
    int cachedId = findCachedId(name);
    return cachedId != RouteKeys.MISSING_QUEUE_ID
        && queueId != RouteKeys.MISSING_QUEUE_ID
        && RouteKeys.toQueueNumber(cachedId) > RouteKeys.toQueueNumber(queueId);
  }

  /**
   * Does {@link #hasLaterId} for a send of {@code sendTimeMs} whose shard is unavailable. Once the
   * send has stalled, this refreshes an ID that predates it, which a later call then sees.
   */
  public boolean checkForLaterId(String name, int queueId, long sendTimeMs) {
    if (hasLaterId(name, queueId)) {
      return true;
    }
    Lookup lookup = resolvedLookups.get(name);
    if (cacheEnabled
        && loop.getMonotonicMs() - sendTimeMs >= MIN_STALL_MS
        && (lookup == null || lookup.startTimeMs <= sendTimeMs)
        && !pendingLookups.containsKey(name)
        && unfinishedLookups.size() < MAX_STALL_LOOKUPS) {
      refreshName(name);
    }
    return false;
  }

  /** Drops a cached ID after a send has timed out, since only its former shard may be down. */
  public void onSendFailed(String name, TillerException failure) {
    if (failure.getCode() == ErrorCode.UNAVAILABLE
        || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      invalidateName(name);
    }
  }

  /** Returns the cached ID, or {@link RouteKeys#MISSING_QUEUE_ID}. */
  public int findCachedId(String name) {
    Lookup lookup = resolvedLookups.get(name);
    return lookup == null ? RouteKeys.MISSING_QUEUE_ID : lookup.queueId;
  }

  /** Returns the number of cached IDs. */
  public int getCachedCount() {
    return resolvedLookups.size();
  }

  /**
   * Does {@link #refreshName}, unless a successful lookup has started within {@link
   * #MAX_RECENT_AGE_MS}. Successive requests of a proxy's callers thus save a round trip.
   */
  public Lookup resolveRecentName(String name) {
    Lookup lookup = resolvedLookups.get(name);
    return lookup != null && !cacheEnabled && isRecent(lookup) ? lookup : refreshName(name);
  }

  /**
   * Does {@link #resolveRecentName}, but joins no older request, whose descriptor could predate a
   * change of settings that the caller has seen.
   */
  public Lookup resolveRecentDescriptor(String name) {
    Lookup pendingLookup = pendingLookups.get(name);
    return pendingLookup == null || isRecent(pendingLookup)
        ? resolveRecentName(name)
        : startLookup(name, false);
  }

  private boolean isRecent(Lookup lookup) {
    return loop.getMonotonicMs() - lookup.startTimeMs < MAX_RECENT_AGE_MS;
  }

  /** Asks a broker, or joins a request that is in flight. */
  public Lookup refreshName(String name) {
    Lookup pendingLookup = pendingLookups.get(name);
    if (pendingLookup != null) {
      pendingLookup.joined = true;
      return pendingLookup;
    }
    Lookup lookup = startLookup(name, false);
    if (!lookup.isFinished()) {
      pendingLookups.put(name, lookup);
    }
    return lookup;
  }

  /**
   * Asks for the controller's current answer, because a shard has refused an ID as deleted. If it
   * refuses this one too, the queue was missing at some time after this call. The request is not
   * shared, so no other caller waits for the controller.
   */
  public Lookup verifyName(String name) {
    return startLookup(name, true);
  }

  /** Does {@link #verifyName} for at least one name, and passes on the finished lookups. */
  public void verifyNames(Set<String> names, Consumer<Map<String, Lookup>> callback) {
    lookUpNames(names, true, callback);
  }

  /**
   * Updates the cached IDs of at least one name from a broker's cache, which needs no controller.
   * An ID that has risen is worth an attempt before {@link #verifyNames}.
   */
  public void updateNames(Set<String> names, Runnable onFinished) {
    lookUpNames(names, false, unused -> onFinished.run());
  }

  private void lookUpNames(
      Set<String> names, boolean verified, Consumer<Map<String, Lookup>> callback) {
    Map<String, Lookup> lookups = new HashMap<>();
    for (String name : names) {
      startLookup(name, verified)
          .whenFinished(
              lookup -> {
                lookups.put(name, lookup);
                if (lookups.size() == names.size()) {
                  callback.accept(lookups);
                }
              });
    }
  }

  /**
   * Returns why one of the results of {@link #verifyNames} lacks the controller's answer, or null.
   */
  public static @Nullable TillerException findVerificationFailure(Collection<Lookup> lookups) {
    return lookups.stream()
        .filter(lookup -> lookup.failure != null && !lookup.isQueueMissing())
        .findFirst()
        .map(Lookup::getFailure)
        .orElse(null);
  }

  /** Returns whether the failure of a lookup may be gone at the next one. */
  public static boolean isTransient(@Nullable TillerException failure) {
    return failure != null
        && (failure.getCode() == ErrorCode.UNAVAILABLE
            || failure.getCode() == ErrorCode.OVERLOADED);
  }

  /** Keeps only the latest few IDs from now on. Callable on any thread. */
  public void disableCache() {
    cacheEnabled = false;
  }

  int getUnfinishedLookupCount() {
    return unfinishedLookups.size();
  }

  /** Returns the age of the oldest unfinished lookup, or 0. */
  long getMaxLookupAgeMs() {
    return unfinishedLookups.isEmpty()
        ? 0
        : loop.getMonotonicMs() - unfinishedLookups.iterator().next().startTimeMs;
  }

  /** Drops a cached ID, because its queue was or may have been deleted. */
  public void invalidateName(String name) {
    resolvedLookups.remove(name);
  }

  /**
   * Asks a broker for a valid name, without a wait for the controller. A name that its cache lacks
   * gets {@code UNAVAILABLE}.
   */
  Lookup lookUpCachedName(String name) {
    Lookup lookup = new Lookup(false);
    lookup.startTimeMs = loop.getMonotonicMs();
    router.callAnyBroker(
        Request.newBuilder()
            .setLookupQueue(LookupQueue.newBuilder().setName(name).setCacheOnly(true)),
        timeoutMs,
        (response, earlierOutcomeUnknown) ->
            finishLookup(
                name,
                lookup,
                response.getFailure().getCode() == FailureCode.QUEUE_NOT_FOUND
                    ? createUnknownNameResponse(name)
                    : response));
    return lookup;
  }

  private static Response createUnknownNameResponse(String name) {
    String text = "too many lookups wait for the controller to add one for queue \"" + name + "\"";
    return Response.newBuilder().setFailure(Failures.create(FailureCode.UNAVAILABLE, text)).build();
  }

  private Lookup startLookup(String name, boolean verified) {
    Lookup lookup = new Lookup(verified);
    Failure invalidName = Topics.checkCatalogName(name);
    if (invalidName != null) {
      lookup.failure = Errors.toException(invalidName);
      lookup.notifyListeners();
      return lookup;
    }
    lookup.startTimeMs = loop.getMonotonicMs();
    unfinishedLookups.add(lookup);
    sendLookup(name, lookup, loop.getMonotonicMs() + timeoutMs);
    return lookup;
  }

  private void sendLookup(String name, Lookup lookup, long deadlineMs) {
    router.callAnyBroker(
        Request.newBuilder()
            .setLookupQueue(LookupQueue.newBuilder().setName(name).setVerify(lookup.verified)),
        Math.max(1, deadlineMs - loop.getMonotonicMs()),
        (response, earlierOutcomeUnknown) -> {
          pendingLookups.remove(name, lookup);
          if (lookup.joined && response.getFailure().getCode() == FailureCode.QUEUE_NOT_FOUND) {
            // That caller may have created the queue since. No caller can join this second request.
            lookup.joined = false;
            sendLookup(name, lookup, deadlineMs);
          } else {
            finishLookup(name, lookup, response);
          }
        });
  }

  private void finishLookup(String name, Lookup lookup, Response response) {
    unfinishedLookups.remove(lookup);
    if (response.hasFailure()) {
      lookup.failure = Errors.toReadException(response.getFailure());
      if (response.getFailure().getCode() == FailureCode.QUEUE_NOT_FOUND) {
        invalidateName(name);
      }
    } else {
      if (resolvedLookups.size() >= (cacheEnabled ? MAX_CACHED_QUEUES : MAX_PROXY_CACHED_QUEUES)) {
        resolvedLookups.clear();
      }
      if (!cacheEnabled) {
        // The response's name would keep its frame in memory.
        lookup.descriptor = response.getQueue().toBuilder().setName(name).build();
      }
      lookup.queueId = response.getQueue().getQueueId();
      // A delayed response or a stale broker must not restore the ID of a deleted queue.
      resolvedLookups.merge(
          name,
          lookup,
          BinaryOperator.maxBy(
              Comparator.<Lookup>comparingInt(value -> RouteKeys.toQueueNumber(value.queueId))
                  .thenComparingLong(value -> value.startTimeMs)));
    }
    lookup.notifyListeners();
  }
}
