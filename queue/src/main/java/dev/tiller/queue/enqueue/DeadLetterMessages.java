package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.shard.Catalog;
import java.util.List;

/** Builds the copy of a message that a dead-letter queue receives. */
public final class DeadLetterMessages {
  private DeadLetterMessages() {}

  /** Returns the copy of a message that has failed too often in {@code source}. */
  public static OutgoingMessage createForFailure(
      OutgoingMessage message, QueueDescriptor source, int attemptCount, String error) {
    return redirectMessage(
        message,
        source.getSettings().getDeadLetterQueueId(),
        List.of(
            createHeader("tiller-source-queue", source.getName()),
            createHeader("tiller-attempts", Integer.toString(attemptCount)),
            createErrorHeader(error)));
  }

  /** Returns the copy of a transferred message whose queue has been deleted. */
  static OutgoingMessage createForDeletedQueue(OutgoingMessage message) {
    int queueId = RouteKeys.getQueueId(message.getRouteKey());
    return redirectMessage(
        message,
        Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID,
        List.of(createErrorHeader("queue " + queueId + " was deleted before the message arrived")));
  }

  private static OutgoingMessage redirectMessage(
      OutgoingMessage message, int queueId, List<Header> addedHeaders) {
    List<String> addedNames = addedHeaders.stream().map(Header::getName).toList();
    return message.toBuilder()
        .setRouteKey(RouteKeys.ofHash(queueId, (int) message.getRouteKey()))
        .clearDelayMs()
        .clearHeaders()
        .addAllHeaders(
            message.getHeadersList().stream()
                .filter(header -> !addedNames.contains(header.getName()))
                .toList())
        .addAllHeaders(addedHeaders)
        .build();
  }

  private static Header createErrorHeader(String error) {
    return createHeader("tiller-error", error);
  }

  private static Header createHeader(String name, String value) {
    return Header.newBuilder().setName(name).setValue(value).build();
  }
}
