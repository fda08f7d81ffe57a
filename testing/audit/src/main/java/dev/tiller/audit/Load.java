package dev.tiller.audit;

import dev.tiller.audit.History.FinalState;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Owns the clients and threads of the load. One thread calls its methods. */
final class Load {
  private final History history;
  private final Random seeds;
  private final TillerClient client;
  private final MessageAdmin messageAdmin;
  private final ProducerLoad producers;
  private final ConsumerLoad consumers;
  private final List<Thread> producerThreads = new ArrayList<>();
  private final List<Thread> consumerThreads = new ArrayList<>();
  private final Set<String> retriedMessageIds = new HashSet<>();
  private volatile boolean producing = true;
  private volatile boolean consuming = true;

  Load(String bootstrap, List<String> httpUrls, History history, long seed) {
    this.history = history;
    seeds = new Random(seed);
    client = TillerClient.connect(bootstrap);
    messageAdmin = client.getAdminClient().getMessageAdmin();
    HttpOperations httpClient = new HttpOperations(httpUrls, history);
    // A send timeout below the length of an outage produces unknown outcomes and refusals.
    producers =
        new ProducerLoad(
            TillerClient.builder(bootstrap).sendTimeout(Duration.ofSeconds(2)).build(),
            httpClient,
            history);
    consumers =
        new ConsumerLoad(
            client,
            new Interfaces(
                TillerClient.builder(bootstrap)
                    .requestTimeout(Duration.ofSeconds(2))
                    .build()
                    .getLowLevelClient(),
                httpClient),
            producers,
            history);
  }

  void startThreads() {
    for (String queue : Requests.QUEUES) {
      boolean failing = queue.equals(Requests.FAILING);
      QueueOptions options =
          QueueOptions.DEFAULT
              .withMaxAttempts(
                  failing || queue.equals(Requests.PARKING) ? Requests.MAX_ATTEMPTS : 0)
              .withDeadLetterQueue(failing ? Requests.DEAD : "")
              .withLeaseDuration(Duration.ofSeconds(2))
              .withExpectedRate(
                  queue.equals(Requests.SINK) || queue.equals(Requests.MIDDLE) ? 100_000 : 0);
      Requests.retryRequest(() -> client.getAdminClient().createQueue(queue, options));
    }
    DeletionProbe purgeProbe = new DeletionProbe(client, "purge", history);
    DeletionProbe discardProbe = new DeletionProbe(client, "discard", history);
    producerThreads.add(startLoop(() -> producing, purgeProbe::purgeMessages));
    producerThreads.add(startLoop(() -> producing, discardProbe::discardMessage));
    producerThreads.add(startLoop(() -> producing, producers::sendFanOutBurst));
    for (int index = 0; index < 3; index++) {
      String name = "named-" + index;
      producerThreads.add(
          startLoop(() -> producing, random -> producers.runNamedEpoch(name, random)));
      producerThreads.add(startLoop(() -> producing, producers::sendAnonymousBatch));
      producerThreads.add(startLoop(() -> producing, producers::pollState));
      StateProbe probe = new StateProbe(client, "state-" + index, history);
      producerThreads.add(startLoop(() -> producing, probe::changeState));
    }
    producerThreads.add(
        startLoop(
            () -> producing,
            random -> {
              Requests.awaitReply(
                  messageAdmin.redriveMessages(Requests.DEAD, null, 5, count -> {}));
              Requests.sleepMs(random.nextLong(1000));
            }));
    consumerThreads.add(startLoop(() -> consuming, random -> retryParkedKeys()));
    for (String queue : Requests.QUEUES) {
      consumerThreads.add(startLoop(() -> consuming, random -> consumers.runWorker(queue, random)));
      int receiverCount =
          switch (queue) {
            case Requests.DEAD -> 0; // Dead letters accumulate for redrive between workers.
            case Requests.FAN_OUT -> 1; // The worker gets most of each burst.
            default -> 12;
          };
      for (int index = 0; index < receiverCount; index++) {
        consumerThreads.add(
            startLoop(() -> consuming, random -> consumers.receiveMessage(queue, random)));
      }
    }
  }

  /** Stops the producers, consumes every message and records the final states. */
  void drainQueues() {
    producing = false;
    Requests.waitUntil("producers stop", () -> producerThreads.stream().noneMatch(Thread::isAlive));
    // Counts are not a snapshot, so require several consecutive empty samples.
    AtomicLong emptySampleCount = new AtomicLong();
    Requests.waitUntil(
        "queues are empty",
        () -> {
          producers.flushSends();
          emptySampleCount.set(
              Requests.QUEUES.stream().allMatch(this::isEmpty) ? emptySampleCount.get() + 1 : 0);
          return emptySampleCount.get() >= 15;
        });
    consuming = false;
    Requests.waitUntil("consumers stop", () -> consumerThreads.stream().noneMatch(Thread::isAlive));
    for (String queue : Requests.QUEUES) {
      for (int index = 0; index < Requests.KEY_COUNT; index++) {
        String key = Integer.toString(index);
        history.add(
            new FinalState(
                queue + "/" + key,
                Requests.decodeState(
                    Requests.retryRequest(() -> client.getLowLevelClient().readState(queue, key))
                        .orElse(null))));
      }
    }
  }

  private boolean isEmpty(String queue) {
    QueueStats stats = Requests.retryRequest(() -> messageAdmin.getQueueStats(queue));
    return stats.ready() + stats.leased() + stats.delayed() == 0 && stats.outboxLag().isZero();
  }

  private void retryParkedKeys() {
    List<KeyInfo> keys =
        Requests.retryRequest(
            () -> messageAdmin.listKeys(Requests.PARKING, true, Requests.KEY_COUNT));
    Requests.sleepMs(100);
    List<CompletableFuture<Void>> retries = new ArrayList<>();
    for (KeyInfo key : keys) {
      if (key.status() != KeyInfo.Status.PARKED) {
        continue;
      }
      // An earlier retry of the same message could still be in flight.
      if (retriedMessageIds.add(key.headMessageId())) {
        KeyInfo later =
            Requests.retryRequest(
                () ->
                    messageAdmin.describeKey(Requests.PARKING, Objects.requireNonNull(key.key())));
        history.addProbe(
            Promise.PARKING,
            key.toString(),
            "PARKED " + key.headMessageId() + " " + Requests.MAX_ATTEMPTS,
            later.status() + " " + later.headMessageId() + " " + later.failedAttempts());
      }
      retries.add(messageAdmin.retryHead(key.headReference()));
    }
    retries.forEach(Requests::awaitReply);
  }

  private Thread startLoop(BooleanSupplier running, Consumer<Random> step) {
    Random random = new Random(seeds.nextLong());
    Thread thread =
        new Thread(
            () -> {
              while (running.getAsBoolean()) {
                step.accept(random);
              }
            });
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler(
        (unused, failure) ->
            history.addProbe(Promise.AVAILABILITY, "load thread", "no exception", failure));
    thread.start();
    return thread;
  }
}
