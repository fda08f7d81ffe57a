package dev.tiller.client.internal.producer;

import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.QueueDirectory;
import java.util.List;
import java.util.Map;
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
   * Tells {@code callback} whether the controller has confirmed that an ID of {@code batch} is
   * outdated.
   */
  static void checkQueueIds(ClientContext context, SendBatch batch, Consumer<Boolean> callback) {
    context
        .getQueues()
        .verifyNames(
            listQueueNames(batch),
            lookups -> {
              boolean isOutdated =
                  QueueDirectory.findVerificationFailure(lookups.values()) == null
                      && batch.sends.stream()
                          .anyMatch(send -> send.getQueueId() != getVerifiedId(lookups, send));
              if (isOutdated) {
                // The cache prefers the higher ID, which a restore can have lost.
                lookups.keySet().forEach(context.getQueues()::invalidateName);
              }
              callback.accept(isOutdated);
            });
  }

  private static Set<String> listQueueNames(SendBatch batch) {
    return batch.sends.stream().map(send -> send.staged.queue()).collect(Collectors.toSet());
  }

  private static int getVerifiedId(Map<String, QueueDirectory.Lookup> lookups, PendingSend send) {
    return Objects.requireNonNull(lookups.get(send.staged.queue())).getQueueId();
  }

  /**
   * Updates the {@code sessionSends} that share a queue with {@code refusedBatch}. Then {@code
   * onFinished} receives null, or the failure of a lookup.
   */
  static void rerouteSends(
      ClientContext context,
      SendBatch refusedBatch,
      Stream<PendingSend> sessionSends,
      Consumer<@Nullable TillerException> onFinished) {
    Set<String> names = listQueueNames(refusedBatch);
    // The lookups say nothing about the queue of a send that is made after they have started.
    List<PendingSend> sends =
        sessionSends.filter(send -> names.contains(send.staged.queue())).toList();
    context
        .getQueues()
        .verifyNames(
            names,
            lookups -> {
              TillerException failure = QueueDirectory.findVerificationFailure(lookups.values());
              if (failure == null) {
                for (PendingSend send : sends) {
                  int queueId = getVerifiedId(lookups, send);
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
