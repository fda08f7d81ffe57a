package dev.tiller.client.internal.producer;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.routing.ShardLocation;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A producer with one session on each shard that it sends to, so that nothing is forwarded. */
public final class AnonymousProducer extends AbstractProducer {
  /** A session and the range of its shard when the session was created. */
  private record Assignment(SendSession session, long startKey, long endKey) {}

  private final Map<Integer, Assignment> assignmentsByShardId = new HashMap<>(4);

  /** Creates a producer without sessions. */
  public AnonymousProducer(ClientContext context, SendBuffer buffer) {
    super(context, buffer, false);
  }

  @Override
  @Nullable SendSession selectSession(PendingSend send) {
    ShardLocation shard = context.getRouter().getTable().findShard(send.message.getRouteKey());
    if (shard == null) {
      return null;
    }
    Assignment assignment = assignmentsByShardId.get(shard.getShardId());
    return assignment != null ? assignment.session() : createSession(shard, send.ordinal);
  }

  @Override
  Collection<SendSession> getSessions() {
    return assignmentsByShardId.values().stream().map(Assignment::session).toList();
  }

  /**
   * If the shard was split from one that has a session, earlier sends of the same keys may still be
   * on their way through that session. The new one must not overtake them.
   */
  private SendSession createSession(ShardLocation shard, long firstOrdinal) {
    long startKey = shard.getStartKey();
    SendSession session = new SendSession(context, tracker, startKey);
    for (Assignment earlier : assignmentsByShardId.values()) {
      if (earlier.startKey() < startKey && startKey < earlier.endKey()) {
        session.addBarrier(earlier.session(), firstOrdinal);
      }
    }
    assignmentsByShardId.put(
        shard.getShardId(), new Assignment(session, startKey, shard.getEndKey()));
    return session;
  }
}
