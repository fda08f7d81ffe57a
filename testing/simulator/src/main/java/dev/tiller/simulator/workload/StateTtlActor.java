package dev.tiller.simulator.workload;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that a state TTL deletes no state of a key with a message. A commit writes a state
 * together with a delayed output to the same key, whose delivery must have a state.
 */
final class StateTtlActor {
  static final String QUEUE = "expiring";
  static final QueueOptions OPTIONS = RemovalActor.OPTIONS.withStateTtl(Duration.ofSeconds(1));

  private static final int KEY_COUNT = 8;
  private static final int MAX_STEP_GAP_MS = 1000;
  private static final int MAX_DELAY_MS = 4000;
  private static final byte[] SEND_BODY = {0};
  private static final byte[] OUTPUT_BODY = {1};

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final LowLevelClient client;
  private final Producer producer;
  private final Set<String> committedKeys = new HashSet<>();

  StateTtlActor(Traffic traffic, TillerClient client) {
    this.traffic = traffic;
    this.client = client.getLowLevelClient();
    scheduler = traffic.getScheduler();
    producer = client.openProducer();
  }

  void startSteps() {
    traffic.repeatStep("send-expiring", MAX_STEP_GAP_MS, this::sendMessage);
    traffic.repeatStep("receive-expiring", MAX_STEP_GAP_MS, this::receiveMessages);
  }

  private CompletableFuture<?> sendMessage() {
    return traffic.isStopped()
        ? CompletableFuture.completedFuture(0)
        : producer.send(
            Message.of(QUEUE, "key" + scheduler.getRandom().nextInt(KEY_COUNT), SEND_BODY));
  }

  private CompletableFuture<?> receiveMessages() {
    return client
        .receive(QUEUE, ReceiveOptions.DEFAULT.withMaxMessages(KEY_COUNT))
        .thenCompose(
            deliveries ->
                CompletableFuture.allOf(
                    deliveries.stream()
                        .map(this::commitDelivery)
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<?> commitDelivery(Delivery delivery) {
    String key = Objects.requireNonNull(delivery.key());
    if (delivery.state() == null) {
      if (Arrays.equals(delivery.body(), OUTPUT_BODY)) {
        scheduler.reportFailure(
            new AssertionError("the state of " + key + " expired while the key had a message"));
      } else if (committedKeys.remove(key)) {
        scheduler.addCount("client.state-expired", 1);
      }
    }
    Duration delay = Duration.ofMillis(scheduler.getRandom().nextInt(MAX_DELAY_MS));
    List<Message> outputs =
        !traffic.isStopped() && scheduler.drawChance(0.5)
            ? List.of(Message.of(QUEUE, key, OUTPUT_BODY).withDelay(delay))
            : List.of();
    return client
        .commit(delivery.lease(), StateChange.set(delivery.body()), outputs)
        .thenRun(() -> committedKeys.add(key));
  }
}
