package dev.tiller.broker.request;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.replication.ReplicaHost;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Delays {@code NOT_LEADER} while a local replica's election is in progress, so that the refusal
 * names the new leader and the caller's backoff does not grow. Owned by one loop.
 */
final class DelayedRefusals {
  private static final int POLL_INTERVAL_MS = 1;
  private static final int MAX_POLL_COUNT = 100;

  private final EventLoop loop;
  private final ReplicaHost host;
  private final Map<Integer, List<ConnectionCall>> callsByShard = new HashMap<>();

  DelayedRefusals(EventLoop loop, ReplicaHost host) {
    this.loop = loop;
    this.host = host;
  }

  /**
   * Returns whether refusals of the shard are waiting. A new call must then be refused too, since
   * it would overtake them.
   */
  boolean hasCalls(int shardId) {
    return !callsByShard.isEmpty() && callsByShard.containsKey(shardId);
  }

  void refuseCall(ConnectionCall call) {
    int shardId = call.getShardId();
    call.releaseRequest();
    boolean isFirst = !hasCalls(shardId);
    callsByShard.computeIfAbsent(shardId, unused -> new ArrayList<>()).add(call);
    if (isFirst) {
      pollElection(shardId, 0);
    }
  }

  private void pollElection(int shardId, int pollCount) {
    if (pollCount < MAX_POLL_COUNT && host.isElectionInProgress(loop, shardId)) {
      loop.schedule(POLL_INTERVAL_MS, () -> pollElection(shardId, pollCount + 1));
      return;
    }
    Failure failure =
        Failure.newBuilder()
            .setCode(FailureCode.NOT_LEADER)
            .setDetail("the broker does not lead shard " + shardId)
            .setLeaderId(host.getLeaderHint(shardId))
            .build();
    Objects.requireNonNull(callsByShard.remove(shardId)).forEach(call -> call.fail(failure));
  }
}
