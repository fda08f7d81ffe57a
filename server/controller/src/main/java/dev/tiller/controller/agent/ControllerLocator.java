package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.wire.LeaderChange;
import dev.tiller.protocol.wire.Request;
import java.util.List;
import java.util.Set;

/**
 * Sends requests to the controller's probable leader, which it finds from the metadata cache and
 * the replicas' hints. A {@code ShardRouter} would instead fetch the whole routing table after each
 * failure, from every broker at once. Owned by the agent's loop.
 */
final class ControllerLocator {
  private final ClusterMetadata metadata;
  private final ConnectionPool pool;
  private final String ownAddress;
  private int targetId;
  private int rotationCount;

  ControllerLocator(ClusterMetadata metadata, ConnectionPool pool, String ownAddress) {
    this.ownAddress = ownAddress;
    this.metadata = metadata;
    this.pool = pool;
    pool.setAdvertisedAddressTest(address -> metadata.findBrokerId(address) != 0);
  }

  /** Makes one attempt of a request. The metadata must not be empty. */
  void sendRequest(Request.Builder request, ResponseHandler handler) {
    if (targetId == 0) {
      targetId = getControllerShard().getRoute().getLeaderId();
    }
    int brokerId = targetId;
    BrokerRecord broker = metadata.findBroker(brokerId);
    // Any broker can stand in for a removed one: its refusal selects the next target.
    String address =
        (broker != null ? broker : metadata.getBrokers().iterator().next()).getAddress();
    handler.setTimeoutListener(() -> onTimeout(brokerId));
    pool.send(
        address,
        request,
        response -> {
          if (targetId == brokerId && Failures.isRetriable(response.getFailure().getCode())) {
            requestRelay(response.getFailure().getLeaderId(), address);
            chooseNextTarget(response.getFailure().getLeaderId());
          }
          handler.onResponse(response);
        });
  }

  /** Redirects the requests, including those that wait at the controller's deposed leader. */
  void applyLeaderChange(LeaderChange change) {
    BrokerRecord deposed = metadata.findBroker(change.getDeposedLeaderId());
    if (change.getShardId() == RouteKeys.CONTROLLER_SHARD_ID && deposed != null) {
      targetId = change.getLeaderId();
      pool.onLeaderDeposed(deposed.getAddress(), change.getShardId());
    }
  }

  /** A broker can answer pings while the loop of its controller replica is stalled. */
  private void onTimeout(int brokerId) {
    int memberCount = ClusterMetadata.listMembers(getControllerShard()).size();
    for (int count = 0; count < memberCount && targetId == brokerId; count++) {
      chooseNextTarget(0);
    }
  }

  private void requestRelay(int leaderId, String followerAddress) {
    BrokerRecord leader = metadata.findBroker(leaderId);
    if (leader != null) {
      pool.requestRelay(leaderId, leader.getAddress(), followerAddress);
    }
  }

  private void chooseNextTarget(int hintedLeaderId) {
    targetId = hintedLeaderId;
    Set<Integer> candidateIds = ClusterMetadata.listMembers(getControllerShard());
    // After a restart, this broker may hold a replica that its saved cache does not list.
    candidateIds.add(metadata.findBrokerId(ownAddress));
    List<Integer> memberIds = List.copyOf(candidateIds);
    for (int count = 0; count < memberIds.size() && !isReachable(targetId); count++) {
      targetId = memberIds.get(Math.floorMod(rotationCount++, memberIds.size()));
    }
  }

  private boolean isReachable(int brokerId) {
    BrokerRecord broker = metadata.findBroker(brokerId);
    return broker != null && !pool.isUnreachable(broker.getAddress());
  }

  private ShardRecord getControllerShard() {
    return metadata.getShardAt(RouteKeys.CONTROLLER_KEY);
  }
}
