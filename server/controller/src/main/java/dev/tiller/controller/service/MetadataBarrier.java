package dev.tiller.controller.service;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.shard.KeyRange;
import dev.tiller.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Confirms changes that invalidate the brokers' caches. A version is confirmed once every shard has
 * logged it, after which no leader serves with an older cache. A change that only some shards use
 * waits only for those. See journal/metadata-barrier.md. Owned by the shard's loop.
 */
final class MetadataBarrier {
  private record Wait(long version, KeyRange range, Runnable onConfirmed) {}

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ShardBarrier barrier;
  private final EventLoop loop;
  private final int timeoutMs;

  /** One per unanswered call, which the broker bounds for each connection. */
  private final Set<Wait> waits = new LinkedHashSet<>();

  /** Resumes the confirmation of the changes that an earlier leader committed. */
  MetadataBarrier(MetadataStore store, ShardCaller shards, EventLoop loop, int timeoutMs) {
    this.store = store;
    this.metadata = store.getMetadata();

    this.loop = loop;
    this.timeoutMs = timeoutMs;
    // A deposed leader can see a drain end, but not the cuts that its successor has started.
    barrier =
        new ShardBarrier(
            store,
            shards,
            loop,
            getConfirmedVersion(),
            version ->
                LogCatalogVersion.newBuilder()
                    .setVersion(version)
                    .setDrainedGeneration(store.getCommittedCluster().getDrainedGeneration()),
            this::onRangeLogged);
    barrier.raiseNumber(
        Stream.concat(
                metadata.getQueues().values().stream(), metadata.getTopics().values().stream())
            .mapToLong(QueueRecord::getSettingsVersion)
            .reduce(metadata.getLastDeletionVersion(), Math::max));
  }

  /**
   * Has all shards log a committed version, and runs one of the actions. A timeout cancels nothing.
   *
   * @param range the route keys whose shards must have logged it before {@code onConfirmed} runs
   * @param onTimeout receives the description of a shard that has not
   */
  void confirmVersion(
      long version, KeyRange range, Runnable onConfirmed, Consumer<String> onTimeout) {
    barrier.raiseNumber(version);
    Wait wait = new Wait(version, range, onConfirmed);
    if (isConfirmed(wait)) {
      onConfirmed.run();
      return;
    }
    waits.add(wait);
    loop.schedule(
        timeoutMs,
        () -> {
          if (waits.remove(wait)) {
            onTimeout.accept(describePendingShard(version, range));
          }
        });
  }

  /** Has all shards log a committed version, and waits for none. */
  void spreadVersion(long version) {
    barrier.raiseNumber(version);
  }

  /**
   * Refuses a queue name whose deletion is unconfirmed. A shard could still store the new queue's
   * messages under the old ID, or issue a fencing token above those of the new queue.
   */
  void checkNameReusable(String name) {
    checkDeletionsConfirmed(
        tombstone -> hasQueueName(tombstone, name),
        Topics.describeName(name) + " cannot be created");
  }

  /**
   * Refuses to give a queue without a message TTL one while its last change is unconfirmed. That
   * may have removed a TTL, from whose start a shard that missed the removal would count the new
   * one.
   */
  void checkTtlRemovalConfirmed(QueueRecord queue) {
    int queueId = queue.getQueue().getQueueId();
    KeyRange range = new KeyRange(RouteKeys.getQueueStart(queueId), RouteKeys.getQueueEnd(queueId));
    long version = queue.getSettingsVersion();
    if (version > getConfirmedVersion() && barrier.findPendingShard(version, range) != null) {
      throw new RefusalException(
          FailureCode.UNAVAILABLE,
          "queue \"%s\" cannot get a message_ttl_ms until %s confirms its last change"
              .formatted(queue.getQueue().getName(), describePendingShard(version, range)));
    }
  }

  /** Call it before reporting a queue as absent, which a repeated deletion takes as its success. */
  void checkQueueAbsent(String name) {
    checkDeletionsConfirmed(
        tombstone -> hasQueueName(tombstone, name),
        Topics.describeName(name) + " may remain usable");
  }

  /** The same for a token. A tombstone of an earlier release has no name, so it matches any. */
  void checkTokenAbsent(String name) {
    checkDeletionsConfirmed(
        tombstone ->
            tombstone.hasToken()
                && (!tombstone.getToken().hasEntry()
                    || tombstone.getToken().getEntry().getName().equals(name)),
        "token \"" + name + "\" may remain usable");
  }

  private static boolean hasQueueName(MetadataRecord record, String name) {
    return record.getQueue().getQueue().getName().equals(name);
  }

  private void checkDeletionsConfirmed(Predicate<MetadataRecord> filter, String consequence) {
    long confirmedVersion = getConfirmedVersion();
    if (metadata.getCluster().getTombstoneHorizon() > confirmedVersion
        || metadata.getTombstones().tailMap(confirmedVersion, false).values().stream()
            .anyMatch(filter)) {
      // The removal of a broker can raise the horizon, and starts no barrier itself.
      barrier.raiseNumber(metadata.getCluster().getTombstoneHorizon());
      throw new RefusalException(
          FailureCode.UNAVAILABLE,
          "%s until %s confirms an earlier deletion"
              .formatted(
                  consequence, describePendingShard(confirmedVersion + 1, ShardBarrier.ALL_KEYS)));
    }
  }

  private String describePendingShard(long version, KeyRange range) {
    ShardRecord shard = barrier.findPendingShard(version, range);
    return shard == null ? "every shard" : "shard " + shard.getRoute().getShardId();
  }

  private long getConfirmedVersion() {
    return metadata.getCluster().getConfirmedVersion();
  }

  private boolean isConfirmed(Wait wait) {
    return wait.version() <= getConfirmedVersion()
        || (!wait.range().equals(ShardBarrier.ALL_KEYS)
            && barrier.findPendingShard(wait.version(), wait.range()) == null);
  }

  private void onRangeLogged(KeyRange range) {
    ClusterRecord cluster = metadata.getCluster();
    if (barrier.getLoggedNumber() > cluster.getConfirmedVersion()) {
      store.putCluster(
          cluster.toBuilder()
              .setConfirmedVersion(barrier.getLoggedNumber())
              .setMinFencingToken(
                  Math.max(cluster.getMinFencingToken(), barrier.getMaxNextToken())));
    }
    for (Wait wait : List.copyOf(waits)) {
      if (wait.range().overlaps(range) && isConfirmed(wait) && waits.remove(wait)) {
        wait.onConfirmed().run();
      }
    }
  }
}
