package dev.tiller.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Purges and discards messages of one key. One thread owns it and is the only user of its queue, so
 * the next delivery and its state are always known.
 */
final class DeletionProbe {
  private static final String KEY = "0";
  private static final Duration LONG_BACKOFF = Duration.ofHours(1);
  private static final ReceiveOptions RECEIVE_OPTIONS =
      new ReceiveOptions(1, Duration.ofMillis(500), Duration.ofSeconds(2), 1);

  private final LowLevelClient operations;
  private final MessageAdmin admin;
  private final String queue;
  private final History history;
  private final long epoch;
  private long lastSequence;
  private String expectedState = History.NO_STATE;

  /** Creates {@code queue} and a producer of the same name. The cluster must be healthy. */
  DeletionProbe(TillerClient client, String queue, History history) {
    this.queue = queue;
    this.history = history;
    operations = client.getLowLevelClient();
    admin = client.getAdminClient().getMessageAdmin();
    client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT.withMaxAttempts(0)).join();
    epoch = operations.openProducer(queue).join().epoch();
  }

  /** Purges a leased, a waiting and a delayed message. Only a later message may be delivered. */
  void purgeMessages(Random random) {
    Delivery leased = receiveMessage(Promise.PURGE, sendMessage(Duration.ZERO));
    sendMessage(Duration.ZERO);
    sendMessage(Duration.ofMillis(random.nextLong(500)));
    Requests.retryRequest(() -> admin.purgeQueue(queue, count -> {}));
    String survivor = sendMessage(Duration.ZERO);
    history.addProbe(
        Promise.PURGE,
        "commit of purged message " + leased.messageId(),
        History.EXPIRED,
        Requests.awaitFinalOutcome(
            () -> operations.commit(leased.lease(), StateChange.DELETE, List.of())));
    Requests.sleepAcrossFaults(random);
    commitMessage(Promise.PURGE, survivor);
  }

  /** Discards a failing message twice. The second discard must not delete its failing successor. */
  void discardMessage(Random random) {
    String head = sendMessage(Duration.ZERO);
    String successor = sendMessage(Duration.ZERO);
    String reference = failMessage(head);
    // CONFLICT is a valid outcome here, because an earlier attempt may have lost its reply.
    Requests.awaitFinalOutcome(() -> admin.discardHead(reference));
    Requests.sleepAcrossFaults(random);
    String successorReference = failMessage(successor);
    history.addProbe(
        Promise.DISCARD,
        "repeated discard of message " + head,
        "CONFLICT",
        Requests.awaitFinalOutcome(() -> admin.discardHead(reference)));
    Requests.awaitFinalOutcome(() -> admin.retryHead(successorReference));
    commitMessage(Promise.DISCARD, successor);
  }

  /** Puts the key's head into a long backoff, and returns its head reference. */
  private String failMessage(String body) {
    KeyInfo key;
    do {
      String lease = receiveMessage(Promise.DISCARD, body).lease();
      Requests.awaitFinalOutcome(() -> operations.nack(lease, LONG_BACKOFF, "audit"));
      key = Requests.retryRequest(() -> admin.describeKey(queue, KEY));
    } while (key.remaining().compareTo(LONG_BACKOFF.dividedBy(2)) < 0);
    return key.headReference();
  }

  private void commitMessage(Promise promise, String body) {
    StateChange change = StateChange.set(body.getBytes(UTF_8));
    String outcome;
    do {
      String lease = receiveMessage(promise, body).lease();
      outcome = Requests.awaitFinalOutcome(() -> operations.commit(lease, change, List.of()));
    } while (!History.isSuccess(outcome));
    expectedState = body;
  }

  /** Saves a message and returns its body, which is its sequence. */
  private String sendMessage(Duration delay) {
    long sequence = ++lastSequence;
    String body = Long.toString(sequence);
    List<Message> messages = List.of(Message.of(queue, KEY, body.getBytes(UTF_8)).withDelay(delay));
    Requests.retryRequest(() -> operations.send(queue, epoch, sequence, messages));
    return body;
  }

  private Delivery receiveMessage(Promise promise, String expectedBody) {
    List<Delivery> deliveries = new ArrayList<>();
    Requests.waitUntil(
        queue + " delivers message " + expectedBody,
        () ->
            deliveries.addAll(
                Requests.retryRequest(() -> operations.receive(queue, RECEIVE_OPTIONS))));
    Delivery delivery = deliveries.get(0);
    history.addProbe(
        promise,
        "body and state of a delivery from " + queue,
        List.of(expectedBody, expectedState),
        List.of(new String(delivery.body(), UTF_8), Requests.decodeState(delivery.state())));
    return delivery;
  }
}
