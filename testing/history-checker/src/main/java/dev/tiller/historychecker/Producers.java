package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.chooseItem;
import static dev.tiller.historychecker.Context.sleepMs;

import dev.tiller.client.NamedProducer;
import dev.tiller.client.Producer;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Anonymous, pipelined named and low-level producers. */
@SuppressWarnings("FutureReturnValueIgnored") // The history records the outcomes that matter.
final class Producers {
  final Set<String> openedNames = ConcurrentHashMap.newKeySet();
  private final Context context;
  private final List<AnonymousSender> senders = new ArrayList<>();

  Producers(Context context) {
    this.context = context;
  }

  AnonymousSender createSender(Duration timeout) {
    AnonymousSender sender = new AnonymousSender(timeout);
    senders.add(sender);
    return sender;
  }

  void closeSenders() {
    senders.forEach(sender -> sender.producer.close());
  }

  /** An anonymous producer that records the order of its send calls as {@code sequence}. */
  final class AnonymousSender {
    private final String name = "anonymous-" + context.allocateId();
    private final Producer producer;
    private long sendCount;

    private AnonymousSender(Duration timeout) {
      producer = context.connectClient(timeout).openProducer();
    }

    synchronized CompletableFuture<String> sendMessage(TestMessage message, String kind) {
      History.Event event = startSend(message, kind, "anonymous", name, ++sendCount);
      return recordReceipt(event, producer.send(message.toMessage()));
    }

    /** Sends one message, or a burst to one key so that workers receive runs. */
    void sendBurst(Random random, int sendsPerSecond) {
      TestMessage template = createMessage(random);
      boolean burst = Queues.isInput(template.queue()) && random.nextInt(5) == 0;
      int messageCount = burst ? 2 + random.nextInt(12) : 1;
      for (int index = 0; index < messageCount; index++) {
        sendMessage(
            new TestMessage(
                context.allocateUid(),
                template.queue(),
                template.key(),
                Queues.chooseDelayMs(random),
                ""),
            "normal");
      }
      sleepMs(1000L * messageCount / sendsPerSecond);
    }
  }

  /**
   * Opens {@code name} and pipelines sends until one fails. A second caller competes for the name.
   */
  void runNamedEpoch(Random random, TillerClient client, String name) {
    AtomicReference<NamedProducer> opened = new AtomicReference<>();
    startOpen(name, "named")
        .recordCall(
            event -> {
              NamedProducer created = client.openProducer(name);
              opened.set(created);
              event
                  .put("epoch", created.getEpoch())
                  .put("next_sequence", created.getInitialSequence());
            });
    NamedProducer producer = opened.get();
    if (producer != null) {
      AtomicBoolean failed = new AtomicBoolean();
      for (long sequence = producer.getInitialSequence();
          context.generating && !failed.get();
          sequence++) {
        TestMessage message = createMessage(random);
        History.Event event =
            startSend(message, "normal", "named", name, sequence).put("epoch", producer.getEpoch());
        recordReceipt(event, producer.send(sequence, message.toMessage()))
            .thenAccept(result -> failed.compareAndSet(false, !History.isSuccess(result)));
        sleepMs(
            random.nextInt(4) == 0 ? random.nextInt(40_000 / context.config.sendsPerSecond()) : 0);
      }
      producer.close(Duration.ofSeconds(10));
    }
    sleepMs(random.nextInt(2000));
  }

  /**
   * Opens {@code name} and sends batches, retried through random endpoints, mixed with sends that
   * must not be stored.
   */
  void runLowLevelEpoch(Random random, String name) {
    ProducerSession session = openSession(context.chooseEndpoint(random), name);
    if (session == null) {
      sleepMs(200);
      return;
    }
    long epoch = session.epoch();
    long sequence = session.nextSequence();
    for (int batchIndex = 0; batchIndex < 20 && context.generating; batchIndex++) {
      List<TestMessage> batch =
          Stream.generate(() -> createMessage(random)).limit(1 + random.nextInt(6)).toList();
      String result;
      do {
        String producerId = random.nextBoolean() ? session.id() : name;
        result =
            sendBatch(
                context.chooseEndpoint(random), name, producerId, epoch, sequence, batch, "normal");
        context.sleepScaledMs(100);
      } while (context.generating && (History.isRetryable(result) || random.nextInt(8) == 0));
      if (!History.isSuccess(result)) {
        return;
      }
      sequence += batch.size();
      Endpoint endpoint = context.chooseEndpoint(random);
      List<TestMessage> probe = List.of(createMessage(random));
      String probeResult =
          switch (random.nextInt(8)) {
            case 0 -> sendBatch(endpoint, name, epoch, sequence + 1, probe, "gap");
            case 1 ->
                sendBatch(
                    endpoint, name, epoch, 1 + random.nextLong(sequence - 1), probe, "resend");
            case 2 ->
                epoch > 1 ? sendBatch(endpoint, name, epoch - 1, sequence, probe, "fenced") : "OK";
            default -> "OK";
          };
      if (History.isRetryable(probeResult)) {
        return; // A delayed "gap" send would become valid if this epoch continued.
      }
    }
  }

  /** Returns the new session, or null if the open failed. */
  @Nullable ProducerSession openSession(Endpoint endpoint, String name) {
    AtomicReference<ProducerSession> session = new AtomicReference<>();
    startOpen(name, endpoint.getName())
        .recordCall(
            event -> {
              ProducerSession created = endpoint.openProducer(name);
              session.set(created);
              event.put("epoch", created.epoch()).put("next_sequence", created.nextSequence());
            });
    return session.get();
  }

  String sendBatch(
      Endpoint endpoint,
      String name,
      long epoch,
      long firstSequence,
      List<TestMessage> batch,
      String kind) {
    return sendBatch(endpoint, name, name, epoch, firstSequence, batch, kind);
  }

  /**
   * Sends one request, records one event per message under {@code name}, and returns the last
   * result code. {@code producerId} is {@code name} or the ID that an open of it returned.
   */
  private String sendBatch(
      Endpoint endpoint,
      String name,
      String producerId,
      long epoch,
      long firstSequence,
      List<TestMessage> batch,
      String kind) {
    List<History.Event> events = new ArrayList<>();
    for (TestMessage message : batch) {
      events.add(
          startSend(message, kind, endpoint.getName(), name, firstSequence + events.size())
              .put("epoch", epoch));
    }
    RuntimeException failure = null;
    try {
      List<Boolean> duplicates = endpoint.sendMessages(producerId, epoch, firstSequence, batch);
      for (int index = 0; index < events.size(); index++) {
        events.get(index).setDuplicate(duplicates.get(index));
      }
    } catch (TillerException | CompletionException exception) {
      failure = exception;
    }
    String result = "OK";
    for (History.Event event : events) {
      result = event.recordOutcome(failure);
    }
    return result;
  }

  TestMessage createMessage(Random random) {
    int percentile = random.nextInt(100);
    String queue =
        percentile < 6
            ? Queues.REDRIVEN
            : percentile < 9
                ? Queues.PARKED
                : percentile < 11
                    ? Queues.DEADLINE
                    : percentile < 17
                        ? Queues.LOW_LEVEL
                        : percentile < 27 && context.featuresEnabled
                            ? Queues.TOPIC
                            : percentile >= 27 && percentile < 57
                                ? Queues.LAGGING
                                : chooseItem(random, Queues.INPUTS);
    String key =
        percentile >= 97 || percentile == 56
            ? null
            : queue.equals(Queues.LAGGING)
                ? Queues.chooseSparseKey(random)
                : Queues.chooseKey(random);
    return new TestMessage(context.allocateUid(), queue, key, Queues.chooseDelayMs(random), "");
  }

  private History.Event startOpen(String name, String via) {
    openedNames.add(name);
    return context.history.startEvent("open").put("producer", name).put("via", via);
  }

  private History.Event startSend(
      TestMessage message, String kind, String via, String producer, long sequence) {
    return context
        .history
        .startEvent("send")
        .putAll(message.toFields())
        .put("kind", kind)
        .put("via", via)
        .put("producer", producer)
        .put("sequence", sequence);
  }

  private static CompletableFuture<String> recordReceipt(
      History.Event event, CompletableFuture<SendReceipt> future) {
    return future.handle(
        (receipt, failure) ->
            event.setDuplicate(receipt != null && receipt.duplicate()).recordOutcome(failure));
  }
}
