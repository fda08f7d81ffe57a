package dev.tiller.client.internal.producer;

import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.QueueDirectory;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives sends the current IDs of their queues. They stay in their session, whose shard forwards
 * them, so they keep their order.
 */
final class SendRerouter {
  private SendRerouter() {}

  /**
   * Updates the {@code sessionSends} that share a queue with {@code refusedBatch}. Then {@code
   * onFinished} receives null, or the failure of a lookup.
   */
  static void rerouteSends(
      ClientContext context,
      SendBatch refusedBatch,
      Stream<PendingSend> sessionSends,
      Consumer<@Nullable TillerException> onFinished) {
    Set<String> names =
        refusedBatch.sends.stream().map(send -> send.staged.queue()).collect(Collectors.toSet());
    // The lookups say nothing about the queue of a send that is made after they have started.
    List<PendingSend> sends =
        sessionSends.filter(send -> names.contains(send.staged.queue())).toList();
    QueueDirectory queues = context.getQueues();
    queues.updateNames(
        names,
        () -> {
          if (refusedBatch.sends.stream()
              .noneMatch(send -> queues.hasLaterId(send.staged.queue(), send.getQueueId()))) {
            verifyQueues(context, names, sends, onFinished);
            return;
          }
          for (PendingSend send : sends) {
            if (queues.hasLaterId(send.staged.queue(), send.getQueueId())) {
              send.setQueueId(queues.findCachedId(send.staged.queue()), context.getRandom());
            }
          }
          onFinished.accept(null);
        });
  }

  private static void verifyQueues(
      ClientContext context,
      Set<String> names,
      List<PendingSend> sends,
      Consumer<@Nullable TillerException> onFinished) {
    context
        .getQueues()
        .verifyNames(
            names,
            lookups -> {
              TillerException failure = QueueDirectory.findVerificationFailure(lookups.values());
              if (failure == null) {
                for (PendingSend send : sends) {
                  int queueId =
                      Objects.requireNonNull(lookups.get(send.staged.queue())).getQueueId();
                  send.queueVerified = true;
                  if (queueId != send.getQueueId()) {
                    send.setQueueId(queueId, context.getRandom());
                  }
                }
              }
              onFinished.accept(failure);
            });
  }
}
