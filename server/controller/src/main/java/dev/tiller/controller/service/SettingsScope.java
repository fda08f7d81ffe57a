package dev.tiller.controller.service;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.shard.KeyRange;

/** Decides which shards must confirm a change of a queue's settings. */
final class SettingsScope {
  private SettingsScope() {}

  /** Returns {@code updated} with the versions of a change that is the next metadata record. */
  static QueueRecord setVersions(
      ClusterMetadata metadata, QueueRecord existing, QueueRecord updated) {
    long version = metadata.getVersion() + 1;
    boolean isLocal =
        getSharedSettings(existing).equals(getSharedSettings(updated))
            && (isLocal(existing)
                || existing.getSettingsVersion() <= metadata.getCluster().getConfirmedVersion());
    return updated.toBuilder()
        .setSettingsVersion(version)
        .setLocalSettingsVersion(isLocal ? version : 0)
        .build();
  }

  /** Returns the route keys whose shards must have logged the queue's settings version. */
  static KeyRange getRange(QueueRecord queue) {
    int queueId = queue.getQueue().getQueueId();
    return isLocal(queue)
        ? new KeyRange(RouteKeys.getQueueStart(queueId), RouteKeys.getQueueEnd(queueId))
        : ShardBarrier.ALL_KEYS;
  }

  private static boolean isLocal(QueueRecord queue) {
    return queue.getLocalSettingsVersion() == queue.getSettingsVersion();
  }

  /** Clears the settings that only a queue's own shards read, so a new setting counts as shared. */
  private static QueueSettings getSharedSettings(QueueRecord queue) {
    return queue.getQueue().getSettings().toBuilder()
        .clearLeaseMs()
        .clearMaxAttempts()
        .clearRetryBackoffMs()
        .clearMaxRetryBackoffMs()
        .clearMaxHoldMs()
        .clearStateTtlMs()
        .clearStateTtlGeneration()
        .clearMessageTtlMs()
        .clearMaxDeliveriesPerS()
        .clearIdempotencyWindowMs()
        .clearDeletionProtection()
        .build();
  }
}
