package dev.tiller.controller.service;

import static java.util.Objects.requireNonNull;

import dev.tiller.controller.RefusalException;
import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.Topics;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.IdempotentSends;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.ListTopics;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.PutTopicSubscription;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.protocol.wire.Topic;
import dev.tiller.protocol.wire.TopicEntry;
import dev.tiller.protocol.wire.TopicPage;
import dev.tiller.protocol.wire.TopicRequest;
import dev.tiller.protocol.wire.TopicSubscription;
import dev.tiller.shard.Principal;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Creates, changes, deletes and lists topics and their subscriptions. A topic is stored as a queue
 * record. The subscription of a deleted queue has no effect, and leaves the record with its next
 * change. Owned by the shard's loop.
 */
final class TopicCatalog {
  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final QueueCatalog queues;
  private final MetadataBarrier barrier;
  private final WriteGuard guard;
  private final EventLoop loop;

  TopicCatalog(
      MetadataStore store,
      QueueCatalog queues,
      MetadataBarrier barrier,
      WriteGuard guard,
      EventLoop loop) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.queues = queues;
    this.barrier = barrier;
    this.guard = guard;
    this.loop = loop;
  }

  TopicPage executeRequest(Principal principal, TopicRequest request, Ticket ticket) {
    if (request.hasListTopics()) {
      return listTopics(principal, request.getListTopics());
    }
    String name = Topics.toCatalogName(request.getName());
    switch (request.getBodyCase()) {
      case GET_TOPIC -> RequestChecks.requireAnyRight(principal, name);
      case PUT_TOPIC -> putTopic(principal, name, request, ticket);
      case PUT_SUBSCRIPTION -> putSubscriptions(principal, name, request, ticket);
      case DELETE_SUBSCRIPTION ->
          deleteSubscription(principal, name, request.getDeleteSubscription().getQueue(), ticket);
      case DELETE_TOPIC -> deleteTopic(principal, name, request, ticket);
      default -> throw RequestChecks.createUnknownRequestRefusal();
    }
    TopicPage.Builder page = TopicPage.newBuilder();
    if (!request.hasDeleteTopic() && !request.hasDeleteSubscription()) {
      page.addTopics(describeWithSubscriptions(principal, requireTopic(name)));
    }
    return page.build();
  }

  /**
   * Returns the version that every shard must have logged before an executed request is answered. A
   * retry changes nothing, but must wait for the change that its first attempt made.
   */
  long getRequiredVersion(TopicRequest request) {
    return switch (request.getBodyCase()) {
      case DELETE_TOPIC -> metadata.getLastDeletionVersion();
      case PUT_TOPIC, PUT_SUBSCRIPTION, DELETE_SUBSCRIPTION ->
          requireTopic(Topics.toCatalogName(request.getName())).getSettingsVersion();
      case GET_TOPIC, LIST_TOPICS, BODY_NOT_SET -> 0;
    };
  }

  private void putTopic(Principal principal, String name, TopicRequest request, Ticket ticket) {
    RequestChecks.requireRight(principal, Principal.Right.ADMIN, name);
    RefusalException.throwIfPresent(metadata.checkFeatureLevel(FeatureLevel.V4, Topics.FEATURE));
    QueueRecord existing =
        request.getUpdateOnly() ? requireTopic(name) : metadata.getTopics().get(name);
    QueueRecord.Builder topic = existing != null ? existing.toBuilder() : createRecord(name);
    PutQueue.Builder guardedRequest = PutQueue.newBuilder().setName(name);
    if (request.getPutTopic().hasIdempotencyWindowMs()) {
      long windowMs = request.getPutTopic().getIdempotencyWindowMs();
      guardedRequest.getChangesBuilder().setIdempotencyWindowMs(windowMs);
      topic
          .getQueueBuilder()
          .getSettingsBuilder()
          .setIdempotencyWindowMs(queues.toStoredWindowMs(windowMs));
    }
    if (existing == null) {
      List<PutTopicSubscription> subscriptions =
          request.getPutTopic().getInitialSubscriptionsList();
      addInitialSubscriptions(principal, topic, subscriptions, ticket);
      queues.addRecord(topic, guardedRequest.build(), ticket);
    } else if (!topic.build().equals(existing)) {
      refuseIfCreateOnly(request, Topics.describeName(name));
      guard.checkQueueChange(guardedRequest.build(), ticket);
      updateRecord(existing, topic);
    }
    guard.recordSettings(guardedRequest.build());
  }

  private void addInitialSubscriptions(
      Principal principal,
      QueueRecord.Builder topic,
      List<PutTopicSubscription> requests,
      Ticket ticket) {
    String name = topic.getQueue().getName();
    checkRequestedSubscriptions(principal, name, requests);
    for (PutTopicSubscription request : requests) {
      topic.getQueueBuilder().getTopicBuilder().addSubscriptions(createSubscription(request));
      guard.checkSubscriptionChange(name, request.getQueue(), ticket);
    }
  }

  private QueueRecord.Builder createRecord(String name) {
    QueueRecord.Builder topic = QueueRecord.newBuilder().setCreatedAtMs(loop.getWallClockMs());
    topic.getQueueBuilder().setName(name).setTopic(Topic.getDefaultInstance()).getSettingsBuilder();
    return topic;
  }

  private void deleteTopic(Principal principal, String name, TopicRequest request, Ticket ticket) {
    RequestChecks.requireRight(principal, Principal.Right.ADMIN, name);
    int topicId = request.getDeleteTopic().getTopicId();
    RefusalException.throwIfPresent(Validation.checkRange("id", topicId, 1, Integer.MAX_VALUE));
    if (metadata.isDeleted(topicId)) {
      return;
    }
    QueueRecord.Builder topic = requireTopic(name).toBuilder();
    if (topic.getQueue().getQueueId() != topicId) {
      throw new RefusalException(
          FailureCode.CONFLICT, Topics.describeName(name) + " does not have the id " + topicId);
    }
    guard.checkQueueDeletion(name, ticket);
    guard.recordCreationOrDeletion(name);
    topic.getQueueBuilder().getTopicBuilder().clearSubscriptions();
    topic.setChangedAtMs(loop.getWallClockMs());
    store.deleteRecord(MetadataRecord.newBuilder().setQueue(topic));
  }

  private void putSubscriptions(
      Principal principal, String name, TopicRequest request, Ticket ticket) {
    List<PutTopicSubscription> changes = new ArrayList<>(List.of(request.getPutSubscription()));
    changes.addAll(request.getOtherSubscriptionsList());
    checkRequestedSubscriptions(principal, name, changes);
    QueueRecord topic = requireTopic(name);
    List<TopicSubscription> subscriptions = listSubscriptions(topic);
    for (PutTopicSubscription change : changes) {
      String queueName = change.getQueue();
      TopicSubscription subscription = createSubscription(change);
      if (subscriptions.contains(subscription)) {
        continue;
      }
      boolean isReplacement =
          subscriptions.removeIf(other -> other.getQueueId() == subscription.getQueueId());
      if (isReplacement) {
        refuseIfCreateOnly(request, "the subscription of " + Topics.describeName(queueName));
      } else if (request.getUpdateOnly()) {
        throw new RefusalException(
            FailureCode.CONFLICT, Topics.describeName(queueName) + " has no such subscription");
      } else {
        checkSubscriptionCount(name, subscriptions.size() + 1);
      }
      if (isReplacement
          || topic.getHasDeletedSubscriptions()
          || !guard.isFirstCreation(ticket, name)
          || !guard.isFirstCreation(ticket, queueName)) {
        guard.checkSubscriptionChange(name, queueName, ticket);
      }
      subscriptions.add(subscription);
    }
    if (!subscriptions.equals(listSubscriptions(topic))) {
      updateSubscriptions(topic, subscriptions);
    }
    changes.forEach(change -> guard.recordSubscription(name, change.getQueue()));
  }

  private static void checkRequestedSubscriptions(
      Principal principal, String name, List<PutTopicSubscription> requests) {
    checkSubscriptionCount(name, requests.size());
    if (requests.stream().map(PutTopicSubscription::getQueue).distinct().count()
        < requests.size()) {
      throw new RefusalException(
          FailureCode.INVALID_REQUEST, "the request has two subscriptions of one queue");
    }
    requests.forEach(request -> requireSubscriptionRights(principal, name, request.getQueue()));
  }

  private static void requireSubscriptionRights(
      Principal principal, String name, String queueName) {
    RequestChecks.requireRight(principal, Principal.Right.CONSUME, name);
    RefusalException.throwIfPresent(Validation.checkName("queue", queueName));
    RequestChecks.requireRight(principal, Principal.Right.ADMIN, queueName);
  }

  private TopicSubscription createSubscription(PutTopicSubscription request) {
    return TopicSubscription.newBuilder()
        .setQueueId(queues.requireQueue(request.getQueue()).getQueue().getQueueId())
        .addAllHeaderEquals(normalizeFilter(request.getHeaderEqualsList()))
        .build();
  }

  private static void checkSubscriptionCount(String name, int subscriptionCount) {
    if (subscriptionCount > Topics.MAX_SUBSCRIPTION_COUNT) {
      throw new RefusalException(
          FailureCode.QUOTA_EXCEEDED,
          "%s has reached its limit of %d subscriptions"
              .formatted(Topics.describeName(name), Topics.MAX_SUBSCRIPTION_COUNT));
    }
  }

  private void deleteSubscription(
      Principal principal, String name, String queueName, Ticket ticket) {
    RefusalException.throwIfPresent(Topics.checkCatalogName(name));
    RefusalException.throwIfPresent(Validation.checkName("queue", queueName));
    if (!principal.hasRight(Principal.Right.ADMIN, name)) {
      RequestChecks.requireRight(principal, Principal.Right.ADMIN, queueName);
    }
    QueueRecord topic = requireTopic(name);
    List<TopicSubscription> subscriptions = listSubscriptions(topic);
    guard.checkSubscriptionChange(name, queueName, ticket);
    QueueRecord marked =
        topic.toBuilder()
            .setHasDeletedSubscriptions(metadata.getFeatureLevel() >= FeatureLevel.V5)
            .build();
    if (subscriptions.removeIf(subscription -> getQueueName(subscription).equals(queueName))) {
      updateSubscriptions(marked, subscriptions);
    } else if (!marked.equals(topic)) {
      store.putQueue(marked);
    }
    guard.recordSubscription(name, queueName);
  }

  /** Checks a filter, and sorts it so that equal filters have equal lists. */
  private static List<Header> normalizeFilter(List<Header> filter) {
    long sizeBytes =
        filter.stream()
            .mapToLong(header -> header.getNameBytes().size() + header.getValueBytes().size())
            .sum();
    RefusalException.throwIfPresent(
        Validation.checkRange(
            "header_equals count", filter.size(), 0, Topics.MAX_FILTER_HEADER_COUNT));
    RefusalException.throwIfPresent(
        Validation.checkRange(
            "header_equals size in bytes", sizeBytes, 0, Topics.MAX_FILTER_BYTES));
    if (filter.stream().map(Header::getName).distinct().count() < filter.size()) {
      throw new RefusalException(FailureCode.INVALID_REQUEST, "header_equals repeats a name");
    }
    return filter.stream().sorted(Comparator.comparing(Header::getName)).toList();
  }

  private static void refuseIfCreateOnly(TopicRequest request, String subject) {
    if (request.getCreateOnly()) {
      throw new RefusalException(
          FailureCode.CONFLICT, subject + " already exists with other settings");
    }
  }

  private void updateSubscriptions(QueueRecord topic, List<TopicSubscription> subscriptions) {
    QueueRecord.Builder updated = topic.toBuilder();
    updated.getQueueBuilder().setTopic(Topic.newBuilder().addAllSubscriptions(subscriptions));
    updateRecord(topic, updated);
  }

  private void updateRecord(QueueRecord existing, QueueRecord.Builder changed) {
    QueueRecord updated = changed.setSettingsVersion(metadata.getVersion() + 1).build();
    if (updated.getQueue().getSerializedSize() > existing.getQueue().getSerializedSize()) {
      store.checkGrowth(existing, updated);
    }
    store.putQueue(updated);
  }

  private TopicPage listTopics(Principal principal, ListTopics request) {
    RefusalException.throwIfPresent(
        Validation.checkRange("page_size", request.getPageSize(), 1, Topics.MAX_PAGE_SIZE));
    String prefix = request.getNamePrefix();
    // The suffix sorts before every character of a name, so both names have the same order.
    String after = Topics.toCatalogName(request.getPageAfter());
    List<QueueRecord> topics =
        metadata
            .getTopics()
            .tailMap(after.compareTo(prefix) < 0 ? prefix : after, false)
            .values()
            .stream()
            .takeWhile(topic -> topic.getQueue().getName().startsWith(prefix))
            .filter(topic -> principal.canSeeQueue(topic.getQueue().getName()))
            .limit(request.getPageSize() + 1L)
            .toList();
    TopicPage.Builder page = TopicPage.newBuilder();
    topics.stream().limit(request.getPageSize()).map(this::describeTopic).forEach(page::addTopics);
    if (topics.size() > request.getPageSize()) {
      page.setNextPageAfter(page.getTopics(page.getTopicsCount() - 1).getName());
    }
    return page.build();
  }

  private TopicEntry.Builder describeTopic(QueueRecord record) {
    QueueDescriptor topic = record.getQueue();
    return TopicEntry.newBuilder()
        .setName(Topics.removeSuffix(topic.getName()))
        .setTopicId(topic.getQueueId())
        .setIdempotencyWindowMs(IdempotentSends.getWindowMs(topic.getSettings()))
        .setCreatedAtMs(record.getCreatedAtMs())
        .setSubscriptionCount(listSubscriptions(record).size());
  }

  private TopicEntry.Builder describeWithSubscriptions(Principal principal, QueueRecord topic) {
    boolean seesAll = principal.hasRight(Principal.Right.ADMIN, topic.getQueue().getName());
    return describeTopic(topic)
        .addAllSubscriptions(
            listSubscriptions(topic).stream()
                .map(
                    subscription ->
                        PutTopicSubscription.newBuilder()
                            .setQueue(getQueueName(subscription))
                            .addAllHeaderEquals(subscription.getHeaderEqualsList())
                            .build())
                .filter(subscription -> seesAll || principal.canSeeQueue(subscription.getQueue()))
                .sorted(Comparator.comparing(PutTopicSubscription::getQueue))
                .toList());
  }

  /** Returns a mutable list of the subscriptions whose queues exist. */
  private List<TopicSubscription> listSubscriptions(QueueRecord topic) {
    List<TopicSubscription> subscriptions =
        new ArrayList<>(topic.getQueue().getTopic().getSubscriptionsList());
    subscriptions.removeIf(subscription -> metadata.findQueue(subscription.getQueueId()) == null);
    return subscriptions;
  }

  private String getQueueName(TopicSubscription subscription) {
    return requireNonNull(metadata.findQueue(subscription.getQueueId())).getName();
  }

  private QueueRecord requireTopic(String name) {
    QueueRecord topic = metadata.getTopics().get(name);
    if (topic == null) {
      barrier.checkQueueAbsent(name);
      throw RequestChecks.createQueueNotFoundRefusal(name);
    }
    return topic;
  }
}
