package dev.tiller.client.internal.worker;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.QueueDirectory;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.MessageView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the outputs of one commit their queues. A client that emits to few queues looks up their
 * IDs. One that emits to thousands would wait for a lookup in every third commit, so it sends the
 * names that it has not cached. Owned by the loop.
 */
final class CommitOutputs {
  /** Leaves room in a commit for the longest name of each output. */
  private static final int MAX_NAMED_OUTPUT_BYTES =
      StagedTransaction.MAX_OUTPUT_BYTES
          - Limits.MAX_OUTPUTS_PER_COMMIT * (Short.BYTES + Limits.MAX_NAME_LENGTH);

  private final ClientContext context;
  private final boolean allowsNames;
  private final List<MessageView> messages = new ArrayList<>(1);
  private @Nullable List<String> queueNames;
  private QueueDirectory.@Nullable Lookup unresolvedLookup;

  /** With {@code requiresIds}, every name is looked up. */
  CommitOutputs(ClientContext context, long outputBytes, boolean requiresIds) {
    this.context = context;
    allowsNames = !requiresIds && outputBytes <= MAX_NAMED_OUTPUT_BYTES;
  }

  void addTransaction(StagedTransaction transaction) {
    if (!transaction.getTimers().isEmpty()) {
      messages.addAll(transaction.getTimers());
    }
    for (StagedMessage output : transaction.getOutputs()) {
      addOutput(output);
    }
  }

  List<MessageView> getMessages() {
    return messages;
  }

  /** Returns the first lookup that is pending or has failed. Without one, no output is missing. */
  QueueDirectory.@Nullable Lookup getUnresolvedLookup() {
    return unresolvedLookup;
  }

  /** Returns {@code commit}, which has these outputs, with the names that they need. */
  CommitView attachQueueNames(CommitView commit) {
    return queueNames == null ? commit : commit.withQueueNames(padQueueNames());
  }

  private void addOutput(StagedMessage output) {
    int queueId = context.getQueues().findCachedId(output.queue());
    if (queueId == RouteKeys.MISSING_QUEUE_ID && shouldSendName(output.queue())) {
      padQueueNames().add(output.queue());
    } else if (queueId == RouteKeys.MISSING_QUEUE_ID) {
      QueueDirectory.Lookup lookup = context.getQueues().refreshName(output.queue());
      if (unresolvedLookup == null) {
        unresolvedLookup = lookup;
      }
      return;
    }
    messages.add(output.toOutgoingMessage(queueId, context.getRandom()));
  }

  /** A topic's catalog name is no valid queue name, so a topic is always looked up. */
  private boolean shouldSendName(String name) {
    return allowsNames
        && context.getQueues().getCachedCount() >= context.getTuning().maxOutputLookups()
        && context.getRouter().getFeatureLevel() >= FeatureLevel.V4
        && Validation.checkName("queue", name) == null;
  }

  /** Returns the names, after it has added an empty one for each message that has none. */
  private List<String> padQueueNames() {
    if (queueNames == null) {
      queueNames = new ArrayList<>(1);
    }
    while (queueNames.size() < messages.size()) {
      queueNames.add("");
    }
    return queueNames;
  }
}
