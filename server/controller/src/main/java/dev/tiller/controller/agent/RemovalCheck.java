package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.ListReplicas;
import dev.tiller.controller.wire.ReplicaList;
import dev.tiller.protocol.RouteKeys;
import java.util.List;

/**
 * Delays a removed broker's exit until an only voter of the controller has saved the removal. Until
 * then, that voter needs this broker's answer after a restart. Owned by the agent's loop.
 */
final class RemovalCheck {
  private final AgentContext context;
  private final Runnable onSaved;

  RemovalCheck(AgentContext context, Runnable onSaved) {
    this.context = context;
    this.onSaved = onSaved;
  }

  void pollVoter() {
    ClusterMetadata metadata = context.metadata();
    List<Integer> voterIds =
        metadata.getShardAt(RouteKeys.CONTROLLER_KEY).getRoute().getReplicaIdsList();
    BrokerRecord voter = voterIds.size() == 1 ? metadata.findBroker(voterIds.get(0)) : null;
    if (voter == null) {
      onSaved.run();
      return;
    }
    context
        .client()
        .getAgent(voter.getAddress())
        .sendRequest(
            InternalRequest.newBuilder().setListReplicas(ListReplicas.getDefaultInstance()),
            response -> onAnswer(response.getReplicaList()),
            failure -> schedulePoll());
  }

  private void onAnswer(ReplicaList answer) {
    if (answer.hasSavedRemovalCount()
        && answer.getSavedRemovalCount() < context.metadata().countRemovedBrokers()) {
      schedulePoll();
    } else {
      onSaved.run();
    }
  }

  private void schedulePoll() {
    context.getLoop().schedule(context.getSettings().heartbeatIntervalMs() / 2, this::pollVoter);
  }
}
