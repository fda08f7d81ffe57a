package dev.tiller.controller.service;

import com.google.protobuf.ByteString;
import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.HeartbeatReply;
import dev.tiller.controller.wire.InternalResponse;
import dev.tiller.controller.wire.PlannedShard;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerResponse;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Holds each broker's heartbeat until there is news for it or the interval ends. The controller
 * thereby pushes metadata and commands without a connection of its own to any broker. Owned by the
 * shard's loop.
 */
final class HeartbeatResponder {
  private record HeldHeartbeat(Call call, EventLoop.Timer timer) {}

  private record PropagationWait(long version, long deadlineMs, Runnable action) {}

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final ShardOperations operations;
  private final EventLoop loop;
  private final ControlSettings settings;
  private final Map<Integer, HeldHeartbeat> heldHeartbeats = new TreeMap<>();

  /** One per unanswered call, which the broker bounds for each connection. */
  private final Deque<PropagationWait> propagationWaits = new ArrayDeque<>();

  private Map<Integer, List<PlannedShard>> plannedShards = Map.of();
  private long publishedVersion;
  private boolean publicationScheduled;

  HeartbeatResponder(
      MetadataStore store,
      ClusterObserver observer,
      ShardOperations operations,
      EventLoop loop,
      ControlSettings settings) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.observer = observer;
    this.operations = operations;
    this.loop = loop;
    this.settings = settings;
  }

  /** Sets the shards, by broker ID, that later replies announce. */
  void setPlannedShards(Map<Integer, List<PlannedShard>> plannedShards) {
    this.plannedShards = plannedShards;
  }

  /** Takes over the call of a heartbeat that the observer has recorded. */
  void holdHeartbeat(Call call, Heartbeat heartbeat) {
    int brokerId = heartbeat.getBrokerId();
    boolean missedPublication = heartbeat.getMetadataVersion() < publishedVersion;
    int holdMs =
        missedPublication ? settings.getCoalescingDelayMs() : settings.heartbeatIntervalMs();
    HeldHeartbeat superseded = heldHeartbeats.get(brokerId);
    if (superseded == null) {
      heldHeartbeats.put(
          brokerId,
          new HeldHeartbeat(call, loop.schedule(holdMs, () -> answerHeartbeat(brokerId))));
    } else {
      // The timer keeps running, so that frequent heartbeats cannot postpone the commands.
      heldHeartbeats.put(brokerId, new HeldHeartbeat(call, superseded.timer()));
      sendReply(superseded.call(), HeartbeatReply.newBuilder());
    }
  }

  /** Answers a broker's held heartbeat now, if there is one. */
  void answerHeartbeat(int brokerId) {
    HeldHeartbeat held = heldHeartbeats.remove(brokerId);
    if (held == null) {
      return;
    }
    held.timer().cancel();
    Heartbeat heartbeat = observer.getHeartbeat(brokerId);
    HeartbeatReply.Builder reply =
        HeartbeatReply.newBuilder()
            .addAllCommands(operations.createCommands(heartbeat))
            .addAllPlannedShards(plannedShards.getOrDefault(brokerId, List.of()));
    if (heartbeat.getMetadataVersion() < metadata.getVersion()) {
      reply.setMetadataPage(
          metadata.createPage(heartbeat.getMetadataVersion(), settings.metadataPageSize()));
    }
    if (brokerId == metadata.getShardAt(RouteKeys.CONTROLLER_KEY).getRoute().getLeaderId()) {
      metadata.getBrokers().stream()
          .map(BrokerRecord::getBrokerId)
          .filter(observer::isDown)
          .forEach(reply::addDownBrokerIds);
    }
    store.runWhenDurable(
        () -> {
          observer.getSlowBrokers().recordReply(brokerId);
          sendReply(held.call(), reply);
        });
  }

  /**
   * Pushes the metadata, and runs {@code action} once every broker that is not down has it, or
   * after the broker timeout. A deletion or revocation is then in effect when its caller learns of
   * it.
   */
  void runAfterPropagation(Runnable action) {
    propagationWaits.add(
        new PropagationWait(
            metadata.getVersion(), loop.getMonotonicMs() + settings.brokerTimeoutMs(), action));
    if (!publicationScheduled) {
      publicationScheduled = true;
      loop.execute(this::publishMetadata);
    }
  }

  private void publishMetadata() {
    publishedVersion = propagationWaits.getLast().version();
    long propagatedVersion = publishedVersion;
    for (BrokerRecord broker : metadata.getBrokers()) {
      int brokerId = broker.getBrokerId();
      long version = observer.getHeartbeat(brokerId).getMetadataVersion();
      if (version < publishedVersion && !observer.isDown(brokerId)) {
        propagatedVersion = Math.min(propagatedVersion, version);
        answerHeartbeat(brokerId);
      }
    }
    while (!propagationWaits.isEmpty()
        && isFinished(propagationWaits.getFirst(), propagatedVersion)) {
      propagationWaits.removeFirst().action().run();
    }
    publicationScheduled = !propagationWaits.isEmpty();
    if (publicationScheduled) {
      loop.schedule(settings.getCoalescingDelayMs(), this::publishMetadata);
    }
  }

  private boolean isFinished(PropagationWait wait, long propagatedVersion) {
    return wait.version() <= propagatedVersion || wait.deadlineMs() <= loop.getMonotonicMs();
  }

  private static void sendReply(Call call, HeartbeatReply.Builder reply) {
    ByteString encoded =
        InternalResponse.newBuilder().setHeartbeatReply(reply).build().toByteString();
    call.respond(
        Response.newBuilder().setController(ControllerResponse.newBuilder().setInternal(encoded)));
  }
}
