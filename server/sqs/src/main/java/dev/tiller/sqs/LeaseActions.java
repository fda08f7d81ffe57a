package dev.tiller.sqs;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.ProtocolCalls;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.RequestStamp;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The actions on received messages. A receipt handle is a lease. */
final class LeaseActions {
  /** The action on one message of {@code queue}. */
  private interface EntryAction {
    CompletableFuture<ObjectNode> start(
        SqsRequest request, QueueDescriptor queue, Parameters entry);
  }

  private static final Map<ErrorCode, SqsError> DELETE_ERRORS =
      Map.of(
          ErrorCode.LEASE_EXPIRED, SqsError.RECEIPT_HANDLE_IS_INVALID,
          ErrorCode.INVALID_REQUEST, SqsError.RECEIPT_HANDLE_IS_INVALID);
  private static final Map<ErrorCode, SqsError> VISIBILITY_ERRORS =
      Map.of(
          ErrorCode.LEASE_EXPIRED, SqsError.MESSAGE_NOT_INFLIGHT,
          ErrorCode.INVALID_REQUEST, SqsError.RECEIPT_HANDLE_IS_INVALID);

  private LeaseActions() {}

  static CompletableFuture<?> deleteMessage(SqsRequest request) {
    request.parameters().allowOnly("QueueUrl", "ReceiptHandle");
    return startSingle(request, LeaseActions::commitLease);
  }

  static CompletableFuture<?> deleteBatch(SqsRequest request) {
    return startBatch(request, LeaseActions::commitLease, "Id", "ReceiptHandle");
  }

  static CompletableFuture<?> changeVisibility(SqsRequest request) {
    request.parameters().allowOnly("QueueUrl", "ReceiptHandle", "VisibilityTimeout");
    return startSingle(request, LeaseActions::changeDeadline);
  }

  static CompletableFuture<?> changeVisibilityBatch(SqsRequest request) {
    return startBatch(
        request, LeaseActions::changeDeadline, "Id", "ReceiptHandle", "VisibilityTimeout");
  }

  private static CompletableFuture<?> startSingle(SqsRequest request, EntryAction action) {
    return request
        .getCalls()
        .lookUpQueue(request.getQueue())
        .thenCompose(queue -> action.start(request, queue, request.parameters()));
  }

  private static CompletableFuture<?> startBatch(
      SqsRequest request, EntryAction action, String... knownNames) {
    List<Parameters> entries = Batches.parseEntries(request);
    entries.forEach(entry -> entry.allowOnly(knownNames));
    return request
        .getCalls()
        .lookUpQueue(request.getQueue())
        .thenCompose(
            queue ->
                Batches.collectReply(
                    entries,
                    entries.stream()
                        .map(
                            entry ->
                                Batches.catchRefusal(() -> action.start(request, queue, entry)))
                        .toList()));
  }

  private static CompletableFuture<ObjectNode> commitLease(
      SqsRequest request, QueueDescriptor queue, Parameters entry) {
    return SqsException.mapErrors(
            request
                .getClient()
                .getLowLevelClient()
                .commit(getLease(queue, entry), StateChange.KEEP, List.of()),
            DELETE_ERRORS)
        .thenApply(receipt -> JsonOutput.createObject());
  }

  private static CompletableFuture<ObjectNode> changeDeadline(
      SqsRequest request, QueueDescriptor queue, Parameters entry) {
    Integer timeoutS =
        entry.findInteger("VisibilityTimeout", 0, QueueAttributes.MAX_VISIBILITY_TIMEOUT_S);
    if (timeoutS == null) {
      throw Parameters.createMissing("VisibilityTimeout");
    }
    String lease = getLease(queue, entry);
    Duration timeout = Duration.ofSeconds(timeoutS);
    // The date only orders the requests of one consumer, so it may have any skew.
    RequestStamp stamp =
        request
            .createStamp(Math.max(0, request.getDateMs(Long.MAX_VALUE)), timeout.toString())
            .build();
    CompletableFuture<Duration> change =
        timeout.isZero()
            ? request
                .getCalls()
                .endLease(lease, "the visibility timeout was set to 0", stamp)
                .thenApply(unused -> timeout)
            : request.getCalls().replaceDeadline(lease, timeout, stamp);
    return SqsException.delayIfSuperseded(
            SqsException.mapErrors(change, VISIBILITY_ERRORS),
            request.isIdentifiedByDate() ? SqsRequest.DATE_RESOLUTION_MS : 0)
        .thenApply(
            remaining -> {
              if (remaining.compareTo(timeout) < 0) {
                throw SqsError.INVALID_PARAMETER_VALUE.createException(
                    "VisibilityTimeout is %d, which exceeds the rest of the queue's max_hold_ms; the lease still ends in %d s",
                    timeoutS, remaining.toSeconds());
              }
              return JsonOutput.createObject();
            });
  }

  private static String getLease(QueueDescriptor queue, Parameters entry) {
    String lease = entry.getText("ReceiptHandle");
    int queueId;
    try {
      queueId = ProtocolCalls.getQueueId(lease);
    } catch (TillerException malformed) {
      throw SqsError.RECEIPT_HANDLE_IS_INVALID.createException("ReceiptHandle is malformed");
    }
    if (queueId != queue.getQueueId()) {
      throw SqsError.RECEIPT_HANDLE_IS_INVALID.createException(
          "ReceiptHandle does not belong to queue \"%s\"", queue.getName());
    }
    return lease;
  }
}
