package dev.tiller.simulator.workload;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.simulator.cluster.LogMonitor;
import dev.tiller.simulator.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends events to a topic from a producer, from commits and as idempotent sends, while one queue
 * keeps subscribing and leaving and another is never consumed and keeps being deleted. Each
 * subscriber must get one copy of each matching event, in the order of its key. One subscriber
 * answers some events on the same topic, and no queue may get an answer before its event.
 */
final class TopicActor implements DrainedActor {
  private static final String ALL_QUEUE = "subscriber-all";
  private static final String EVEN_QUEUE = "subscriber-even";
  private static final String CHANGING_QUEUE = "subscriber-changing";
  private static final String RELAY_QUEUE = "topic-relay";

  private static final List<String> QUEUES =
      List.of(ALL_QUEUE, EVEN_QUEUE, CHANGING_QUEUE, RELAY_QUEUE);

  private static final String TOPIC = "events";
  private static final String DELETED_QUEUE = "subscriber-deleted";
  private static final Map<String, String> EVEN_HEADERS = Map.of("parity", "even");
  private static final int MAX_SUBSCRIPTION_COUNT = 4;
  private static final int KEY_COUNT = 3;
  private static final int MAX_STEP_GAP_MS = 300;

  private static final class Event {
    final int number;
    final String key;

    /** The event that this one answers, or null. */
    final @Nullable Event cause;

    final Map<String, String> messageIdsByQueue = new HashMap<>();

    /** Whether each of these queues must or must not get a copy. */
    final Map<String, Boolean> expectedByQueue = new HashMap<>();

    @Nullable Event answer;

    Event(int number, String key, @Nullable Event cause) {
      this.number = number;
      this.key = key;
      this.cause = cause;
    }

    boolean isEven() {
      return (cause == null ? number : cause.number) % 2 == 0;
    }

    void expectCopies(boolean stored) {
      expectedByQueue.put(ALL_QUEUE, stored);
      expectedByQueue.put(EVEN_QUEUE, stored && isEven());
    }
  }

  private final Traffic traffic;
  private final LogMonitor monitor;
  private final Scheduler scheduler;
  private final TillerClient client;
  private final Producer producer;
  private final AdminClient admin;
  private final TopicAdmin topics;
  private final List<Event> events = new ArrayList<>();
  private final Map<List<String>, Integer> lastNumbersByQueueAndKey = new HashMap<>();
  private boolean topicCreated;
  private int pendingCount;

  /** Whether the changing queue is subscribed, or null while that is unknown. */
  private @Nullable Boolean subscribed;

  private int subscriptionChangeCount;

  TopicActor(Traffic traffic, LogMonitor monitor, TillerClient client, AdminClient admin) {
    this.traffic = traffic;
    this.monitor = monitor;
    this.client = client;
    this.admin = admin;
    scheduler = traffic.getScheduler();
    producer = client.openProducer();
    topics = admin.getTopicAdmin();
  }

  @Override
  public List<String> listQueues() {
    return QUEUES;
  }

  /** Creates the topic, which is refused until the cluster has the feature level. */
  @Override
  public void startSteps() {
    traffic.repeatStep("create-topic", MAX_STEP_GAP_MS, this::createTopic);
  }

  @Override
  public @Nullable String findMissingEffect() {
    if (pendingCount > 0) {
      return "a send to the topic has no outcome";
    }
    for (Event event : events) {
      for (String queue : QUEUES) {
        if (event.expectedByQueue.getOrDefault(queue, false)
            && !event.messageIdsByQueue.containsKey(queue)) {
          return "P8: " + queue + " has no copy of event " + event.number;
        }
      }
    }
    return null;
  }

  /** Checks that no queue got an event that was refused or that it had not subscribed to. */
  @Override
  public void checkUnexpectedEffects() {
    for (Event event : events) {
      for (String queue : QUEUES) {
        if (!event.expectedByQueue.getOrDefault(queue, true)
            && event.messageIdsByQueue.containsKey(queue)) {
          scheduler.reportViolation("P8: " + queue + " must not get event " + event.number);
        }
      }
    }
  }

  private CompletableFuture<?> createTopic() {
    if (topicCreated || traffic.isStopped()) {
      return CompletableFuture.completedFuture(0);
    }
    return topics
        .putTopic(TOPIC, Duration.ofSeconds(1))
        .thenAccept(topic -> monitor.recordTopic(topic.id(), MAX_SUBSCRIPTION_COUNT))
        .thenCompose(unused -> topics.putSubscription(TOPIC, ALL_QUEUE))
        .thenCompose(topic -> topics.putSubscription(TOPIC, EVEN_QUEUE, EVEN_HEADERS))
        .thenRun(this::startTraffic);
  }

  private void startTraffic() {
    topicCreated = true;
    traffic.repeatStep("start-topic-sends", MAX_STEP_GAP_MS, this::startSends);
    traffic.repeatStep("send-idempotent-event", MAX_STEP_GAP_MS, this::sendIdempotentEvent);
    traffic.repeatStep("change-subscription", 5 * MAX_STEP_GAP_MS, this::changeSubscription);
    traffic.repeatStep("replace-subscriber", 5 * MAX_STEP_GAP_MS, this::replaceSubscriber);
    for (String queue : QUEUES) {
      traffic.repeatStep("receive-event", MAX_STEP_GAP_MS / 3, () -> receiveEvents(queue));
    }
  }

  private CompletableFuture<?> changeSubscription() {
    if (traffic.isStopped()) {
      return CompletableFuture.completedFuture(0);
    }
    boolean subscribes = scheduler.drawChance(0.5);
    subscribed = null;
    subscriptionChangeCount++;
    CompletableFuture<?> change =
        subscribes
            ? topics.putSubscription(TOPIC, CHANGING_QUEUE)
            : topics.deleteSubscription(TOPIC, CHANGING_QUEUE);
    return change.thenRun(
        () -> {
          subscribed = subscribes;
          // A shard with an outdated catalog would be caught by the very next send.
          startSends().join();
        });
  }

  private CompletableFuture<?> replaceSubscriber() {
    if (traffic.isStopped()) {
      return CompletableFuture.completedFuture(0);
    }
    return scheduler.drawChance(0.3)
        ? admin.deleteQueue(DELETED_QUEUE)
        : admin
            .putQueue(DELETED_QUEUE, RemovalActor.OPTIONS.withMaxDepth(1))
            .thenCompose(queue -> topics.putSubscription(TOPIC, DELETED_QUEUE));
  }

  private CompletableFuture<?> startSends() {
    for (int count = traffic.isStopped() ? 0 : scheduler.drawValue(1, 1, 3); count > 0; count--) {
      boolean relayed = scheduler.drawChance(0.3);
      String key = (relayed ? "relayed" : "sent") + scheduler.getRandom().nextInt(KEY_COUNT);
      Event event = addEvent(key, null);
      CompletableFuture<?> send =
          producer.send(
              relayed ? Message.of(RELAY_QUEUE, key, encodeBody(event)) : createMessage(event));
      traffic.countOutcome("send-event", send);
      observeSend(event, send, !relayed);
    }
    return CompletableFuture.completedFuture(0);
  }

  private CompletableFuture<?> sendIdempotentEvent() {
    if (traffic.isStopped()) {
      return CompletableFuture.completedFuture(0);
    }
    Event event = addEvent("idempotent" + scheduler.getRandom().nextInt(KEY_COUNT), null);
    CompletableFuture<Object> outcome = new CompletableFuture<>();
    Instant createdAt = Instant.ofEpochMilli(((DefaultClient) client).getWallClockMs());
    observeSend(event, outcome, true);
    repeatIdempotentSend(event, createdAt, outcome);
    return outcome;
  }

  /** Repeats the send until no attempt can be stored any more, so that the key has an order. */
  private void repeatIdempotentSend(
      Event event, Instant createdAt, CompletableFuture<Object> outcome) {
    Runnable repeat =
        () -> scheduler.scheduleAfterMs(50, () -> repeatIdempotentSend(event, createdAt, outcome));
    traffic.observeOutcome(
        client.sendIdempotent(createMessage(event), "event-" + event.number, createdAt),
        receipt -> {
          event.expectCopies(true);
          if (traffic.drawMisbehavior(0.3)) {
            repeat.run();
          } else {
            outcome.complete(receipt);
          }
        },
        failure -> {
          if (failure.getCode() == ErrorCode.IDEMPOTENCY_KEY_EXPIRED) {
            outcome.completeExceptionally(
                new TillerException(ErrorCode.OUTCOME_UNKNOWN, failure.getDetail()));
          } else {
            repeat.run();
          }
        });
  }

  /** {@code isDirect} is false if a later commit chooses the subscriptions. */
  private void observeSend(Event event, CompletableFuture<?> send, boolean isDirect) {
    Boolean subscribedAtStart = subscribed;
    int changeCountAtStart = subscriptionChangeCount;
    pendingCount++;
    traffic.observeOutcome(
        send,
        receipt -> {
          pendingCount--;
          event.expectCopies(true);
          if (isDirect
              && subscribedAtStart != null
              && changeCountAtStart == subscriptionChangeCount) {
            event.expectedByQueue.put(CHANGING_QUEUE, subscribedAtStart);
          }
        },
        failure -> {
          pendingCount--;
          if (failure.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
            event.expectCopies(false);
          }
        });
  }

  private Event addEvent(String key, @Nullable Event cause) {
    Event event = new Event(events.size(), key, cause);
    events.add(event);
    return event;
  }

  private static byte[] encodeBody(Event event) {
    // Only a commit with a large output is prepared.
    return ByteBuffer.allocate(event.number % 3 == 0 ? 400 : 4).putInt(event.number).array();
  }

  private static Message createMessage(Event event) {
    return Message.toTopic(TOPIC, event.key, encodeBody(event))
        .withHeaders(event.isEven() ? EVEN_HEADERS : Map.of());
  }

  private CompletableFuture<?> receiveEvents(String queue) {
    return client
        .getLowLevelClient()
        .receive(queue, ReceiveOptions.DEFAULT.withMaxMessages(100))
        .thenAccept(deliveries -> deliveries.forEach(delivery -> commitEvent(queue, delivery)));
  }

  private void commitEvent(String queue, Delivery delivery) {
    Event event = events.get(ByteBuffer.wrap(delivery.body()).getInt());
    List<Message> outputs = List.of();
    if (queue.equals(RELAY_QUEUE)) {
      outputs = List.of(createMessage(event));
    } else {
      recordCopy(queue, event, delivery.messageId());
    }
    if (queue.equals(ALL_QUEUE) && event.cause == null && event.number % 4 == 0) {
      if (event.answer == null) {
        event.answer = addEvent(event.key, event);
        event.answer.expectCopies(true);
      }
      outputs = List.of(createMessage(requireNonNull(event.answer)));
    }
    traffic.countOutcome(
        "commit-event",
        client.getLowLevelClient().commit(delivery.lease(), StateChange.KEEP, outputs));
  }

  private void recordCopy(String queue, Event event, String messageId) {
    String earlierId = event.messageIdsByQueue.putIfAbsent(queue, messageId);
    List<String> queueAndKey = List.of(queue, event.key);
    Event cause = event.cause;
    if (earlierId != null) {
      if (!earlierId.equals(messageId)) {
        scheduler.reportViolation("P8: " + queue + " has two copies of event " + event.number);
      }
    } else if (cause != null) {
      if (!queue.equals(CHANGING_QUEUE) && !cause.messageIdsByQueue.containsKey(queue)) {
        scheduler.reportViolation("P8: " + queue + " got an answer before event " + cause.number);
      }
    } else if (lastNumbersByQueueAndKey.merge(queueAndKey, event.number, Math::max)
        != event.number) {
      scheduler.reportViolation("P8: " + queue + " got event " + event.number + " out of order");
    }
    // One copy proves that all are stored.
    if (!event.expectedByQueue.containsKey(ALL_QUEUE)) {
      event.expectCopies(true);
    }
  }
}
