package dev.tiller.historychecker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adapts the low-level Java client. */
record JavaEndpoint(TillerClient tillerClient, LowLevelClient client) implements Endpoint {
  JavaEndpoint(TillerClient tillerClient) {
    this(tillerClient, tillerClient.getLowLevelClient());
  }

  @Override
  public IdempotentReceipt sendIdempotent(
      TestMessage message, String idempotencyKey, long createdAtMs) {
    return tillerClient
        .sendIdempotent(message.toMessage(), idempotencyKey, Instant.ofEpochMilli(createdAtMs))
        .join();
  }

  @Override
  public String getName() {
    return "java";
  }

  @Override
  public ProducerSession openProducer(String name) {
    return client.openProducer(name).join();
  }

  @Override
  public List<Boolean> sendMessages(
      String name, long epoch, long firstSequence, List<TestMessage> messages) {
    return client
        .send(name, epoch, firstSequence, messages.stream().map(TestMessage::toMessage).toList())
        .join()
        .stream()
        .map(SendReceipt::duplicate)
        .toList();
  }

  @Override
  public List<LeasedMessage> receiveMessages(
      String queue, int maxCount, int maxCountPerKey, int leaseMs, int waitMs) {
    var options =
        new ReceiveOptions(
            maxCount, Duration.ofMillis(waitMs), Duration.ofMillis(leaseMs), maxCountPerKey);
    return client.receive(queue, options).join().stream()
        .map(delivery -> LeasedMessage.of(delivery, delivery.lease(), delivery.state()))
        .toList();
  }

  @Override
  public boolean commitLease(Commit commit) {
    return startCommit(commit).join();
  }

  @Override
  public List<CompletableFuture<Boolean>> commitLeases(List<Commit> commits) {
    return commits.stream().map(this::startCommit).toList();
  }

  private CompletableFuture<Boolean> startCommit(Commit commit) {
    StateChange change =
        commit.state() == null ? StateChange.KEEP : StateChange.set(commit.state().getBytes(UTF_8));
    return client
        .commit(
            commit.lease(),
            commit.messageCount(),
            commit.chained() ? change.asChained() : change,
            commit.outputs().stream().map(TestMessage::toMessage).toList(),
            commit.timers().stream().map(TimerOperation::toChange).toList())
        .thenApply(receipt -> receipt.duplicate());
  }

  @Override
  public void nackLease(String lease, int delayMs) {
    client.nack(lease, Duration.ofMillis(delayMs), "injected failure").join();
  }

  @Override
  public void releaseLease(String lease) {
    client.release(lease).join();
  }

  @Override
  public void renewLease(String lease, int leaseMs) {
    client.renew(lease, Duration.ofMillis(leaseMs)).join();
  }

  @Override
  public String openAnonymousSession(String queue) {
    return client.openAnonymousSession(queue).join().id();
  }

  @Override
  public void closeAnonymousSession(String producerId) {
    client.closeAnonymousSession(producerId).join();
  }

  @Override
  public ProducerSession reopenProducer(String name, long previousEpoch) {
    return client.openProducer(name, previousEpoch).join();
  }

  @Override
  public ProducerSession resetProducer(String name, long nextSequence) {
    return client.resetProducer(name, nextSequence).join();
  }

  @Override
  public @Nullable String readState(String queue, String key) {
    return client.readState(queue, key).join().map(state -> new String(state, UTF_8)).orElse(null);
  }
}
