package dev.tiller.replication;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.raft.Membership;
import dev.tiller.raft.RaftMessage;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Role;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.PresenceReport;
import dev.tiller.replication.format.SilenceReport;
import io.micrometer.core.instrument.Counter;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Demotes a voter that neither other voter hears, once the feature level allows it. Owned by the
 * shard's loop.
 */
record DemotionDriver(
    int shardId,
    RaftNode node,
    IntSupplier featureLevel,
    AbsentPeers absentPeers,
    Counter demotions,
    BiConsumer<Integer, PeerMessage.Builder> messageSender) {
  private static final Logger LOG = LoggerFactory.getLogger(DemotionDriver.class);

  /** Call it at each tick. A leader has an entry for itself too, which nothing reads. */
  void recordExpectedPeers() {
    if (node.getRole() == Role.LEADER) {
      node.getMembership().getVotersList().forEach(absentPeers::recordExpectation);
    } else if (node.getLeaderId() != RaftNode.NO_REPLICA) {
      absentPeers.recordExpectation(node.getLeaderId());
    }
  }

  void updateDemotion() {
    Membership previous = node.getMembership();
    if (!isEnabled() || !node.updateDemotion(absentPeers::isAbsent)) {
      return;
    }
    Membership proposed = node.getMembership();
    if (!previous.hasDemotion()) {
      demotions.increment();
      LOG.info(
          "Demoting the silent broker {} in shard {}",
          proposed.getDemotion().getVoterId(),
          shardId);
    } else if (!proposed.hasDemotion()) {
      LOG.info("Promoting broker {} in shard {}", previous.getDemotion().getVoterId(), shardId);
    }
  }

  /** A successor that only follows this broker has expected no frames from the other voters. */
  void reportSilences(int successorId) {
    for (int voterId : node.getMembership().getVotersList()) {
      OptionalLong remainingMs = absentPeers.findRemainingMs(voterId);
      if (remainingMs.isPresent() && voterId != node.getLeaderId() && voterId != successorId) {
        SilenceReport.Builder report =
            SilenceReport.newBuilder().setVoterId(voterId).setRemainingMs(remainingMs.getAsLong());
        messageSender.accept(successorId, PeerMessage.newBuilder().setSilenceReport(report));
      }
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
