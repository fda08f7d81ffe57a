package dev.tiller.sqs;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.IdempotentMessage;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.SqsSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One {@code SendMessage} or {@code SendMessageBatch}, as idempotent sends. */
final class SendActions {
  private record PendingEntry(SendEntry entry, CompletableFuture<ObjectNode> result) {}

  private final SqsRequest request;
  private final String queue;
  private final String invocationId;
  private final Instant date;

  /** The entries that one call stores in order: by group ID, or alone by their fields. */
  private final Map<Object, List<PendingEntry>> groups = new LinkedHashMap<>();

  private long sizeBytes;

  private SendActions(SqsRequest request) {
    this.request = request;
    queue = request.getQueue();
    invocationId = request.chooseInvocationId();
    // An older copy could outlive the record of its first attempt.
    date = Instant.ofEpochMilli(request.getDateMs(SendEntry.DEDUPLICATION_WINDOW.toMillis()));
  }

  static CompletableFuture<?> sendMessage(SqsRequest request) {
    SendActions send = new SendActions(request);
    CompletableFuture<ObjectNode> result =
        send.addEntry("", allowMessageFields(request.parameters(), "QueueUrl"));
    return send.startSends().thenCompose(unused -> result);
  }

  static CompletableFuture<?> sendBatch(SqsRequest request) {
    List<Parameters> entries = Batches.parseEntries(request);
    SendActions send = new SendActions(request);
    List<CompletableFuture<ObjectNode>> results = new ArrayList<>();
    for (Parameters entry : entries) {
      allowMessageFields(entry, "Id");
      results.add(Batches.catchRefusal(() -> send.addEntry(entry.getText("Id"), entry)));
    }
    if (send.sizeBytes > Limits.MAX_BODY_BYTES) {
      throw SqsError.BATCH_REQUEST_TOO_LONG.createException(
          "the messages have %d bytes together but the limit is %d",
          send.sizeBytes, Limits.MAX_BODY_BYTES);
    }
    return send.startSends().thenCompose(unused -> Batches.collectReply(entries, results));
  }

  private static Parameters allowMessageFields(Parameters fields, String otherName) {
    return fields.allowOnly(
        otherName,
        "MessageBody",
        "DelaySeconds",
        "MessageAttributes",
        "MessageSystemAttributes",
        "MessageGroupId",
        "MessageDeduplicationId");
  }

  private CompletableFuture<ObjectNode> addEntry(String entryId, Parameters fields) {
    SendEntry entry = new SendEntry(fields, queue, entryId + " " + invocationId);
    sizeBytes += entry.getSizeBytes();
    String groupId = fields.findText("MessageGroupId");
    PendingEntry pending = new PendingEntry(entry, new CompletableFuture<>());
    groups
        .computeIfAbsent(groupId == null ? fields : groupId, key -> new ArrayList<>())
        .add(pending);
    return pending.result();
  }

  private CompletableFuture<Void> startSends() {
    return request
        .getCalls()
        .lookUpQueue(queue)
        .thenAccept(
            descriptor ->
                groups
                    .values()
                    .forEach(group -> sendGroup(group, descriptor.getSettings().getSqs())));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes each outcome on.
  private void sendGroup(List<PendingEntry> group, SqsSettings settings) {
    List<PendingEntry> accepted = new ArrayList<>();
    List<IdempotentMessage> messages = new ArrayList<>();
    for (PendingEntry pending : group) {
      try {
        messages.add(pending.entry().applySettings(settings, date));
        accepted.add(pending);
      } catch (SqsException refusal) {
        pending.result().completeExceptionally(refusal);
      }
    }
    if (messages.isEmpty()) {
      return;
    }
    ClientGroup.sendIdempotent(request.getClient(), messages)
        .whenComplete(
            (receipts, failure) -> {
              for (int index = 0; index < accepted.size(); index++) {
                PendingEntry pending = accepted.get(index);
                if (failure == null) {
                  pending.result().complete(pending.entry().formatResult(receipts.get(index)));
                } else {
                  pending.result().completeExceptionally(failure);
                }
              }
            });
  }
}
