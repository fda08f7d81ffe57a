package dev.tiller.simulator.workload;

import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a queue near its quota. A refused send or commit must store nothing, a shrinking commit
 * must pass, and the usage must return to zero.
 */
final class QuotaActor implements DrainedActor {
  private static final String QUEUE = "metered";
  private static final int BODY_BYTES = 400;
  private static final QuotaLimits LIMITS = new QuotaLimits(8L * BODY_BYTES, null, 20);
  private static final int MAX_STEP_GAP_MS = 500;

  private final SimulatedCluster cluster;
  private final Traffic traffic;
  private final Scheduler scheduler;
  private final TillerClient client;
  private final Set<Integer> savedNumbers = new TreeSet<>();
  private final Set<Integer> refusedNumbers = new TreeSet<>();
  private final Set<Integer> deliveredNumbers = new TreeSet<>();
  private int lastNumber;
  private boolean limited;

  QuotaActor(SimulatedCluster cluster, Traffic traffic, TillerClient client) {
    this.cluster = cluster;
    this.traffic = traffic;
    this.client = client;
    scheduler = traffic.getScheduler();
  }

  @Override
  public List<String> listQueues() {
    return List.of(QUEUE);
  }

  @Override
  public void startSteps() {
    Producer producer = client.openProducer();
    traffic.repeatStep("send-metered", MAX_STEP_GAP_MS, () -> sendMessages(producer));
    traffic.repeatStep("receive-metered", 2 * MAX_STEP_GAP_MS, this::receiveMessages);
  }

  @Override
  public @Nullable String findMissingEffect() {
    if (!deliveredNumbers.containsAll(savedNumbers)) {
      return "a saved message of " + QUEUE + " was not delivered";
    }
    return cluster.awaitResult(cluster.getAdmin().getQuotaAdmin().listQuotas()).stream()
        .filter(quota -> quota.usedBytes() != 0)
        .map(
            quota ->
                "the empty queue " + QUEUE + " uses " + quota.usedBytes() + " bytes of its quota")
        .findFirst()
        .orElse(null);
  }

  @Override
  public void checkUnexpectedEffects() {
    refusedNumbers.retainAll(deliveredNumbers);
    if (!refusedNumbers.isEmpty()) {
      throw new AssertionError(
          "messages " + refusedNumbers + " were delivered although a quota refused them");
    }
  }

  private CompletableFuture<?> sendMessages(Producer producer) {
    CompletableFuture<?> outcome = CompletableFuture.completedFuture(0);
    if (!limited && !traffic.isStopped()) {
      return client
          .getAdminClient()
          .getQuotaAdmin()
          .setQuota(QUEUE, LIMITS)
          .thenRun(() -> limited = true);
    }
    for (int count = traffic.isStopped() ? 0 : scheduler.drawValue(1, 5); count > 0; count--) {
      outcome = producer.send(createMessage(BODY_BYTES));
      observeMessage(lastNumber, outcome);
    }
    return outcome;
  }

  private Message createMessage(int bodyBytes) {
    byte[] body = ByteBuffer.allocate(bodyBytes).putInt(++lastNumber).array();
    return Message.of(QUEUE, "key" + scheduler.getRandom().nextInt(8), body)
        .withDelay(Duration.ofMillis(scheduler.drawValue(0, 0, 300)));
  }

  private void observeMessage(int number, CompletableFuture<?> outcome) {
    traffic.observeOutcome(
        outcome,
        result -> savedNumbers.add(number),
        failure -> {
          if (failure.getCode() == ErrorCode.QUOTA_EXCEEDED) {
            refusedNumbers.add(number);
          }
        });
  }

  private CompletableFuture<?> receiveMessages() {
    return client
        .getLowLevelClient()
        .receive(QUEUE, ReceiveOptions.DEFAULT.withMaxMessages(traffic.isStopped() ? 20 : 2))
        .thenCompose(
            deliveries ->
                CompletableFuture.allOf(
                    deliveries.stream()
                        .map(this::commitDelivery)
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<?> commitDelivery(Delivery delivery) {
    deliveredNumbers.add(delivery.bodyBuffer().getInt());
    int bodyBytes = delivery.body().length;
    boolean grows = traffic.drawMisbehavior(0.2);
    List<Message> outputs =
        grows || traffic.drawMisbehavior(0.3)
            ? List.of(createMessage(grows ? bodyBytes + BODY_BYTES : Integer.BYTES))
            : List.of();
    CompletableFuture<?> outcome =
        client.getLowLevelClient().commit(delivery.lease(), StateChange.KEEP, outputs);
    if (!outputs.isEmpty()) {
      observeMessage(lastNumber, outcome);
    }
    traffic.observeOutcome(
        outcome,
        receipt -> {},
        failure -> {
          if (!grows && failure.getCode() == ErrorCode.QUOTA_EXCEEDED) {
            scheduler.reportFailure(
                new AssertionError("a quota refused the shrinking commit of " + delivery));
          }
        });
    return outcome;
  }
}
