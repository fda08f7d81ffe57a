package dev.tiller.controller.service;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms changes that invalidate the brokers' caches. A version is confirmed once every shard has
 * logged it, after which no leader serves with an older cache. One round confirms all the changes
 * that wait. See journal/metadata-barrier.md. Owned by the shard's loop.
 */
final class MetadataBarrier {
  private record Wait(long version, Runnable onConfirmed) {}

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ShardCaller shards;
  private final EventLoop loop;
  private final int timeoutMs;

  /** One per unanswered call, which the broker bounds for each connection. */
  private final Set<Wait> waits = new LinkedHashSet<>();

  private long requestedVersion;
  private @Nullable BarrierRound round;

  /** Resumes the confirmation of the changes that an earlier leader committed. */
  MetadataBarrier(MetadataStore store, ShardCaller shards, EventLoop loop, int timeoutMs) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.shards = shards;
    this.loop = loop;
    this.timeoutMs = timeoutMs;
    requestedVersion =
        Stream.concat(
                metadata.getQueues().values().stream(), metadata.getTopics().values().stream())
            .mapToLong(QueueRecord::getSettingsVersion)
            .reduce(metadata.getLastDeletionVersion(), Math::max);
    startRoundIfNeeded();
  }

  /** Confirms a committed version, and runs one of the actions. A timeout cancels nothing. */
  void confirmVersion(long version, Runnable onConfirmed, Runnable onTimeout) {
    if (version <= getConfirmedVersion()) {
      onConfirmed.run();
      return;
    }
    Wait wait = new Wait(version, onConfirmed);
    waits.add(wait);
    loop.schedule(
        timeoutMs,
        () -> {
          if (waits.remove(wait)) {
            onTimeout.run();
          }
        });
    requestedVersion = Math.max(requestedVersion, version);
    startRoundIfNeeded();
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
      // The removal of a broker can raise the horizon, and starts no round itself.
      requestedVersion = Math.max(requestedVersion, metadata.getCluster().getTombstoneHorizon());
      startRoundIfNeeded();
      throw new RefusalException(
          FailureCode.UNAVAILABLE,
          "%s until %s confirms an earlier deletion"
              .formatted(consequence, describePendingShard()));
    }
  }

  String describePendingShard() {
    return round == null
        ? "every shard"
        : "shard " + metadata.getShardAt(round.getPendingKey()).getRoute().getShardId();
  }

  private long getConfirmedVersion() {
    return metadata.getCluster().getConfirmedVersion();
  }

  private void startRoundIfNeeded() {
    long version = requestedVersion;
    if (round != null || version <= getConfirmedVersion()) {
      return;
    }
    LogCatalogVersion request = LogCatalogVersion.newBuilder().setVersion(version).build();
    round = new BarrierRound(request, shards, loop, token -> onRoundCompleted(version, token));
    round.start(metadata);
  }

  private void onRoundCompleted(long version, long nextFencingToken) {
    round = null;
    ClusterRecord cluster = metadata.getCluster();
    store.putCluster(
        cluster.toBuilder()
            .setConfirmedVersion(version)
            .setMinFencingToken(Math.max(cluster.getMinFencingToken(), nextFencingToken)));
    for (Wait wait : List.copyOf(waits)) {
      if (wait.version() <= version && waits.remove(wait)) {
        wait.onConfirmed().run();
      }
    }
    startRoundIfNeeded();
  }
}
