package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.sleepMs;
import static dev.tiller.historychecker.Context.waitUntil;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueQuery;
import dev.tiller.client.admin.QuotaLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Workloads for subscriptions, timers, message TTLs, delivery rates and quotas, which need feature
 * level 4.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The history records the outcomes that matter.
final class FeatureWorkloads {
  private static final String COUNTED_PREFIX = "p.counted.";

  private final Context context;
  private final AdminClient admin;
  private final Consumers consumers;
  private final Producers.AnonymousSender sender;

  /** Sends only to the queue with a quota, whose refusals would delay other queues' sends. */
  private final Producers.AnonymousSender quotaSender;

  FeatureWorkloads(Context context, Producers producers, Consumers consumers) {
    this.context = context;
    this.consumers = consumers;
    admin = context.admin;
    sender = producers.createSender(Duration.ofSeconds(20));
    quotaSender = producers.createSender(Duration.ofSeconds(5));
  }

  /**
   * Configures the features once the cluster has their level, and then lets the other workloads use
   * them.
   */
  void enableFeatures() {
    // The status shows the new level before the finalization has returned.
    waitUntil(Integer.MAX_VALUE, () -> !context.generating || context.finalized);
    if (!context.generating) {
      return;
    }
    QueueOptions options = QueueOptions.DEFAULT;
    List<Supplier<CompletableFuture<?>>> changes =
        List.of(
            () ->
                admin.updateQueue(
                    Queues.MESSAGE_TTL, options.withMessageTtl(Duration.ofSeconds(6))),
            () -> admin.updateQueue(Queues.PACED, options.withMaxDeliveryRate(50)),
            () ->
                admin.updateQueue(
                    Queues.SHORT_WINDOW, options.withIdempotencyWindow(Duration.ofSeconds(2))),
            () ->
                admin
                    .getQuotaAdmin()
                    .setQuota(Queues.QUOTA_PREFIX, new QuotaLimits(200_000L, null, 40)),
            () -> admin.getQuotaAdmin().setQuota(COUNTED_PREFIX, new QuotaLimits(null, 3, null)),
            () -> admin.getTopicAdmin().putTopic(Queues.TOPIC),
            () -> admin.getTopicAdmin().putSubscription(Queues.TOPIC, Queues.SUBSCRIBED),
            () ->
                admin
                    .getTopicAdmin()
                    .putSubscription(Queues.TOPIC, Queues.FILTERED, Map.of("color", "red")));
    for (Supplier<CompletableFuture<?>> change : changes) {
      String result = context.repeatCall("feature_setup", event -> change.get().join());
      if (!result.equals("OK")) {
        throw new IllegalStateException(
            "change " + changes.indexOf(change) + " of the feature setup got " + result);
      }
    }
    context.featuresEnabled = true;
  }

  void toggleSubscription(Random random) {
    context.repeatCall(
        "subscribe",
        event -> admin.getTopicAdmin().putSubscription(Queues.TOPIC, Queues.TOGGLED).join());
    sleepMs(random.nextInt(3000));
    context.repeatCall(
        "unsubscribe",
        event -> admin.getTopicAdmin().deleteSubscription(Queues.TOPIC, Queues.TOGGLED).join());
    sleepMs(random.nextInt(3000));
  }

  /** Sends to the queues with timers, a message TTL and a quota. */
  void sendMessages(Random random) {
    context.sleepScaledMs(100);
    sendMessage(sender, Queues.TIMERS, "k" + random.nextInt(24));
    for (int index = 0; index < 6; index++) {
      sendMessage(sender, Queues.MESSAGE_TTL, Queues.chooseSparseKey(random));
    }
    sendMessage(quotaSender, Queues.QUOTA, "k" + random.nextInt(24));
    if (random.nextInt(3) == 0) {
      sendMessage(sender, Queues.QUOTA_SOURCE, Queues.chooseKey(random));
    }
  }

  /** Sends twice as many messages as the paced queue may deliver in a second, and lets it drain. */
  void sendPacedBurst(Random random) {
    for (int index = 0; index < 100; index++) {
      sendMessage(sender, Queues.PACED, "k" + random.nextInt(128));
    }
    sleepMs(8000);
  }

  /**
   * Consumes {@code queue} in bursts while the load lasts, so that messages expire or a quota
   * fills.
   */
  void consumeIntermittently(Random random, String queue) {
    waitUntil(random.nextInt(20_000), () -> !context.generating);
    for (int index = 0; index < 12; index++) {
      consumers.consumeConcurrently(context.chooseEndpoint(random), queue);
    }
  }

  /** Creates more queues at once than their quota allows, counts them, and deletes them. */
  void runQueueQuotaCycle(Random random) {
    List<String> names = IntStream.range(0, 6).mapToObj(index -> COUNTED_PREFIX + index).toList();
    names.stream()
        .map(
            name ->
                context.startTask(
                    () ->
                        context
                            .history
                            .startEvent("counted_create")
                            .put("queue", name)
                            .recordCall(
                                event -> admin.createQueue(name, QueueOptions.DEFAULT).join())))
        .toList()
        .forEach(CompletableFuture::join);
    context
        .history
        .startEvent("counted_queues")
        .recordCall(
            event ->
                event.put(
                    "count",
                    admin
                        .listQueues(new QueueQuery(COUNTED_PREFIX, "", "", 100))
                        .join()
                        .queues()
                        .size()));
    for (String name : names) {
      context
          .history
          .startEvent("counted_delete")
          .recordCall(event -> admin.deleteQueue(name).join());
    }
    waitUntil(random.nextInt(20_000), () -> !context.generating);
  }

  private void sendMessage(Producers.AnonymousSender producer, String queue, String key) {
    producer.sendMessage(new TestMessage(context.allocateUid(), queue, key), "normal");
  }
}
