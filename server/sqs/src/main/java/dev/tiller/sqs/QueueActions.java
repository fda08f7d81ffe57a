package dev.tiller.sqs;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.DeleteQueue;
import dev.tiller.protocol.wire.ListQueues;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.QueuePage;
import dev.tiller.protocol.wire.SqsSettings;
import dev.tiller.protocol.wire.Tag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The actions on queues, their attributes and their tags. */
final class QueueActions {
  private static final int MAX_PAGE_SIZE = 1000;
  private static final String SYSTEM_QUEUE = "_dead-letter";

  /** The settings in which a new SQS queue differs from a native one. */
  private static final QueueChanges DEFAULTS =
      QueueChanges.newBuilder()
          .setMaxAttempts(0)
          .setIdempotencyWindowMs(SendEntry.INVOCATION_WINDOW.toMillis())
          .setSqs(SqsSettings.newBuilder().setIsolationDisabled(true))
          .build();

  private QueueActions() {}

  static CompletableFuture<?> createQueue(SqsRequest request) {
    Parameters parameters = request.parameters().allowOnly("QueueName", "Attributes", "tags");
    String queue = parameters.getText("QueueName");
    Map<String, String> attributes = parameters.getTextMap("Attributes");
    attributes.putIfAbsent("FifoQueue", "false");
    return createQueue(request, queue, attributes)
        .exceptionallyCompose(
            failure ->
                SqsException.fromFailure(failure).getError() == SqsError.QUEUE_NAME_EXISTS
                    ? repeatCreation(request, queue, attributes, failure)
                    : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<Map<String, String>> createQueue(
      SqsRequest request, String queue, Map<String, String> attributes) {
    PutQueue.Builder put =
        PutQueue.newBuilder()
            .setName(queue)
            .setMode(PutQueue.Mode.CREATE)
            .setDefaults(DEFAULTS)
            .setChanges(
                QueueAttributes.parseAttributes(queue, attributes)
                    .addAllTags(parseTags(request.parameters(), "tags")))
            .setRequestDateMs(request.getAdminDateMs());
    return SqsException.mapErrors(
            putQueue(request, put), Map.of(ErrorCode.CONFLICT, SqsError.QUEUE_NAME_EXISTS))
        .handle(
            (response, failure) -> {
              if (failure == null) {
                return Map.of("QueueUrl", request.formatUrl(queue));
              }
              SqsException refusal = SqsException.fromFailure(failure);
              throw refusal.getError() == SqsError.REQUEST_SUPERSEDED
                  ? SqsError.QUEUE_DELETED_RECENTLY.createException("%s", refusal.getMessage())
                  : refusal;
            });
  }

  /**
   * Leaves out the attributes that the existing queue reports with the same value. One can stand
   * for another setting, as 14 days do for no TTL.
   */
  private static CompletableFuture<Map<String, String>> repeatCreation(
      SqsRequest request, String queue, Map<String, String> attributes, Throwable conflict) {
    return request
        .readQueue(queue)
        .thenApply(entry -> QueueAttributes.formatSettings(entry, request::formatArn))
        .exceptionally(failure -> Map.of())
        .thenCompose(
            reported ->
                attributes.entrySet().removeAll(reported.entrySet())
                    ? createQueue(request, queue, attributes)
                    : CompletableFuture.failedFuture(conflict));
  }

  static CompletableFuture<?> setAttributes(SqsRequest request) {
    Map<String, String> attributes =
        request.parameters().allowOnly("QueueUrl", "Attributes").getTextMap("Attributes");
    QueueChanges.Builder changes = QueueAttributes.parseAttributes(request.getQueue(), attributes);
    return updateQueue(request, changes, request.requireAdminDateMs());
  }

  static CompletableFuture<?> addTags(SqsRequest request) {
    List<Tag> tags = parseTags(request.parameters().allowOnly("QueueUrl", "Tags"), "Tags");
    return updateQueue(
        request, QueueChanges.newBuilder().addAllTags(tags), request.getAdminDateMs());
  }

  static CompletableFuture<?> removeTags(SqsRequest request) {
    List<String> keys = request.parameters().allowOnly("QueueUrl", "TagKeys").getTexts("TagKeys");
    return updateQueue(
        request, QueueChanges.newBuilder().addAllRemovedTagKeys(keys), request.getAdminDateMs());
  }

  static CompletableFuture<?> listTags(SqsRequest request) {
    request.parameters().allowOnly("QueueUrl");
    return request
        .readQueue(request.getQueue())
        .thenApply(
            entry -> {
              Map<String, String> tags = new LinkedHashMap<>();
              entry.getTagsList().forEach(tag -> tags.put(tag.getKey(), tag.getValue()));
              return tags.isEmpty() ? Map.of() : Map.of("Tags", tags);
            });
  }

  static CompletableFuture<?> getAttributes(SqsRequest request) {
    List<String> names =
        request.parameters().allowOnly("QueueUrl", "AttributeNames").getTexts("AttributeNames");
    String queue = request.getQueue();
    CompletableFuture<Map<String, String>> counts =
        names.contains("All") || names.stream().anyMatch(QueueAttributes.COUNT_NAMES::contains)
            ? request
                .http()
                .cancelOnDisconnect(request.http().getMessageAdmin().getQueueStats(queue))
                .thenApply(QueueAttributes::formatCounts)
            : CompletableFuture.completedFuture(Map.of());
    return request
        .readQueue(queue)
        .thenApply(entry -> QueueAttributes.formatSettings(entry, request::formatArn))
        .thenCombine(
            counts,
            (attributes, countAttributes) -> {
              attributes.putAll(countAttributes);
              return selectAttributes(attributes, names);
            });
  }

  static CompletableFuture<?> getQueueUrl(SqsRequest request) {
    String queue =
        request.parameters().allowOnly("QueueName", "QueueOwnerAWSAccountId").getText("QueueName");
    return request
        .getCalls()
        .lookUpQueue(queue)
        .thenApply(unused -> Map.of("QueueUrl", request.formatUrl(queue)));
  }

  static CompletableFuture<?> listQueues(SqsRequest request) {
    String prefix =
        request
            .parameters()
            .allowOnly("QueueNamePrefix", "NextToken", "MaxResults")
            .findText("QueueNamePrefix");
    return listPage(
        request,
        ListQueues.newBuilder().setNamePrefix(requireNonNullElse(prefix, "")),
        "QueueUrls");
  }

  static CompletableFuture<?> listSourceQueues(SqsRequest request) {
    request.parameters().allowOnly("QueueUrl", "NextToken", "MaxResults");
    return listPage(
            request, ListQueues.newBuilder().setDeadLetterQueue(request.getQueue()), "queueUrls")
        .thenApply(reply -> reply.has("queueUrls") ? reply : reply.putPOJO("queueUrls", List.of()));
  }

  static CompletableFuture<?> deleteQueue(SqsRequest request) {
    request.parameters().allowOnly("QueueUrl");
    DeleteQueue.Builder deletion =
        DeleteQueue.newBuilder()
            .setName(request.getQueue())
            .setRequestDateMs(request.requireAdminDateMs());
    return request
        .readQueue(deletion.getName())
        .thenCompose(
            entry ->
                request
                    .getCalls()
                    .writeController(
                        ControllerRequest.newBuilder()
                            .setDeleteQueue(deletion.setQueueId(entry.getQueue().getQueueId()))))
        .thenApply(response -> Map.of());
  }

  private static CompletableFuture<?> updateQueue(
      SqsRequest request, QueueChanges.Builder changes, long dateMs) {
    PutQueue.Builder put =
        PutQueue.newBuilder()
            .setName(request.getQueue())
            .setMode(PutQueue.Mode.UPDATE)
            .setChanges(changes)
            .setRequestDateMs(dateMs);
    return SqsException.delayIfSuperseded(putQueue(request, put), SqsRequest.DATE_RESOLUTION_MS)
        .thenApply(response -> Map.of());
  }

  /** Looks up the dead-letter queue first, because its absence has another error. */
  private static CompletableFuture<?> putQueue(SqsRequest request, PutQueue.Builder put) {
    String target = put.getChanges().getDeadLetterQueue();
    CompletableFuture<?> lookup =
        target.isEmpty()
            ? CompletableFuture.completedFuture(target)
            : SqsException.mapErrors(
                request.getCalls().lookUpQueue(target),
                Map.of(ErrorCode.QUEUE_NOT_FOUND, SqsError.INVALID_PARAMETER_VALUE));
    return lookup.thenCompose(
        unused ->
            request.getCalls().writeController(ControllerRequest.newBuilder().setPutQueue(put)));
  }

  private static CompletableFuture<ObjectNode> listPage(
      SqsRequest request, ListQueues.Builder query, String field) {
    Integer maxResults = request.parameters().findInteger("MaxResults", 1, MAX_PAGE_SIZE);
    int pageSize = requireNonNullElse(maxResults, MAX_PAGE_SIZE);
    // The further entry replaces the system queue.
    query
        .setPageSize(pageSize + 1)
        .setPageAfter(requireNonNullElse(request.parameters().findText("NextToken"), ""));
    return request
        .getCalls()
        .readController(ControllerRequest.newBuilder().setListQueues(query))
        .thenApply(
            response -> {
              QueuePage page = response.getQueuePage();
              List<String> names =
                  page.getQueuesList().stream()
                      .map(entry -> entry.getQueue().getName())
                      .filter(name -> !name.equals(SYSTEM_QUEUE))
                      .toList();
              ObjectNode reply = JsonOutput.createObject();
              if (!names.isEmpty()) {
                reply.putPOJO(
                    field, names.stream().limit(pageSize).map(request::formatUrl).toList());
              }
              boolean hasMore = names.size() > pageSize || !page.getNextPageAfter().isEmpty();
              return hasMore && maxResults != null
                  ? reply.put("NextToken", names.get(pageSize - 1))
                  : reply;
            });
  }

  private static Object selectAttributes(Map<String, String> attributes, List<String> names) {
    for (String name : names) {
      if (!name.equals("All")
          && !attributes.containsKey(name)
          && !QueueAttributes.OPTIONAL_NAMES.contains(name)) {
        throw SqsError.INVALID_ATTRIBUTE_NAME.createException("the attribute %s is unknown", name);
      }
    }
    if (!names.contains("All")) {
      attributes.keySet().retainAll(names);
    }
    return attributes.isEmpty() ? Map.of() : Map.of("Attributes", attributes);
  }

  private static List<Tag> parseTags(Parameters parameters, String name) {
    return parameters.getTextMap(name).entrySet().stream()
        .map(tag -> Tag.newBuilder().setKey(tag.getKey()).setValue(tag.getValue()).build())
        .toList();
  }
}
