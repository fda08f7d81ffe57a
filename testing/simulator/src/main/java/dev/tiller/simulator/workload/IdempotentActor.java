package dev.tiller.simulator.workload;

import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.simulator.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Repeats idempotent sends from two clients, within and after a window of a second or two. All
 * receipts and deliveries of one send must have one message ID and one content.
 */
final class IdempotentActor implements DrainedActor {
  private static final String QUEUE = "idempotent";
  private static final int KEY_COUNT = 6;
  private static final int MAX_STEP_GAP_MS = 300;

  /** The calls with one idempotency key. */
  private static final class Send {
    final int number;
    final @Nullable String key;
    final Instant createdAt;
    final Duration delay;

    /** By variant of the content: the calls that were not refused. */
    final int[] possibleCounts = new int[2];

    @Nullable String messageId;
    int variant;
    boolean reportedAsNew;
    boolean delivered;

    Send(int number, @Nullable String key, Instant createdAt, Duration delay) {
      this.number = number;
      this.key = key;
      this.createdAt = createdAt;
      this.delay = delay;
    }
  }

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final List<TillerClient> clients;
  private final List<Send> sends = new ArrayList<>();
  private boolean windowSet;
  private int pendingCount;

  IdempotentActor(Traffic traffic, List<TillerClient> clients) {
    this.traffic = traffic;
    this.clients = clients;
    scheduler = traffic.getScheduler();
  }

  @Override
  public List<String> listQueues() {
    return List.of(QUEUE);
  }

  @Override
  public void startSteps() {
    traffic.repeatStep("set-idempotency-window", 10 * MAX_STEP_GAP_MS, this::setWindow);
    for (TillerClient client : clients) {
      traffic.repeatStep("start-idempotent", MAX_STEP_GAP_MS, () -> startSends(client));
    }
    traffic.repeatStep("receive-idempotent", MAX_STEP_GAP_MS, this::receiveMessages);
  }

  @Override
  public @Nullable String findMissingEffect() {
    return pendingCount > 0
        ? "an idempotent send has no outcome"
        : sends.stream()
            .filter(send -> send.messageId != null && !send.delivered)
            .map(send -> "P1: idempotent send " + send.number + " was never delivered")
            .findFirst()
            .orElse(null);
  }

  /** Checks that no refused send was stored. */
  @Override
  public void checkUnexpectedEffects() {
    for (Send send : sends) {
      if (send.messageId != null && send.possibleCounts[send.variant] == 0) {
        scheduler.reportViolation("P6: idempotent send " + send.number + " was refused and stored");
      }
    }
  }

  /** It is refused until the cluster has the feature level. */
  private CompletableFuture<?> setWindow() {
    if (traffic.isStopped()) {
      return CompletableFuture.completedFuture(0);
    }
    Duration window = Duration.ofMillis(scheduler.drawValue(1000, 1000, 2000));
    return clients
        .get(0)
        .getAdminClient()
        .updateQueue(QUEUE, QueueOptions.DEFAULT.withIdempotencyWindow(window))
        .thenRun(() -> windowSet = true);
  }

  private CompletableFuture<?> startSends(TillerClient client) {
    int count = windowSet && !traffic.isStopped() ? scheduler.drawValue(1, 1, 4) : 0;
    for (int index = 0; index < count; index++) {
      startCall(client, chooseSend(client), scheduler.drawChance(0.1) ? 1 : 0);
    }
    return CompletableFuture.completedFuture(0);
  }

  private Send chooseSend(TillerClient client) {
    if (sends.isEmpty() || scheduler.drawChance(0.4)) {
      sends.add(
          new Send(
              sends.size(),
              scheduler.drawChance(0.8) ? "key" + scheduler.getRandom().nextInt(KEY_COUNT) : null,
              Instant.ofEpochMilli(((DefaultClient) client).getWallClockMs()),
              Duration.ofMillis(scheduler.drawValue(0, 0, 0, 300))));
    }
    return scheduler.drawChance(0.6) ? sends.get(sends.size() - 1) : scheduler.drawElement(sends);
  }

  private void startCall(TillerClient client, Send send, int variant) {
    byte[] body =
        ByteBuffer.allocate(2 * Integer.BYTES).putInt(send.number).putInt(variant).array();
    send.possibleCounts[variant]++;
    pendingCount++;
    CompletableFuture<IdempotentReceipt> call =
        client.sendIdempotent(
            Message.of(QUEUE, send.key, body).withDelay(send.delay),
            "send-" + send.number,
            send.createdAt);
    traffic.countOutcome("send-idempotent", call);
    traffic.observeOutcome(
        call,
        receipt -> onReceipt(send, variant, receipt),
        failure -> onFailure(send, variant, failure));
  }

  private void onReceipt(Send send, int variant, IdempotentReceipt receipt) {
    pendingCount--;
    recordMessage(send, variant, receipt.messageId());
    if (!receipt.duplicate() && send.reportedAsNew) {
      scheduler.reportViolation("P7: idempotent send " + send.number + " was new twice");
    }
    send.reportedAsNew |= !receipt.duplicate();
  }

  private void onFailure(Send send, int variant, TillerException failure) {
    pendingCount--;
    if (failure.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
      send.possibleCounts[variant]--;
    }
    if (failure.getCode() == ErrorCode.CONFLICT && send.possibleCounts[1 - variant] == 0) {
      scheduler.reportViolation("P6: idempotent send " + send.number + " has a false conflict");
    }
  }

  private void recordMessage(Send send, int variant, String messageId) {
    if (send.messageId != null && !(send.messageId.equals(messageId) && send.variant == variant)) {
      scheduler.reportViolation(
          "P7: idempotent send %d has the ID %s with content %d, and the ID %s with content %d"
              .formatted(send.number, send.messageId, send.variant, messageId, variant));
    }
    send.messageId = messageId;
    send.variant = variant;
  }

  private CompletableFuture<?> receiveMessages() {
    return clients
        .get(0)
        .getLowLevelClient()
        .receive(QUEUE, ReceiveOptions.DEFAULT.withMaxMessages(100))
        .thenAccept(deliveries -> deliveries.forEach(this::commitDelivery));
  }

  private void commitDelivery(Delivery delivery) {
    ByteBuffer body = ByteBuffer.wrap(delivery.body());
    Send send = sends.get(body.getInt());
    recordMessage(send, body.getInt(), delivery.messageId());
    send.delivered = true;
    traffic.countOutcome(
        "commit-idempotent",
        clients.get(0).getLowLevelClient().commit(delivery.lease(), StateChange.KEEP, List.of()));
  }
}
