package dev.tiller.replication;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Role;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.PresenceReport;
import io.micrometer.core.instrument.Counter;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;

/**
 * Demotes a voter that neither other voter hears, once the feature level allows it. Owned by the
 * shard's loop.
 */
record DemotionDriver(
    RaftNode node,
    IntSupplier featureLevel,
    Counter demotions,
    BiConsumer<Integer, PeerMessage.Builder> messageSender) {

  void updateDemotion() {
    boolean wasDemoted = node.getMembership().hasDemotion();
    if (isEnabled() && node.updateDemotion() && !wasDemoted) {
      demotions.increment();
    }
  }

  /** A voter that lacks only its link to the leader would form a quorum with this follower. */
  void onRaftMessage(RaftMessage message) {
    if (message.isPreVoteRequest()
        && node.getRole() == Role.FOLLOWER
        && node.getLeaderId() != RaftNode.NO_REPLICA
        && isEnabled()) {
      messageSender.accept(
          node.getLeaderId(),
          PeerMessage.newBuilder()
              .setPresenceReport(PresenceReport.newBuilder().setVoterId(message.senderId())));
    }
  }

  /** A demotion proves the level, of which this broker's copy may lag. */
  private boolean isEnabled() {
    return featureLevel.getAsInt() >= FeatureLevel.V4 || node.getMembership().hasDemotion();
  }
}
