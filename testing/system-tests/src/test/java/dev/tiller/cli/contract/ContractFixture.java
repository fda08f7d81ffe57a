package dev.tiller.cli.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** A client, an input queue, an output queue and a producer name for each test of a promise. */
@ExtendWith(SharedCluster.class)
abstract class ContractFixture {
  static final String KEY = "container-1";
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  final String inputQueue = "input-" + UUID.randomUUID();
  final String outputQueue = "output-" + UUID.randomUUID();
  final String producerName = "producer-" + UUID.randomUUID();
  LocalCluster cluster;
  TillerClient client;
  LowLevelClient operations;

  @BeforeEach
  void createQueues(LocalCluster sharedCluster) {
    cluster = sharedCluster;
    client = connect(TIMEOUT);
    operations = client.getLowLevelClient();
    QueueOptions options = QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMinutes(10));
    client.getAdminClient().createQueue(inputQueue, options).join();
    client.getAdminClient().createQueue(outputQueue, options).join();
  }

  @AfterEach
  void closeClient() {
    client.close(Duration.ZERO);
  }

  TillerClient connect(Duration requestTimeout) {
    return TillerClient.builder(cluster.getBootstrap()).requestTimeout(requestTimeout).build();
  }

  LocalBroker findLeader() {
    return cluster.getBrokerByAddress(Leaders.findLeaderAddress(client, inputQueue, KEY));
  }

  Message createInput(String body) {
    return Message.of(inputQueue, KEY, body.getBytes(UTF_8));
  }

  void sendInputs(String... bodies) {
    try (Producer producer = client.openProducer()) {
      for (String body : bodies) {
        producer.send(createInput(body)).join();
      }
    }
  }

  long openProducer() {
    return operations.openProducer(producerName).join().epoch();
  }

  /** Sends the body "m" followed by {@code sequence}. */
  CompletableFuture<SendReceipt> sendSequence(LowLevelClient sender, long epoch, long sequence) {
    return sender
        .send(producerName, epoch, sequence, List.of(createInput("m" + sequence)))
        .thenApply(receipts -> receipts.get(0));
  }

  Delivery receiveInput() {
    return receiveInput(Duration.ZERO);
  }

  Delivery receiveInput(Duration leaseDuration) {
    ReceiveOptions options =
        ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT).withLeaseDuration(leaseDuration);
    return operations.receive(inputQueue, options).join().get(0);
  }

  /** Commits {@code text} both as the state and as one output. */
  CompletableFuture<CommitReceipt> commitText(
      LowLevelClient worker, Delivery delivery, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return worker.commit(
        delivery.lease(), StateChange.set(bytes), List.of(Message.of(outputQueue, KEY, bytes)));
  }

  String readState() {
    return operations
        .readState(inputQueue, KEY)
        .join()
        .map(state -> new String(state, UTF_8))
        .orElse(null);
  }

  /** Commits every ready message and returns the bodies in order of delivery. */
  List<String> drainQueue(String queue) {
    List<String> bodies = new ArrayList<>();
    while (client.getAdminClient().getMessageAdmin().getQueueStats(queue).join().ready() > 0) {
      Delivery delivery =
          operations.receive(queue, ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT)).join().get(0);
      operations.commit(delivery.lease(), StateChange.KEEP, List.of()).join();
      bodies.add(new String(delivery.body(), UTF_8));
    }
    assertThat(operations.receive(queue, ReceiveOptions.DEFAULT).join()).isEmpty();
    return bodies;
  }

  static void assertFailsWith(CompletableFuture<?> future, ErrorCode... expectedCodes) {
    assertThatThrownBy(future::join)
        .cause()
        .isInstanceOfSatisfying(
            TillerException.class,
            failure -> assertThat(failure.getCode()).isIn(List.of(expectedCodes)));
  }
}
