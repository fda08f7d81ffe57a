package dev.tiller.client.internal.producer;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.routing.ShardLocation;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A producer with one session on each shard that it sends to, so that nothing is forwarded, except
 * the sends that {@link TopicOrder} has pinned.
 */
public final class AnonymousProducer extends AbstractProducer {
  private static final int MIN_TRIM_SIZE = 1024;

  private final RangeSessions rangeSessions;
  private final TopicOrder topicOrder;
  private final Map<Integer, SendSession> pinnedSessionsByShardId = new HashMap<>(0);

  /** The ID with which each queue's unresolved sends chose their sessions. */
  private final Map<String, Integer> routedQueueIds = new HashMap<>(4);

  private int trimSize = MIN_TRIM_SIZE;

  /** Creates a producer without sessions. */
  public AnonymousProducer(ClientContext context, SendBuffer buffer) {
    super(context, buffer, false);
    rangeSessions = new RangeSessions(context, tracker, this::onQueuesRecreated);
    topicOrder = new TopicOrder(this::streamUnresolvedSends, this::scheduleRouting);
  }

  @Override
  void onSendAccepted(PendingSend send) {
    topicOrder.addSend(send);
  }

  @Override
  @Nullable SendSession selectSession(PendingSend send) {
    long routeKey = send.message.routeKey();
    ShardLocation shard = context.getRouter().getTable().findShard(routeKey);
    if (shard == null) {
      return null;
    }
    if (send.pinned) {
      return selectPinnedSession(send, shard);
    }
    return tryRecordQueueId(send.staged.queue(), send.getQueueId())
        ? rangeSessions.selectSession(shard, routeKey)
        : null;
  }

  @Override
  Collection<SendSession> getSessions() {
    return Stream.concat(rangeSessions.streamSessions(), pinnedSessionsByShardId.values().stream())
        .toList();
  }

  @Override
  String getRoutingGroup(PendingSend send) {
    return send.pinned
        ? Objects.requireNonNull(Objects.requireNonNull(send.orderKey).routingGroup)
        : send.staged.queue();
  }

  private void onQueuesRecreated(Set<String> names) {
    routeSendsAgain(rangeSessions.takeSendsToRecreatedQueues(names));
  }

  /**
   * Returns false while the queue has unresolved sends with another ID, which a send through
   * another session could overtake.
   */
  private boolean tryRecordQueueId(String name, int queueId) {
    Integer routedId = routedQueueIds.get(name);
    if (routedId != null && routedId == queueId) {
      return true;
    }
    if (routedId != null
        && streamRangeSends()
            .anyMatch(send -> send.staged.queue().equals(name) && send.mayReachQueue(queueId))) {
      return false;
    }
    if (routedQueueIds.size() >= trimSize) {
      List<String> names = streamRangeSends().map(send -> send.staged.queue()).toList();
      routedQueueIds.keySet().retainAll(new HashSet<>(names));
      trimSize = MIN_TRIM_SIZE + 2 * names.size();
    }
    routedQueueIds.put(name, queueId);
    return true;
  }

  private Stream<PendingSend> streamRangeSends() {
    return rangeSessions.streamSessions().flatMap(SendSession::streamSends);
  }

  /** The session's shard forwards the sends to the key's other destinations, in their order. */
  private SendSession selectPinnedSession(PendingSend send, ShardLocation shard) {
    TopicOrder.Key key = Objects.requireNonNull(send.orderKey);
    if (key.session == null) {
      // A home key at the start of the range would make each forwarded send refresh the route.
      key.session =
          pinnedSessionsByShardId.computeIfAbsent(
              shard.getShardId(),
              unused -> new SendSession(context, tracker, send.message.routeKey()));
    }
    return key.session;
  }
}
