package dev.tiller.client.internal.producer;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.SessionOpened;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends with consecutive sequences that share one request. Owned by the loop. */
final class SendBatch {
  final long firstSequence;
  final List<PendingSend> sends = new ArrayList<>();
  private int byteCount;
  private boolean hasTopic;

  /** An attempt got no response, so the batch must keep its sequences until it is resolved. */
  boolean mayBeStored;

  /** The last attempt had no unresolved predecessor, so a sequence gap is not due to pipelining. */
  boolean attemptedFirst;

  /** The failure of the last attempt, or null if none is finished. */
  @Nullable Failure failure;

  SendBatch(long firstSequence) {
    this.firstSequence = firstSequence;
  }

  /** Adds a send unless the batch is full or the send must start a batch of its own. */
  boolean tryAdd(PendingSend send, int maxBytes) {
    boolean isTopic = Topics.isTopic(send.staged.queue());
    if (!sends.isEmpty()) {
      PendingSend first = sends.get(0);
      // The copies of a batch must stay within their limits even with the most subscriptions.
      boolean full =
          (hasTopic || isTopic)
              ? byteCount + send.staged.getEncodedBytes() > maxBytes
                  || sends.size() >= Topics.MAX_BATCH_MESSAGE_COUNT
              : byteCount >= maxBytes || sends.size() == Limits.MAX_MESSAGES_PER_SEND;
      boolean consecutive =
          !send.hasSuppliedSequence() || send.suppliedSequence == getEndSequence();
      boolean compatible = first.isolated ? hasSameQueue(first, send) : !send.isolated;
      if (full || !consecutive || !compatible) {
        return false;
      }
    }
    hasTopic |= isTopic;
    send.batched = true;
    sends.add(send);
    byteCount += send.staged.getEncodedBytes();
    return true;
  }

  void recordFailure(Failure attemptFailure) {
    failure = attemptFailure;
    if (attemptFailure.getCode() == FailureCode.OUTCOME_UNKNOWN) {
      mayBeStored = true;
      sends.forEach(send -> send.unanswered = true);
    }
  }

  long getEndSequence() {
    return firstSequence + sends.size();
  }

  boolean hasSuppliedSequences() {
    return sends.get(0).hasSuppliedSequence();
  }

  boolean hasSingleQueue() {
    return sends.stream().allMatch(send -> hasSameQueue(sends.get(0), send));
  }

  Set<String> collectQueueNames() {
    return sends.stream().map(send -> send.staged.queue()).collect(Collectors.toSet());
  }

  /** Returns the runs of one queue as batches that keep their sequences and their last result. */
  List<SendBatch> splitByQueue() {
    List<SendBatch> parts = new ArrayList<>();
    for (int index = 0; index < sends.size(); index++) {
      if (index == 0 || !hasSameQueue(sends.get(index - 1), sends.get(index))) {
        SendBatch part = new SendBatch(firstSequence + index);
        part.mayBeStored = mayBeStored;
        part.failure = failure;
        parts.add(part);
      }
      parts.get(parts.size() - 1).sends.add(sends.get(index));
    }
    return parts;
  }

  SendView createRequest(SessionOpened identity, int waitingCount) {
    List<MessageView> messages = new ArrayList<>(sends.size());
    sends.forEach(send -> messages.add(send.message));
    return new SendView(
        messages, identity.getSession(), identity.getEpoch(), firstSequence, waitingCount);
  }

  private static boolean hasSameQueue(PendingSend first, PendingSend second) {
    return first.getQueueId() == second.getQueueId();
  }
}
