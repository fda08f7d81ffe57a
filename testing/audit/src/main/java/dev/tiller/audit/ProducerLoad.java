package dev.tiller.audit;

import dev.tiller.audit.History.Read;
import dev.tiller.audit.History.Send;
import dev.tiller.audit.Requests.Reply;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.Producer;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Sends messages, reads states and records the replies. It is thread-safe. */
final class ProducerLoad {
  private static final String NOT_STORED = "NOT_STORED";

  private final TillerClient client;
  private final Interfaces interfaces;
  private final History history;
  private final Producer anonymous;
  private final AtomicLong messageCount = new AtomicLong();

  private record PendingSend(Send send, CompletableFuture<SendReceipt> receipt) {}

  ProducerLoad(TillerClient client, LowLevelClient httpClient, History history) {
    this.client = client;
    this.history = history;
    interfaces = new Interfaces(client.getLowLevelClient(), httpClient);
    anonymous = client.openProducer();
  }

  /** Pipelines anonymous sends, some with a delay, and resends the sequence of the last. */
  void sendAnonymousBatch(Random random) {
    for (int index = 0; index < 6; index++) {
      sendAnonymous(Requests.chooseKey(random), index == 0 ? 100 + random.nextInt(3000) : 0);
    }
    Requests.sleepMs(100);
    SendReceipt receipt =
        Requests.awaitReply(sendAnonymous(Requests.chooseKey(random), 0).receipt()).value();
    if (receipt != null) {
      probeSend(
          interfaces.javaClient(),
          Promise.P2_RESEND_IS_DUPLICATE,
          History.DUPLICATE,
          receipt.producerId(),
          receipt.epoch(),
          receipt.sequence());
    }
  }

  /** Sends to every fan-out key at once, so that their commits exceed a worker's commit window. */
  void sendFanOutBurst(Random random) {
    for (int key = 0; key < Requests.KEY_COUNT; key++) {
      sendAnonymous(Requests.formatKey(Requests.FAN_OUT, key), 0);
    }
    Requests.sleepMs(random.nextLong(4000));
  }

  /** Sends to a destination of a source key's outputs, which must precede this message. */
  void sendFollowOn(String sourceKey) {
    sendAnonymous(sourceKey.replace(Requests.SOURCE, Requests.SINK), 0);
  }

  /** Polls a source key's state, and sends a follow-on message at each change. */
  void pollState(Random random) {
    String key = Integer.toString(random.nextInt(Requests.KEY_COUNT));
    String previous = History.NO_STATE;
    for (int index = 0; index < 100; index++) {
      long startNs = System.nanoTime();
      Reply<String> reply =
          Requests.awaitReply(
              interfaces
                  .chooseClient(random)
                  .readState(Requests.SOURCE, key)
                  .thenApply(state -> Requests.decodeState(state.orElse(null))));
      String state = reply.value();
      if (state == null) {
        return;
      }
      Read read = new Read(Requests.SOURCE + "/" + key, state, startNs, System.nanoTime());
      history.add(read);
      if (!state.equals(previous)) {
        sendFollowOn(read.key());
      }
      previous = state;
      Requests.sleepMs(2);
    }
  }

  /** Fences a named producer that has sends in flight, then probes the new epoch. */
  void runNamedEpoch(String name, Random random) {
    NamedProducer producer = Requests.retryRequest(() -> client.openProducerAsync(name));
    long firstSequence = producer.getInitialSequence();
    List<PendingSend> pending = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(60); remaining > 0; remaining--) {
      Requests.sleepMs(remaining > 5 ? 25 : random.nextInt(2));
      Send send = createSend(Requests.chooseKey(random), name, 0);
      pending.add(
          trackSend(send, producer.send(firstSequence + pending.size(), createMessage(send))));
    }
    LowLevelClient operations = interfaces.chooseClient(random);
    ProducerSession session = Requests.retryRequest(() -> operations.openProducer(name));
    long nextSequence = session.nextSequence();
    long storedCount = nextSequence - firstSequence;
    history.addProbe(
        Promise.P2_REOPEN,
        name + " " + session,
        true,
        session.epoch() > producer.getEpoch() && storedCount >= 0 && storedCount <= pending.size());
    for (int index = 0; index < pending.size(); index++) {
      Send send = pending.get(index).send();
      if (index < storedCount) {
        // Reopening promises storage, but is not a "saved" reply for real-time order.
        recordOutcome(send, Long.MAX_VALUE, History.OK);
      } else {
        recordOutcome(send, System.nanoTime(), NOT_STORED);
      }
    }
    probeSend(
        operations,
        Promise.P2_FENCED_EPOCH,
        "FENCED_EPOCH",
        name,
        producer.getEpoch(),
        nextSequence);
    probeSend(
        operations,
        Promise.P2_SEQUENCE_GAP,
        "SEQUENCE_GAP",
        name,
        session.epoch(),
        nextSequence + 1);
    if (nextSequence > 1) {
      probeSend(
          operations,
          Promise.P2_RESEND_IS_DUPLICATE,
          History.DUPLICATE,
          name,
          session.epoch(),
          random.nextLong(1, nextSequence));
    }
    sendConcurrentCopies(createSend(Requests.chooseKey(random), name, 0), session, random);
    producer.close();
  }

  void flushSends() {
    Requests.awaitReply(anonymous.flush());
  }

  private void sendConcurrentCopies(Send send, ProducerSession session, Random random) {
    List<CompletableFuture<List<SendReceipt>>> copies =
        Stream.generate(
                () ->
                    interfaces
                        .chooseClient(random)
                        .send(
                            send.producer(),
                            session.epoch(),
                            session.nextSequence(),
                            List.of(createMessage(send))))
            .limit(3)
            .toList();
    for (CompletableFuture<List<SendReceipt>> copy : copies) {
      String outcome = Requests.awaitReply(copy).outcome();
      // The refusal of one copy says nothing about the others.
      recordOutcome(
          send, System.nanoTime(), History.isSuccess(outcome) ? outcome : History.UNKNOWN);
    }
  }

  /** Sends a new body that must never be stored. */
  private void probeSend(
      LowLevelClient operations,
      Promise promise,
      String expected,
      String producer,
      long epoch,
      long sequence) {
    Send send = createSend(Requests.SINK + "/0", producer, 0);
    String outcome =
        Requests.awaitReply(
                operations.send(producer, epoch, sequence, List.of(createMessage(send))))
            .outcome();
    history.addProbe(
        promise, send + " epoch " + epoch + " sequence " + sequence, expected, outcome);
    recordOutcome(send, System.nanoTime(), NOT_STORED);
  }

  /** Synchronized so that index order is the order of the calls to the producer. */
  private synchronized PendingSend sendAnonymous(String key, long delayMs) {
    Send send = createSend(key, "anonymous", delayMs);
    return trackSend(send, anonymous.send(createMessage(send)));
  }

  private Send createSend(String key, String producer, long delayMs) {
    long index = messageCount.incrementAndGet();
    return new Send(
        (key.startsWith(Requests.FAN_OUT) ? Payloads.LARGE_OUTPUTS_PREFIX : "m") + index,
        key,
        producer,
        index,
        delayMs,
        System.nanoTime(),
        Long.MAX_VALUE,
        History.UNKNOWN);
  }

  private static Message createMessage(Send send) {
    return Requests.createMessage(send.key(), send.body())
        .withDelay(Duration.ofMillis(send.delayMs()));
  }

  private PendingSend trackSend(Send send, CompletableFuture<SendReceipt> receipt) {
    return new PendingSend(
        send,
        receipt.whenComplete(
            (value, failure) ->
                recordOutcome(send, System.nanoTime(), Requests.getOutcome(value, failure))));
  }

  private void recordOutcome(Send send, long endNs, String outcome) {
    history.add(
        new Send(
            send.body(),
            send.key(),
            send.producer(),
            send.index(),
            send.delayMs(),
            send.startNs(),
            endNs,
            outcome));
  }
}
