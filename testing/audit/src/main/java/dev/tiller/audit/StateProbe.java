package dev.tiller.audit;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Sets, keeps and deletes the state of one key. One thread owns it and is the only consumer of its
 * queue, so the expected state is always known.
 */
final class StateProbe {
  private static final String KEY = "0";
  private static final int MAX_STATE_BYTES = 16 * 1024;
  private static final ReceiveOptions RECEIVE_OPTIONS =
      new ReceiveOptions(1, Duration.ofMillis(50), Duration.ofMillis(500), 1);

  private final LowLevelClient operations;
  private final Producer producer;
  private final String queue;
  private final History history;
  private String expectedState = describeState(null);

  /** Creates {@code queue}. */
  StateProbe(TillerClient client, String queue, History history) {
    this.queue = queue;
    this.history = history;
    operations = client.getLowLevelClient();
    producer = client.openProducer();
    Requests.retryRequest(
        () -> client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT.withMaxAttempts(0)));
  }

  /** Commits a random state change, or sends messages if none can be received. */
  void changeState(Random random) {
    List<Delivery> deliveries =
        Requests.retryRequest(() -> operations.receive(queue, RECEIVE_OPTIONS));
    if (deliveries.isEmpty()) {
      for (int index = 0; index < 3; index++) {
        Requests.awaitReply(producer.send(queue, KEY, new byte[0]));
      }
      return;
    }
    Delivery delivery = deliveries.get(0);
    checkState("delivery", delivery.state());
    StateChange change = chooseChange(random);
    String outcome =
        Requests.awaitFinalOutcome(() -> operations.commit(delivery.lease(), change, List.of()));
    if (History.isSuccess(outcome) && (change.isDeletion() || change.getNewState() != null)) {
      expectedState = describeState(change.getNewState());
    }
    Requests.sleepAcrossFaults(random);
    checkState("read", Requests.retryRequest(() -> operations.readState(queue, KEY)).orElse(null));
  }

  private void checkState(String source, byte @Nullable [] state) {
    history.addProbe(
        Promise.STATE_CHANGE, source + " from " + queue, expectedState, describeState(state));
  }

  private static StateChange chooseChange(Random random) {
    byte[] state = new byte[random.nextInt(10) == 0 ? 0 : random.nextInt(MAX_STATE_BYTES)];
    random.nextBytes(state);
    return switch (random.nextInt(4)) {
      case 0 -> StateChange.KEEP;
      case 1 -> StateChange.DELETE;
      default -> StateChange.set(state);
    };
  }

  private static String describeState(byte @Nullable [] state) {
    return state == null ? "unset" : state.length + " bytes with hash " + Arrays.hashCode(state);
  }
}
