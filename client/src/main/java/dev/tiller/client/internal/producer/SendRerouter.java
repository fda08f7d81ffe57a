package dev.tiller.client.internal.producer;

import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.QueueDirectory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives sends the current IDs of their queues. They stay in their session, whose shard forwards
 * them, so they keep their order. Owned by the loop.
 */
final class SendRerouter {
  private static final long MAX_SHARED_LOOKUP_MS = 500;

  private final ClientContext context;
  private final SendBatch refusedBatch;
  private final Set<String> names;
  private final List<PendingSend> sends;
  private final Consumer<@Nullable TillerException> onFinished;
  private boolean ended;

  /**
   * Prepares to update the {@code sessionSends} that share a queue with {@code refusedBatch}. Then
   * {@code onFinished} receives null, or the failure of a lookup.
   */
  SendRerouter(
      ClientContext context,
      SendBatch refusedBatch,
      Stream<PendingSend> sessionSends,
      Consumer<@Nullable TillerException> onFinished) {
    this.context = context;
    this.refusedBatch = refusedBatch;
    this.onFinished = onFinished;
    names = refusedBatch.collectQueueNames();
    // The lookups say nothing about the queue of a send that is made after they have started.
    sends = sessionSends.filter(send -> names.contains(send.staged.queue())).toList();
  }

  void startLookups() {
    context.getQueues().updateNames(names, this::onNamesUpdated);
  }

  /**
   * Ends early if the lookups are slow, with the refused sends isolated. The shard then shows which
   * of their queues it refuses.
   */
  void scheduleIsolation() {
    long delayMs = Math.min(MAX_SHARED_LOOKUP_MS, context.getSettings().requestTimeoutMs() / 2);
    context.getLoop().schedule(delayMs, this::isolateUnlessEnded);
  }

  private void isolateUnlessEnded() {
    if (!ended) {
      ended = true;
      refusedBatch.sends.forEach(send -> send.isolated = true);
      onFinished.accept(null);
    }
  }

  private void onNamesUpdated() {
    if (ended) {
      return;
    }
    QueueDirectory queues = context.getQueues();
    if (refusedBatch.sends.stream()
        .noneMatch(send -> queues.hasLaterId(send.staged.queue(), send.getQueueId()))) {
      queues.verifyNames(names, this::onNamesVerified);
      return;
    }
    for (PendingSend send : sends) {
      if (queues.hasLaterId(send.staged.queue(), send.getQueueId())) {
        send.setQueueId(queues.findCachedId(send.staged.queue()), context.getRandom());
      }
    }
    ended = true;
    onFinished.accept(null);
  }

  private void onNamesVerified(Map<String, QueueDirectory.Lookup> lookups) {
    if (ended) {
      return;
    }
    TillerException failure = QueueDirectory.findVerificationFailure(lookups.values());
    if (failure == null) {
      for (PendingSend send : sends) {
        int queueId = Objects.requireNonNull(lookups.get(send.staged.queue())).getQueueId();
        send.queueVerified = true;
        if (queueId != send.getQueueId()) {
          send.setQueueId(queueId, context.getRandom());
        }
      }
    }
    ended = true;
    onFinished.accept(failure);
  }
}
