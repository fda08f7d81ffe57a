package dev.tiller.sqs;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.IdempotentMessage;
import dev.tiller.client.proxy.spi.MessageRefusalException;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.SqsSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@code SendMessage} or {@code SendMessageBatch}, as idempotent sends. */
final class SendActions {
  private record PendingEntry(SendEntry entry, CompletableFuture<ObjectNode> result) {}

  private final SqsRequest request;
  private final RefusedSends refusedSends;
  private final String queue;
  private final String invocationId;
  private final Instant date;

  /** The entries that one call stores in order: by group ID, which is empty for those without. */
  private final Map<String, List<PendingEntry>> groups = new LinkedHashMap<>();

  private long sizeBytes;

  private SendActions(SqsRequest request, RefusedSends refusedSends) {
    this.request = request;
    this.refusedSends = refusedSends;
    queue = request.getQueue();
    invocationId = request.chooseInvocationId();
    // An older copy could outlive the record of its first attempt.
    date = Instant.ofEpochMilli(request.getDateMs(SendEntry.DEDUPLICATION_WINDOW.toMillis()));
  }

  static CompletableFuture<?> sendMessage(SqsRequest request, RefusedSends refusedSends) {
    SendActions send = new SendActions(request, refusedSends);
    CompletableFuture<ObjectNode> result =
        send.addEntry("", allowMessageFields(request.parameters(), "QueueUrl"));
    return send.startSends().thenCompose(unused -> result);
  }

  static CompletableFuture<?> sendBatch(SqsRequest request, RefusedSends refusedSends) {
    List<Parameters> entries = Batches.parseEntries(request);
    SendActions send = new SendActions(request, refusedSends);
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
    SendEntry entry = new SendEntry(fields, queue, entryId);
    sizeBytes += entry.getSizeBytes();
    String groupId = fields.findText("MessageGroupId");
    PendingEntry pending = new PendingEntry(entry, new CompletableFuture<>());
    groups.computeIfAbsent(groupId == null ? "" : groupId, key -> new ArrayList<>()).add(pending);
    return pending.result();
  }

  private CompletableFuture<Void> startSends() {
    CompletableFuture<QueueDescriptor> lookup = request.getCalls().lookUpQueue(queue);
    List<Consumer<SqsSettings>> senders = new ArrayList<>();
    for (List<PendingEntry> group : groups.values()) {
      // The key must not depend on the queue's settings, which can change between two attempts.
      String invocationKey =
          SendEntry.hashInvocation(invocationId, group.stream().map(PendingEntry::entry).toList());
      senders.add(settings -> sendGroup(group, invocationKey, settings));
    }
    return lookup
        .thenAccept(
            descriptor ->
                senders.forEach(sender -> sender.accept(descriptor.getSettings().getSqs())))
        .exceptionally(
            failure -> {
              throw request.getCallOutcome(failure);
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes each outcome on.
  private void sendGroup(List<PendingEntry> group, String invocationKey, SqsSettings settings) {
    if (request.hasAttemptNumber()
        && refusedSends.isRefused(invocationKey + queue, request.getAttemptNumber())) {
      SqsException refusal =
          SqsError.SERVICE_UNAVAILABLE.createException(
              "the request is a copy of an attempt that was refused");
      group.forEach(pending -> pending.result().completeExceptionally(refusal));
      return;
    }
    IdempotentMessage.Attempt attempt = createAttempt(invocationKey);
    List<PendingEntry> accepted = new ArrayList<>();
    List<IdempotentMessage> messages = new ArrayList<>();
    for (int index = 0; index < group.size(); index++) {
      PendingEntry pending = group.get(index);
      try {
        messages.add(pending.entry().applySettings(settings, date, invocationKey, index, attempt));
        accepted.add(pending);
      } catch (SqsException refusal) {
        pending.result().completeExceptionally(request.getCallOutcome(refusal));
      }
    }
    if (messages.isEmpty()) {
      return;
    }
    ClientGroup.sendIdempotent(request.getClient(), messages)
        .whenComplete(
            (receipts, failure) -> {
              SqsException outcome = failure == null ? null : recordFailure(invocationKey, failure);
              MessageRefusalException refusal = SqsException.findMessageRefusal(failure);
              Map<Integer, IdempotentReceipt> duplicates =
                  refusal == null ? Map.of() : refusal.getDuplicatesByIndex();
              for (int index = 0; index < accepted.size(); index++) {
                PendingEntry pending = accepted.get(index);
                IdempotentReceipt receipt =
                    failure == null ? receipts.get(index) : duplicates.get(index);
                if (receipt != null) {
                  pending.result().complete(pending.entry().formatResult(receipt));
                } else {
                  pending.result().completeExceptionally(outcome);
                }
              }
            });
  }

  private IdempotentMessage.@Nullable Attempt createAttempt(String invocationKey) {
    if (!request.hasAttemptNumber()) {
      return null;
    }
    long callHash =
        SendEntry.truncateKey(invocationKey) ^ ((long) queue.hashCode() << Integer.SIZE);
    return new IdempotentMessage.Attempt(
        callHash + request.getAttemptNumber(), ThreadLocalRandom.current().nextLong());
  }

  /**
   * Records the failure of one group in this attempt, and returns what is true of the whole call.
   */
  private SqsException recordFailure(String invocationKey, Throwable failure) {
    // After a conflict, the copy that was refused first may be repeated by its gateway and stored.
    SqsException exception =
        SqsException.fromFailure(failure, Map.of(ErrorCode.CONFLICT, SqsError.INTERNAL_FAILURE));
    if (exception.getError() == SqsError.INTERNAL_FAILURE) {
      return exception;
    }
    return refusedSends.recordRefusal(invocationKey + queue, request.getAttemptNumber())
        ? exception.toCallRefusal()
        : exception.toRetryOutcome();
  }
}
