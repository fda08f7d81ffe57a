package dev.tiller.client.internal.producer;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.routing.ShardLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A producer with one session on each shard that it sends to, so that nothing is forwarded. */
public final class AnonymousProducer extends AbstractProducer {
  /** A session and the range of its shard when the session was created. */
  private record Assignment(SendSession session, long startKey, long endKey) {
    boolean containsKey(long routeKey) {
      return startKey <= routeKey && routeKey < endKey;
    }
  }

  private static final int MIN_TRIM_SIZE = 1024;

  private final Map<Integer, Assignment> assignmentsByShardId = new HashMap<>(4);

  /** The ID with which each queue's unresolved sends chose their sessions. */
  private final Map<String, Integer> routedQueueIds = new HashMap<>(4);

  private int trimSize = MIN_TRIM_SIZE;

  /** Creates a producer without sessions. */
  public AnonymousProducer(ClientContext context, SendBuffer buffer) {
    super(context, buffer, false);
  }

  @Override
  @Nullable SendSession selectSession(PendingSend send) {
    ShardLocation shard = context.getRouter().getTable().findShard(send.message.routeKey());
    if (shard == null || !tryRecordQueueId(send.staged.queue(), send.getQueueId())) {
      return null;
    }
    Assignment assignment = assignmentsByShardId.get(shard.getShardId());
    return assignment != null ? assignment.session() : createSession(shard);
  }

  @Override
  Collection<SendSession> getSessions() {
    return assignmentsByShardId.values().stream().map(Assignment::session).toList();
  }

  @Override
  String getRoutingGroup(PendingSend send) {
    return send.staged.queue();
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
    if (routedId != null && streamUnresolvedNames().anyMatch(name::equals)) {
      return false;
    }
    if (routedQueueIds.size() >= trimSize) {
      List<String> names = streamUnresolvedNames().toList();
      routedQueueIds.keySet().retainAll(new HashSet<>(names));
      trimSize = MIN_TRIM_SIZE + 2 * names.size();
    }
    routedQueueIds.put(name, queueId);
    return true;
  }

  private Stream<String> streamUnresolvedNames() {
    return getSessions().stream()
        .flatMap(SendSession::streamSends)
        .map(send -> send.staged.queue());
  }

  /**
   * If the shard was split from one that has a session, earlier sends of the same keys may still be
   * on their way through that session. The new one must not overtake them. It takes over those that
   * have not been transmitted, which the overloaded parent would otherwise have to forward.
   */
  private SendSession createSession(ShardLocation shard) {
    long startKey = shard.getStartKey();
    SendSession session = new SendSession(context, tracker, startKey);
    Assignment assignment = new Assignment(session, startKey, shard.getEndKey());
    List<SendSession> predecessors =
        assignmentsByShardId.values().stream()
            .filter(earlier -> earlier.containsKey(startKey))
            .map(Assignment::session)
            .toList();
    assignmentsByShardId.put(shard.getShardId(), assignment);
    if (predecessors.stream().anyMatch(SendSession::hasReroutedSends)) {
      predecessors.forEach(predecessor -> session.addBarrier(predecessor, send -> true));
      return session;
    }
    Predicate<PendingSend> isInRange = send -> assignment.containsKey(send.message.routeKey());
    List<PendingSend> takenSends = new ArrayList<>();
    for (SendSession predecessor : predecessors) {
      takenSends.addAll(predecessor.takeWaitingSends(isInRange));
      session.addBarrier(predecessor, isInRange);
    }
    takenSends.sort(Comparator.comparingLong(send -> send.routingOrdinal));
    takenSends.forEach(session::enqueueSend);
    return session;
  }
}
