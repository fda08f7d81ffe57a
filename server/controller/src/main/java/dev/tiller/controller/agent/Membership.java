package dev.tiller.controller.agent;

import com.google.protobuf.ByteString;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.controller.wire.ShardRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * A broker's ID and metadata cache, and their durable copy. Owned by the agent's loop, except for
 * {@link #getBrokerId}.
 */
final class Membership {
  private final AgentConfiguration configuration;
  private final AgentEnvironment environment;
  private final ClusterMetadata metadata;
  private final Runnable onTopologyChanged;
  private final List<Runnable> joinActions = new ArrayList<>();
  private int assignedBrokerId;
  private volatile int durableBrokerId;
  private int lastSavedBrokerId;
  private int savedRequiredVersion;
  private boolean isProvisional;
  private boolean isIdDiscarded;
  private boolean saveScheduled;
  private long nextSaveMs = Long.MIN_VALUE;

  Membership(
      AgentConfiguration configuration,
      AgentEnvironment environment,
      ClusterMetadata metadata,
      Runnable onTopologyChanged) {
    this.configuration = configuration;
    this.environment = environment;
    this.metadata = metadata;
    this.onTopologyChanged = onTopologyChanged;
    ByteString encoded = environment.localRecords().getRecord(RecordKeys.MEMBERSHIP_RECORD_NAME);
    if (encoded != null) {
      restoreMembership(encoded);
    }
  }

  /** Returns the broker's ID once that is durable, and 0 before. */
  int getBrokerId() {
    return durableBrokerId;
  }

  /** Returns the highest broker ID that the durable copy has issued, or 0 if it is provisional. */
  int getLastSavedBrokerId() {
    return lastSavedBrokerId;
  }

  /** Returns the protocol version that this broker requires of its peers even after a restart. */
  int getSavedRequiredVersion() {
    return savedRequiredVersion;
  }

  void onRefreshedFromController() {
    if (isProvisional && metadata.findBroker(assignedBrokerId) != null) {
      isProvisional = false;
      saveMembership();
    }
  }

  /** Returns whether the ID came from a peer's cache, and the controller has not confirmed it. */
  boolean isProvisional() {
    return isProvisional;
  }

  /** Removes the ID from the durable copy, so that the next process joins as a new broker. */
  void discardSavedId(Runnable onSaved) {
    isIdDiscarded = true;
    saveMembership(onSaved);
  }

  boolean hasAssignedId() {
    return assignedBrokerId != 0;
  }

  /** Runs {@code action} once the broker's ID is durable, in order of registration. */
  void runWhenJoined(Runnable action) {
    if (durableBrokerId != 0) {
      action.run();
    } else {
      joinActions.add(action);
    }
  }

  /**
   * Takes the ID that the metadata lists for this broker's address. Returns whether it has one.
   *
   * @param isFromPeerCache whether the metadata came only from other brokers' caches
   */
  boolean adoptListedId(boolean isFromPeerCache) {
    int listedId = metadata.findBrokerId(configuration.address());
    if (assignedBrokerId == 0 && listedId != 0 && !(isFromPeerCache && isDrained(listedId))) {
      assignedBrokerId = listedId;
      isProvisional = isFromPeerCache;
      saveMembership();
    }
    return assignedBrokerId != 0;
  }

  /** No shard waits for a drained broker, and the controller may have removed it since. */
  private boolean isDrained(int brokerId) {
    BrokerRecord broker = metadata.findBroker(brokerId);
    return broker != null
        && broker.getDraining()
        && metadata.getShards().stream()
            .noneMatch(shard -> ClusterMetadata.listMembers(shard).contains(brokerId));
  }

  void applyUpdate(MetadataUpdate update) {
    boolean needsSave = !update.records().stream().allMatch(this::changesOnlyHints);
    int previousLastBrokerId = metadata.getCluster().getLastBrokerId();
    int previousBrokerCount = metadata.getBrokers().size();
    ClusterRecord previousCluster = metadata.getCluster();
    if (!metadata.applyUpdate(update)) {
      return;
    }
    boolean hasNewLevel =
        metadata.getCluster().getRequiredVersion() > previousCluster.getRequiredVersion()
            || metadata.getCluster().getFeatureLevel() > previousCluster.getFeatureLevel();
    if (assignedBrokerId != 0
        && (hasNewLevel
            || metadata.getCluster().getLastBrokerId() > previousLastBrokerId
            || metadata.getBrokers().size() < previousBrokerCount)) {
      // Moves to a new broker wait for this.
      saveMembership();
    } else if (assignedBrokerId != 0 && needsSave) {
      scheduleSave();
    }
    if (hasNewLevel
        || update.records().stream().anyMatch(record -> record.hasShard() || record.hasBroker())) {
      onTopologyChanged.run();
    }
  }

  /** A new leader or move target is not worth rewriting a cache of megabytes. */
  private boolean changesOnlyHints(MetadataRecord record) {
    ShardRecord shard = record.getShard();
    ShardRecord cached = metadata.findShard(shard.getRoute().getShardId());
    return record.hasShard()
        && cached != null
        && cached.getRoute().getEndKey() == shard.getRoute().getEndKey()
        && cached.getMembershipIndex() == shard.getMembershipIndex()
        && cached.getAwaitingBootstrap() == shard.getAwaitingBootstrap();
  }

  private void restoreMembership(ByteString encoded) {
    SavedMembership saved = SavedMemberships.parseRecord(encoded);
    if (!saved.getAddress().equals(configuration.address())) {
      throw new IllegalArgumentException(
          "the advertised address is %s but the data directory belongs to broker %d at %s"
              .formatted(configuration.address(), saved.getBrokerId(), saved.getAddress()));
    }
    metadata.applyUpdate(new MetadataUpdate(saved.getRecordsList(), true));
    isProvisional = saved.getProvisional();
    lastSavedBrokerId = getLastConfirmedBrokerId();
    savedRequiredVersion = metadata.getCluster().getRequiredVersion();
    assignedBrokerId = saved.getBrokerId();
    durableBrokerId = assignedBrokerId;
  }

  private void scheduleSave() {
    if (!saveScheduled) {
      saveScheduled = true;
      long nowMs = environment.loop().getMonotonicMs();
      environment.loop().schedule(Math.max(nowMs, nextSaveMs) - nowMs, this::runScheduledSave);
    }
  }

  private void runScheduledSave() {
    saveScheduled = false;
    saveMembership();
  }

  private int getLastConfirmedBrokerId() {
    return isProvisional ? 0 : metadata.getCluster().getLastBrokerId();
  }

  private void saveMembership() {
    saveMembership(() -> {});
  }

  private void saveMembership(Runnable onSaved) {
    int lastBrokerId = getLastConfirmedBrokerId();
    int requiredVersion = metadata.getCluster().getRequiredVersion();
    nextSaveMs =
        environment.loop().getMonotonicMs() + configuration.settings().cacheSaveIntervalMs();
    SavedMembership saved =
        SavedMembership.newBuilder()
            .setBrokerId(isIdDiscarded ? 0 : assignedBrokerId)
            .setAddress(configuration.address())
            .setProvisional(isProvisional)
            .addAllRecords(metadata.listRecords())
            .build();
    environment.runWhenComplete(
        environment
            .localRecords()
            .putRecord(RecordKeys.MEMBERSHIP_RECORD_NAME, saved.toByteString()),
        unused -> {
          lastSavedBrokerId = Math.max(lastSavedBrokerId, lastBrokerId);
          savedRequiredVersion = Math.max(savedRequiredVersion, requiredVersion);
          durableBrokerId = assignedBrokerId;
          joinActions.forEach(Runnable::run);
          joinActions.clear();
          onSaved.run();
        });
  }
}
