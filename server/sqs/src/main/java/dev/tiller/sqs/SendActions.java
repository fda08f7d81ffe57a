package dev.tiller.sqs;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.IdempotentMessage;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.QueueDescriptor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One {@code SendMessage} or {@code SendMessageBatch}, as idempotent sends. */
final class SendActions {
  /** The messages that one call stores in order: those of a group, or one without a group. */
  private record Group(
      List<IdempotentMessage> messages, CompletableFuture<List<IdempotentReceipt>> receipts) {}

  private final SqsRequest request;
  private final String invocationId;
  private final Instant date;

  /** By group ID, or by entry. */
  private final Map<Object, Group> groups = new LinkedHashMap<>();

  private long sizeBytes;

  private SendActions(SqsRequest request) {
    this.request = request;
    invocationId = request.chooseInvocationId();
    // An older copy could outlive the record of its first attempt.
    date = Instant.ofEpochMilli(request.getDateMs(SendEntry.DEDUPLICATION_WINDOW.toMillis()));
  }

  static CompletableFuture<?> sendMessage(SqsRequest request) {
    Parameters fields = allowMessageFields(request.parameters(), "QueueUrl");
    SendActions send = new SendActions(request);
    return request
        .getCalls()
        .lookUpQueue(request.getQueue())
        .thenCompose(
            queue -> {
              CompletableFuture<ObjectNode> result = send.addEntry("", fields, queue);
              send.startSends();
              return result;
            });
  }

  static CompletableFuture<?> sendBatch(SqsRequest request) {
    List<Parameters> entries = Batches.parseEntries(request);
    entries.forEach(entry -> allowMessageFields(entry, "Id"));
    SendActions send = new SendActions(request);
    return request
        .getCalls()
        .lookUpQueue(request.getQueue())
        .thenCompose(
            queue -> {
              List<CompletableFuture<ObjectNode>> results = new ArrayList<>();
              for (Parameters entry : entries) {
                results.add(
                    Batches.catchRefusal(() -> send.addEntry(entry.getText("Id"), entry, queue)));
              }
              send.startSends();
              return Batches.collectReply(entries, results);
            });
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

  private CompletableFuture<ObjectNode> addEntry(
      String entryId, Parameters fields, QueueDescriptor queue) {
    SendEntry entry = SendEntry.parseEntry(fields, queue);
    sizeBytes += entry.sizeBytes();
    String groupId = entry.message().key();
    Group group =
        groups.computeIfAbsent(
            groupId == null ? fields : groupId,
            unused -> new Group(new ArrayList<>(), new CompletableFuture<>()));
    int index = group.messages().size();
    group.messages().add(entry.addIdempotency(entryId + " " + invocationId, date));
    return group.receipts().thenApply(receipts -> entry.formatResult(receipts.get(index)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes each outcome on.
  private void startSends() {
    if (sizeBytes > Limits.MAX_BODY_BYTES) {
      throw SqsError.BATCH_REQUEST_TOO_LONG.createException(
          "the messages have %d bytes together but the limit is %d",
          sizeBytes, Limits.MAX_BODY_BYTES);
    }
    for (Group group : groups.values()) {
      ClientGroup.sendIdempotent(request.getClient(), group.messages())
          .whenComplete(
              (receipts, failure) -> {
                if (failure == null) {
                  group.receipts().complete(receipts);
                } else {
                  group.receipts().completeExceptionally(failure);
                }
              });
    }
  }
}
