package dev.tiller.client.internal.producer;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the queues that were created again while their sends wait for the former shard, which is
 * down and so cannot refuse the old IDs. It serves one session. Owned by the loop.
 */
final class RecreationDetector {
  private static final long CHECK_INTERVAL_MS = 1000;

  private final ClientContext context;
  private final Consumer<Set<String>> onRecreated;
  private long nextCheckMs = Long.MIN_VALUE;

  RecreationDetector(ClientContext context, Consumer<Set<String>> onRecreated) {
    this.context = context;
    this.onRecreated = onRecreated;
  }

  /** Checks the oldest of each queue's {@code waitingSends}, which the listener may then change. */
  void checkSends(Collection<PendingSend> waitingSends, @Nullable Failure lastFailure) {
    long nowMs = context.getMonotonicMs();
    if (nowMs < nextCheckMs
        || lastFailure == null
        || lastFailure.getCode() == FailureCode.OVERLOADED) {
      return;
    }
    nextCheckMs = nowMs + CHECK_INTERVAL_MS;
    Set<String> checkedNames = new HashSet<>();
    Set<String> recreatedNames = new LinkedHashSet<>();
    for (PendingSend send : waitingSends) {
      String name = send.staged.queue();
      long acceptedMs = send.deadlineMs - context.getSettings().sendTimeoutMs();
      if (checkedNames.add(name)
          && context.getQueues().checkForLaterId(name, send.getQueueId(), acceptedMs)) {
        recreatedNames.add(name);
      }
    }
    if (!recreatedNames.isEmpty()) {
      onRecreated.accept(recreatedNames);
    }
  }
}
