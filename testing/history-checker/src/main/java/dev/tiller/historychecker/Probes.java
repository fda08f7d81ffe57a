package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.chooseItem;
import static dev.tiller.historychecker.Context.sleepMs;
import static dev.tiller.historychecker.Context.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.Producer;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.StoredMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Workloads for listings, peeks, producer lifecycles, state TTLs, settings and deleted output
 * queues.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The history records the outcomes that matter.
final class Probes {
  private record Step(String name, String expectedResult, Consumer<History.Event> call) {}

  private final Context context;
  private final History history;
  private final Producers producers;
  private final MessageAdmin messageAdmin;
  private final TillerClient client;
  private final Producer producer;
  private int leaseMs = 5000;

  Probes(Context context, Producers producers) {
    this.context = context;
    this.producers = producers;
    history = context.history;
    messageAdmin = context.admin.getMessageAdmin();
    client = context.connectClient(Duration.ofSeconds(5));
    producer = client.openProducer();
  }

  /** Lists all states of a queue in small pages, and repeats a page that fails. */
  void listStates(Random random) {
    context.sleepScaledMs(1000);
    String queue = chooseItem(random, Queues.INSPECTED);
    History.Event listing = history.startEvent("listing").put("queue", queue);
    List<String> keys = new ArrayList<>();
    AtomicReference<@Nullable String> cursor = new AtomicReference<>();
    boolean complete =
        waitUntil(
            60_000,
            () -> {
              do {
                long startMicros = history.getMicros();
                var page =
                    messageAdmin
                        .listStates(
                            queue,
                            cursor.get(),
                            1 + random.nextInt(queue.equals(Queues.LAGGING) ? 1000 : 40))
                        .join();
                for (var item : page.items()) {
                  keys.add(item.key());
                  if (random.nextInt(4) == 0) {
                    history
                        .startEvent("read")
                        .put("start", startMicros)
                        .put("queue", queue)
                        .put("key", item.key())
                        .put("via", "listing")
                        .put("state", new String(item.state(), UTF_8))
                        .recordOutcome(null);
                  }
                }
                cursor.set(page.nextCursor());
              } while (cursor.get() != null);
              return true;
            });
    listing.put("keys", complete ? keys : null).recordOutcome(null);
  }

  /** Peeks at all messages of the lagging queue in pages, and repeats a page that fails. */
  void peekBacklog(Random random) {
    sleepMs(5000);
    History.Event event = history.startEvent("backlog_peek");
    List<Object> uids = new ArrayList<>();
    AtomicReference<@Nullable String> cursor = new AtomicReference<>();
    BooleanSupplier readPages =
        () -> {
          do {
            var page =
                messageAdmin
                    .peekMessagePage(Queues.LAGGING, null, cursor.get(), 1 + random.nextInt(400))
                    .join();
            page.items().forEach(message -> uids.add(describeMessage(message).get(0)));
            cursor.set(page.nextCursor());
          } while (cursor.get() != null);
          return true;
        };
    if (waitUntil(60_000, readPages)) {
      event.put("uids", uids).recordOutcome(null);
    }
  }

  void peekMessages(Random random) {
    context.sleepScaledMs(50);
    String queue = chooseItem(random, Queues.INSPECTED);
    String key = random.nextBoolean() ? null : "k" + random.nextInt(3);
    history
        .startEvent("peek")
        .put("queue", queue)
        .put("key", key)
        .recordCall(
            event ->
                event.put(
                    "messages",
                    messageAdmin.peekMessages(queue, key, 30).join().stream()
                        .map(Probes::describeMessage)
                        .toList()));
  }

  /** Sends through an anonymous session without retries, closes it, and sends once more. */
  void runAnonymousSession(Random random) {
    context.sleepScaledMs(100);
    AtomicReference<String> id = new AtomicReference<>();
    history
        .startEvent("session_open")
        .recordCall(
            event ->
                id.set(
                    context
                        .chooseEndpoint(random)
                        .openAnonymousSession(chooseItem(random, Queues.INPUTS))));
    String producerId = id.get();
    if (producerId == null) {
      return;
    }
    long sequence = 1;
    for (int index = 0; index < 4; index++) {
      Endpoint endpoint =
          context.getHttpEndpoint(
              chooseItem(random, context.cluster.getBrokerIds()),
              Duration.ofMillis(random.nextBoolean() ? 5 + random.nextInt(50) : 2000));
      List<TestMessage> batch =
          Stream.generate(() -> producers.createMessage(random)).limit(3).toList();
      if (!History.isSuccess(
          producers.sendBatch(endpoint, producerId, 1, sequence, batch, "normal"))) {
        break;
      }
      sequence += batch.size();
    }
    if (context
        .repeatCall(
            "session_close",
            event -> {
              event.put("producer", producerId);
              context.chooseEndpoint(random).closeAnonymousSession(producerId);
            })
        .equals("OK")) {
      producers.sendBatch(
          context.chooseEndpoint(random),
          producerId,
          1,
          sequence,
          List.of(producers.createMessage(random)),
          "closed");
    }
  }

  /**
   * Opens, uses, deletes and resets a name. It stops at the first unknown outcome, which could take
   * effect later.
   */
  void runNameLifecycle(Random random) {
    context.sleepScaledMs(200);
    String name = "lifecycle-" + context.allocateId();
    for (Step step : createLifecycleSteps(random, name)) {
      if (!history
          .startEvent("expectation")
          .put("step", step.name())
          .put("producer", name)
          .put("expected", step.expectedResult())
          .recordCall(step.call())
          .equals(step.expectedResult())) {
        return;
      }
    }
  }

  private List<Step> createLifecycleSteps(Random random, String name) {
    var producerAdmin = context.admin.getProducerAdmin();
    AtomicLong firstEpoch = new AtomicLong();
    AtomicLong secondEpoch = new AtomicLong();
    return List.of(
        new Step(
            "open",
            "OK",
            event -> firstEpoch.set(context.chooseEndpoint(random).openProducer(name).epoch())),
        new Step(
            "send",
            "OK",
            event -> event.put("result", sendFirstMessage(random, name, firstEpoch.get()))),
        new Step(
            "reset_used",
            "CONFLICT",
            event -> context.chooseEndpoint(random).resetProducer(name, 7)),
        new Step(
            "describe",
            "OK",
            event ->
                event
                    .put("expected_value", 2)
                    .put("value", producerAdmin.describeProducer(name).join().nextSequence())),
        new Step(
            "reopen",
            "OK",
            event -> {
              ProducerSession session =
                  context.chooseEndpoint(random).reopenProducer(name, firstEpoch.get());
              secondEpoch.set(session.epoch());
              event.put("expected_value", 2).put("value", session.nextSequence());
            }),
        new Step(
            "delete_old_epoch",
            "CONFLICT",
            event -> producerAdmin.deleteProducer(name, firstEpoch.get()).join()),
        new Step(
            "delete", "OK", event -> producerAdmin.deleteProducer(name, secondEpoch.get()).join()),
        new Step(
            "reopen_deleted",
            "SESSION_EXPIRED",
            event -> context.chooseEndpoint(random).reopenProducer(name, secondEpoch.get())),
        new Step(
            "reset",
            "OK",
            event -> {
              ProducerSession session = context.chooseEndpoint(random).resetProducer(name, 9);
              event
                  .put("expected_value", List.of(9, true))
                  .put(
                      "value",
                      List.of(session.nextSequence(), session.epoch() > secondEpoch.get()));
            }));
  }

  private String sendFirstMessage(Random random, String name, long epoch) {
    List<TestMessage> batch = List.of(producers.createMessage(random));
    return producers
        .sendBatch(context.chooseEndpoint(random), name, epoch, 1, batch, "normal")
        .replace("DUPLICATE", "OK");
  }

  /** Commits a state, and reads it until the TTL has deleted it. */
  void runStateTtlCycle() {
    String key = "t" + context.allocateId();
    producer.send(new TestMessage(key, Queues.EXPIRING, key).toMessage());
    List<String> committedKeys = new ArrayList<>();
    history
        .startEvent("ttl_commit")
        .put("ttl_ms", Queues.STATE_TTL_MS)
        .put("keys", committedKeys)
        .recordCall(
            event -> {
              for (var message :
                  context.javaEndpoint.receiveMessages(Queues.EXPIRING, 1, 1, 2000, 1000)) {
                event.put("start", history.getMicros());
                context.javaEndpoint.commitLease(
                    new Endpoint.Commit(message.lease(), "set", List.of()));
                committedKeys.add(message.key());
              }
            });
    for (String committedKey : committedKeys) {
      context.startTrackedTask(
          () -> {
            if (waitUntil(
                20_000,
                () -> context.javaEndpoint.readState(Queues.EXPIRING, committedKey) == null)) {
              history.startEvent("ttl_absent").put("key", committedKey).recordOutcome(null);
            }
          });
    }
    sleepMs(700);
  }

  /** Raises lease_ms, and then receives with the queue's setting. */
  void runSettingsCycle(Random random) {
    int newLeaseMs = ++leaseMs;
    String result =
        context.repeatCall(
            "settings_update",
            event ->
                context
                    .admin
                    .updateQueue(
                        Queues.RECONFIGURED,
                        QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMillis(newLeaseMs)))
                    .join());
    for (int index = 0; index < 6 && result.equals("OK"); index++) {
      producer.send(
          new TestMessage("s", Queues.RECONFIGURED, Queues.chooseKey(random)).toMessage());
      history
          .startEvent("expectation")
          .put("step", "lease_ms")
          .put("expected", "OK")
          .recordCall(
              event -> {
                var options = new ReceiveOptions(1, Duration.ofMillis(500), Duration.ZERO, 1);
                for (var delivery :
                    client.getLowLevelClient().receive(Queues.RECONFIGURED, options).join()) {
                  event
                      .put("expected_value", newLeaseMs)
                      .put("value", delivery.leaseDuration().toMillis());
                  context.javaEndpoint.commitLease(
                      new Endpoint.Commit(delivery.lease(), null, List.of()));
                }
              });
      sleepMs(200);
    }
  }

  /**
   * Creates the queue, splits and consumes it, and deletes it while outputs arrive, so that its
   * shards merge.
   */
  void runTransientQueueCycle(Random random) {
    context.repeatCall(
        "transient_create",
        event ->
            context
                .admin
                .createQueue(Queues.TRANSIENT, Queues.getOptions(Queues.TRANSIENT))
                .join());
    if (context.featuresEnabled && random.nextInt(3) == 0) {
      history.startEvent("transient_split").recordCall(event -> splitQueue(Queues.TRANSIENT));
    }
    for (int index = 0; index < 10; index++) {
      history
          .startEvent("transient_receive")
          .recordCall(
              event -> {
                for (var message :
                    context.javaEndpoint.receiveMessages(Queues.TRANSIENT, 10, 1, 2000, 200)) {
                  history
                      .startEvent("transient_effect")
                      .put("uid", message.getUid())
                      .recordCall(
                          commit ->
                              context.javaEndpoint.commitLease(
                                  new Endpoint.Commit(message.lease(), null, List.of())));
                }
              });
    }
    context.repeatCall(
        "transient_delete", event -> context.admin.deleteQueue(Queues.TRANSIENT).join());
    sleepMs(300);
  }

  /**
   * Gives {@code queue} shards of its own, unless the cluster has many shards that have not yet
   * merged.
   */
  private void splitQueue(String queue) {
    long firstKey = (long) context.admin.getQueue(queue).join().id() << 32;
    for (long splitKey :
        new long[] {firstKey + (1L << 30), firstKey + (1L << 31), firstKey + (3L << 30)}) {
      var shards = context.admin.getClusterStatus(true).join().shards();
      for (var shard : shards) {
        if (shard.startKey() < splitKey
            && splitKey < shard.endKey()
            && shards.size() < context.config.maxShardCount() + 20) {
          context.admin.splitShard(shard.shardId(), splitKey).join();
          sleepMs(500);
        }
      }
    }
  }

  void commitTransientOutputs(Random random) {
    producer.send(
        new TestMessage("t", Queues.TRANSIENT_SOURCE, Queues.chooseKey(random)).toMessage());
    history
        .startEvent("transient_receive")
        .recordCall(
            event -> {
              for (var message :
                  context.javaEndpoint.receiveMessages(Queues.TRANSIENT_SOURCE, 4, 1, 2000, 200)) {
                TestMessage output =
                    new TestMessage(
                        context.allocateUid(), Queues.TRANSIENT, Queues.chooseKey(random));
                Endpoint endpoint = context.chooseEndpoint(random);
                String result =
                    history
                        .startEvent("transient_output")
                        .put("uid", output.uid())
                        .put("via", endpoint.getName())
                        .recordCall(
                            commit ->
                                endpoint.commitLease(
                                    new Endpoint.Commit(message.lease(), null, List.of(output))));
                if (result.equals("QUEUE_NOT_FOUND")) {
                  endpoint.commitLease(new Endpoint.Commit(message.lease(), null, List.of()));
                }
              }
            });
    context.sleepScaledMs(20);
  }

  /**
   * Records the counters of the drained queues, and the messages of the system's dead-letter queue.
   */
  void recordFinalContents() {
    for (String queue : Queues.concatenateLists(Queues.PERMANENT, BulkLoad.QUEUES)) {
      context.repeatCall(
          "final_counts",
          event -> {
            QueueStats stats = messageAdmin.getQueueStats(queue).join();
            event
                .put("queue", queue)
                .put("stored_total", stats.storedTotal())
                .put("committed_total", stats.committedTotal())
                .put("expired_total", stats.expiredTotal())
                .put("parked_keys", stats.parkedKeys())
                .put(
                    "remaining",
                    messageAdmin.peekMessages(queue, null, 10).join().stream()
                        .map(Probes::describeMessage)
                        .toList());
          });
    }
    context.repeatCall(
        "system_dead_letters",
        event ->
            event.put(
                "messages",
                messageAdmin.peekMessages("_dead-letter", null, 10_000).join().stream()
                    .map(Probes::describeMessage)
                    .toList()));
  }

  /** Returns the uid, message ID and checksum. */
  private static List<Object> describeMessage(StoredMessage message) {
    String body = new String(message.body(), UTF_8);
    return List.of(
        body.split("\\|", 2)[0],
        message.messageId(),
        TestMessage.computeChecksum(body, message.headers()));
  }
}
