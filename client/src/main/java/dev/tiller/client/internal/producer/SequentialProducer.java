package dev.tiller.client.internal.producer;

import dev.tiller.client.internal.ClientContext;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An anonymous producer with one session, on its first message's shard, that stops at a failure.
 */
public final class SequentialProducer extends AbstractProducer {
  private @Nullable SendSession session;

  /** Creates a producer without a session. */
  public SequentialProducer(ClientContext context, SendBuffer buffer) {
    super(context, buffer, true);
  }

  @Override
  SendSession selectSession(PendingSend send) {
    if (session == null) {
      session = new SendSession(context, tracker, send.message.getRouteKey());
    }
    return session;
  }

  @Override
  Collection<SendSession> getSessions() {
    return session == null ? List.of() : List.of(session);
  }
}
