package dev.tiller.controller.service;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.shard.Call;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the feature level in two steps, both of which are in the metadata. It first raises the
 * required version. Once every broker has saved that, and so refuses brokers of the previous
 * release even after a restart, it raises the level. With one step, a follower could store a new
 * row, be rolled back to the previous release, and serve without it. Owned by the shard's loop.
 */
final class UpgradeFinalizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(UpgradeFinalizer.class);

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final EventLoop loop;
  private final ControlSettings settings;

  UpgradeFinalizer(
      MetadataStore store, ClusterObserver observer, EventLoop loop, ControlSettings settings) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.observer = observer;
    this.loop = loop;
    this.settings = settings;
  }

  /** Takes the first step, unless it has been taken or a broker may not support {@code level}. */
  void requireVersion(int level) {
    RefusalException.throwIfPresent(
        Validation.checkRange("feature_level", level, FeatureLevel.V4, FeatureLevel.MAX));
    if (metadata.getCluster().getRequiredVersion() >= level) {
      return;
    }
    List<Integer> downIds = listBrokerIds(brokerId -> !observer.isUp(brokerId));
    if (!downIds.isEmpty()) {
      throw new RefusalException(
          FailureCode.CONFLICT,
          "brokers %s are down; start them with the new release, or drain and remove them"
              .formatted(downIds));
    }
    List<Integer> outdatedIds =
        listBrokerIds(brokerId -> observer.getHeartbeat(brokerId).getMaxProtocolVersion() < level);
    if (!outdatedIds.isEmpty()) {
      throw new RefusalException(
          FailureCode.CONFLICT,
          "brokers %s still run the previous release; upgrade them first".formatted(outdatedIds));
    }
    LOGGER.info("Requiring protocol version {} of all brokers", level);
    store.putCluster(metadata.getCluster().toBuilder().setRequiredVersion(level));
  }

  /** Takes the second step if it is due. Call it after each heartbeat, on every leader. */
  void raiseLevelIfConfirmed() {
    int level = metadata.getCluster().getRequiredVersion();
    if (!metadata.hasFeatureLevel(level) && listUnconfirmedBrokerIds().isEmpty()) {
      LOGGER.info("Raising the feature level to {}", level);
      store.putCluster(metadata.getCluster().toBuilder().setFeatureLevel(level));
    }
  }

  /** Runs {@code action} after the second step, or fails {@code call} after the broker timeout. */
  void awaitLevel(Call call, Runnable action) {
    pollLevel(call, action, loop.getMonotonicMs() + settings.brokerTimeoutMs());
  }

  private void pollLevel(Call call, Runnable action, long deadlineMs) {
    if (metadata.hasFeatureLevel(metadata.getCluster().getRequiredVersion())) {
      action.run();
    } else if (loop.getMonotonicMs() < deadlineMs) {
      loop.schedule(settings.getCoalescingDelayMs(), () -> pollLevel(call, action, deadlineMs));
    } else {
      call.fail(
          FailureCode.OUTCOME_UNKNOWN,
          "the upgrade is recorded, and completes when brokers %s run the new release or are removed"
              .formatted(listUnconfirmedBrokerIds()));
    }
  }

  private List<Integer> listUnconfirmedBrokerIds() {
    int version = metadata.getCluster().getRequiredVersion();
    return listBrokerIds(
        brokerId -> observer.getHeartbeat(brokerId).getSavedRequiredVersion() < version);
  }

  private List<Integer> listBrokerIds(Predicate<Integer> filter) {
    return metadata.getBrokers().stream().map(BrokerRecord::getBrokerId).filter(filter).toList();
  }
}
