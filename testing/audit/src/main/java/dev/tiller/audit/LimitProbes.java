package dev.tiller.audit;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Sequential probes at and just above the size limits. The cluster must be healthy. */
final class LimitProbes {
  private static final String INPUT = "limit-input";
  private static final String OUTPUT = "limit-output";
  private static final String PRODUCER = "limit";
  private static final String KEY = "k".repeat(1024);
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int MAX_STATE_BYTES = 256 << 10;
  private static final int MAX_OUTPUT_COUNT = 1000;

  private final LowLevelClient operations;
  private final History history;
  private final Random random = new Random(1);

  private LimitProbes(LowLevelClient operations, History history) {
    this.operations = operations;
    this.history = history;
  }

  static void runProbes(String bootstrap, History history) {
    try (TillerClient client = TillerClient.connect(bootstrap)) {
      client.getAdminClient().createQueue(INPUT, QueueOptions.DEFAULT).join();
      client.getAdminClient().createQueue(OUTPUT, QueueOptions.DEFAULT).join();
      LimitProbes probes = new LimitProbes(client.getLowLevelClient(), history);
      probes.probeSends();
      probes.probeCommits();
    }
  }

  /** Leaves one message in the input queue. */
  private void probeSends() {
    long epoch = operations.openProducer(PRODUCER).join().epoch();
    expectTooLarge(
        "body", operations.send(PRODUCER, epoch, 1, createMessages(INPUT, 1, MAX_BODY_BYTES + 1)));
    expectTooLarge(
        "send", operations.send(PRODUCER, epoch, 1, createMessages(INPUT, 16, MAX_BODY_BYTES)));
    List<Message> batch = createMessages(INPUT, 15, MAX_BODY_BYTES);
    operations.send(PRODUCER, epoch, 1, batch).join();
    expectDeliveries(batch);
    operations.send(PRODUCER, epoch, batch.size() + 1L, createMessages(INPUT, 1, 0)).join();
  }

  private void probeCommits() {
    String lease = Requests.receiveMessage(operations, INPUT, Duration.ZERO).lease();
    expectTooLarge(
        "state",
        operations.commit(lease, StateChange.set(createBytes(MAX_STATE_BYTES + 1)), List.of()));
    expectTooLarge(
        "output count",
        operations.commit(
            lease, StateChange.KEEP, createMessages(OUTPUT, MAX_OUTPUT_COUNT + 1, 1)));
    byte[] state = createBytes(MAX_STATE_BYTES);
    List<Message> outputs = createMessages(OUTPUT, MAX_OUTPUT_COUNT, 15 << 10);
    operations.commit(lease, StateChange.set(state), outputs).join();
    expectDeliveries(outputs);
    history.addProbe(
        Promise.SIZE_LIMIT,
        "largest state is unchanged",
        true,
        Arrays.equals(state, operations.readState(INPUT, KEY).join().orElse(null)));
  }

  private void expectTooLarge(String subject, CompletableFuture<?> request) {
    history.addProbe(
        Promise.SIZE_LIMIT, subject, "TOO_LARGE", Requests.awaitReply(request).outcome());
  }

  /** Receives and commits {@code messages}, which must arrive unchanged and in order. */
  private void expectDeliveries(List<Message> messages) {
    for (Message message : messages) {
      Delivery delivery = Requests.receiveMessage(operations, message.queue(), Duration.ZERO);
      history.addProbe(
          Promise.SIZE_LIMIT,
          "message " + delivery.messageId() + " is unchanged and in order",
          true,
          KEY.equals(delivery.key()) && Arrays.equals(message.body(), delivery.body()));
      operations.commit(delivery.lease(), StateChange.KEEP, List.of()).join();
    }
  }

  private List<Message> createMessages(String queue, int count, int bodyBytes) {
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      messages.add(Message.of(queue, KEY, createBytes(bodyBytes)));
    }
    return messages;
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
