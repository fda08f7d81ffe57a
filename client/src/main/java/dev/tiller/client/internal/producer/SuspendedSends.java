package dev.tiller.client.internal.producer;

import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session's sends to queues whose IDs were refused. Its other sends pass them during the lookups.
 * Owned by the loop.
 */
final class SuspendedSends {
  interface Listener {
    /** Receives the sends of one queue in their order, with the failure of its lookup or null. */
    void onSendsResumed(List<PendingSend> sends, @Nullable TillerException lookupFailure);
  }

  private final ClientContext context;
  private final Listener listener;
  private final Map<String, List<PendingSend>> sendsByName = new LinkedHashMap<>(0);

  SuspendedSends(ClientContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
  }

  /** Looks up the only queue of {@code refused}, and keeps all its {@code sends} until then. */
  void suspendQueue(SendBatch refused, List<PendingSend> sends) {
    String name = refused.sends.get(0).staged.queue();
    sendsByName.put(name, new ArrayList<>(sends));
    new SendRerouter(context, refused, sends.stream(), failure -> onLookupEnded(name, failure))
        .startLookups();
  }

  /** Adds {@code send} and returns true if its queue is suspended. */
  boolean tryAdd(PendingSend send) {
    List<PendingSend> sends = isEmpty() ? null : sendsByName.get(send.staged.queue());
    return sends != null && sends.add(send);
  }

  boolean isEmpty() {
    return sendsByName.isEmpty();
  }

  Stream<PendingSend> streamSends() {
    return sendsByName.values().stream().flatMap(List::stream);
  }

  void clear() {
    sendsByName.clear();
  }

  private void onLookupEnded(String name, @Nullable TillerException failure) {
    if (failure == null) {
      resumeSends(name, null);
    } else {
      long delayMs = context.getRouter().getSettings().maxRetryDelayMs();
      context.getLoop().schedule(delayMs, () -> resumeSends(name, failure));
    }
  }

  private void resumeSends(String name, @Nullable TillerException failure) {
    List<PendingSend> sends = sendsByName.remove(name);
    if (sends != null) {
      listener.onSendsResumed(sends, failure);
    }
  }
}
