package dev.tiller.broker.request;

import dev.tiller.protocol.Responses;
import dev.tiller.shard.Call;
import dev.tiller.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Answers each {@code WatchLeader} of one loop's connections when its leader is lost. */
final class LeaderWatchers {
  private static final int POLL_INTERVAL_MS = 50;

  private record Leadership(int shardId, int leaderId) {}

  private final EventLoop loop;
  private final IntUnaryOperator leaderByShard;
  private final Map<Leadership, Map<RequestConnection, Call>> callsByLeadership =
      new LinkedHashMap<>();

  LeaderWatchers(EventLoop loop, IntUnaryOperator leaderByShard) {
    this.loop = loop;
    this.leaderByShard = leaderByShard;
  }

  /** A connection has one call per leadership: a repeated one answers its predecessor. */
  void addCall(ConnectionCall call) {
    Leadership leadership =
        new Leadership(call.getShardId(), call.getRequest().getWatchLeader().getLeaderId());
    if (leadership.leaderId() == 0 || hasEnded(leadership)) {
      call.respond(Responses.EMPTY);
      return;
    }
    if (callsByLeadership.isEmpty()) {
      loop.schedule(POLL_INTERVAL_MS, this::pollLeaders);
    }
    Map<RequestConnection, Call> calls =
        callsByLeadership.computeIfAbsent(leadership, unused -> new LinkedHashMap<>());
    Call replaced = calls.put(call.getConnection(), call);
    if (replaced != null) {
      replaced.respond(Responses.EMPTY);
    }
    call.releaseRequest();
    call.setDisconnectHandler(
        () -> {
          calls.remove(call.getConnection());
          call.respond(Responses.EMPTY);
        });
  }

  private void pollLeaders() {
    callsByLeadership.forEach(
        (leadership, calls) -> {
          if (hasEnded(leadership)) {
            List.copyOf(calls.values()).forEach(call -> call.respond(Responses.EMPTY));
            calls.clear();
          }
        });
    callsByLeadership.values().removeIf(Map::isEmpty);
    if (!callsByLeadership.isEmpty()) {
      loop.schedule(POLL_INTERVAL_MS, this::pollLeaders);
    }
  }

  private boolean hasEnded(Leadership leadership) {
    return leaderByShard.applyAsInt(leadership.shardId()) != leadership.leaderId();
  }
}
