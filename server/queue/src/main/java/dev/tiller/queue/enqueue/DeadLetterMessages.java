package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.SqsHeaders;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.shard.Catalog;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Builds the copies of a message that enter and leave a dead-letter queue. */
public final class DeadLetterMessages {
  private static final String SOURCE_HEADER = "tiller-source-queue";
  private static final String ATTEMPTS_HEADER = "tiller-attempts";
  private static final String ERROR_HEADER = "tiller-error";
  private static final Set<String> HEADER_NAMES =
      Set.of(SOURCE_HEADER, ATTEMPTS_HEADER, ERROR_HEADER);

  /** For SQS, a redriven message counts as sent at that time. */
  private static final Set<String> REDRIVE_REMOVED_NAMES =
      Set.of(
          SOURCE_HEADER,
          ATTEMPTS_HEADER,
          ERROR_HEADER,
          SqsHeaders.SENT_TIMESTAMP,
          SqsHeaders.SEQUENCE_NUMBER);

  /** Bounds a message that changes of settings send through ever more queues. */
  private static final int MAX_EARLIER_SOURCES = 16;

  private DeadLetterMessages() {}

  /**
   * Returns the copy of a message that has failed too often in {@code source}.
   *
   * @param earlierSources the message's result of {@link #listSourceNames}
   */
  public static OutgoingMessage createForFailure(
      OutgoingMessage message,
      long storedAtMs,
      List<String> earlierSources,
      QueueDescriptor source,
      int attemptCount,
      String error) {
    OutgoingMessage.Builder copy =
        redirectMessage(
            message,
            source.getSettings().getDeadLetterQueueId(),
            HEADER_NAMES,
            List.of(
                createHeader(SOURCE_HEADER, source.getName()),
                createHeader(ATTEMPTS_HEADER, Integer.toString(attemptCount)),
                createErrorHeader(error)));
    if (source.getSettings().hasSqs()
        && message.getHeadersList().stream()
            .noneMatch(header -> header.getName().equals(SqsHeaders.SENT_TIMESTAMP))) {
      copy.addHeaders(createHeader(SqsHeaders.SENT_TIMESTAMP, Long.toString(storedAtMs)));
    }
    copy.getOriginBuilder()
        .setSourceQueue(source.getName())
        .addAllEarlierSourceQueues(
            earlierSources.subList(
                Math.max(0, earlierSources.size() - MAX_EARLIER_SOURCES), earlierSources.size()));
    return copy.build();
  }

  /**
   * Returns the copy of a dead letter that the queue with {@code queueId} receives. If it returns
   * to the queue in which it failed, and was a dead letter there too, it gets that source back.
   *
   * @param ttlMs what is left of the message's own TTL, or 0
   */
  public static OutgoingMessage createForRedrive(
      OutgoingMessage message, MessageRow attributes, long ttlMs, int queueId, Catalog catalog) {
    OutgoingMessage.Builder copy = redirectForRedrive(message, attributes, queueId, catalog);
    if (ttlMs != 0) {
      copy.getOptionsBuilder().setTtlMs(ttlMs);
    }
    QueueDescriptor target = catalog.findQueue(queueId);
    if (target != null && SqsHeaders.isFifoQueue(target.getName())) {
      copy.getOriginBuilder().setNeedsSequenceNumber(true);
    }
    return copy.build();
  }

  private static OutgoingMessage.Builder redirectForRedrive(
      OutgoingMessage message, MessageRow attributes, int queueId, Catalog catalog) {
    List<String> sources = attributes.getEarlierSourceQueuesList();
    QueueDescriptor target = catalog.findQueue(queueId);
    if (sources.isEmpty()
        || target == null
        || !target.getName().equals(attributes.getSourceQueue())) {
      return redirectMessage(message, queueId, REDRIVE_REMOVED_NAMES, List.of());
    }
    String source = sources.get(sources.size() - 1);
    OutgoingMessage.Builder copy =
        redirectMessage(
            message, queueId, REDRIVE_REMOVED_NAMES, List.of(createHeader(SOURCE_HEADER, source)));
    copy.getOriginBuilder()
        .setSourceQueue(source)
        .addAllEarlierSourceQueues(sources.subList(0, sources.size() - 1));
    return copy;
  }

  /** Returns the queues through which a message came to its queue by failing, oldest first. */
  public static List<String> listSourceNames(MessageRow message) {
    String name = message.getSourceQueue();
    return name.isEmpty()
        ? List.of()
        : Stream.concat(message.getEarlierSourceQueuesList().stream(), Stream.of(name)).toList();
  }

  /** Returns the copy of a transferred message whose queue has been deleted. */
  static OutgoingMessage createForDeletedQueue(OutgoingMessage message) {
    int queueId = RouteKeys.getQueueId(message.getRouteKey());
    return createUndeliverable(
        message, "queue " + queueId + " was deleted before the message arrived");
  }

  /** Returns the copy of a message whose route key is negative. */
  public static OutgoingMessage createForInvalidQueue(OutgoingMessage message) {
    String queueId = Integer.toUnsignedString(RouteKeys.getQueueId(message.getRouteKey()));
    return createUndeliverable(message, "a redrive named the invalid queue ID " + queueId);
  }

  private static OutgoingMessage createUndeliverable(OutgoingMessage message, String error) {
    return redirectMessage(
            message,
            Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID,
            Set.of(ERROR_HEADER),
            List.of(createErrorHeader(error)))
        .build();
  }

  /** The copy has no TTL, or a dead letter would be deleted before anyone has seen it. */
  private static OutgoingMessage.Builder redirectMessage(
      OutgoingMessage message, int queueId, Set<String> removedNames, List<Header> addedHeaders) {
    return message.toBuilder()
        .setRouteKey(RouteKeys.ofHash(queueId, (int) message.getRouteKey()))
        .clearDelayMs()
        .clearOptions()
        .clearHeaders()
        .addAllHeaders(
            message.getHeadersList().stream()
                .filter(header -> !removedNames.contains(header.getName()))
                .toList())
        .addAllHeaders(addedHeaders);
  }

  private static Header createErrorHeader(String error) {
    return createHeader(ERROR_HEADER, error);
  }

  private static Header createHeader(String name, String value) {
    return Header.newBuilder().setName(name).setValue(value).build();
  }
}
