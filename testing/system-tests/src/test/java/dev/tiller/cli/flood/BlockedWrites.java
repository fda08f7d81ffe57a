package dev.tiller.cli.flood;

import static org.awaitility.Awaitility.await;

import dev.tiller.client.Message;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.QueueOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A commit and a send that stay incomplete while the shard of {@link FloodData#SINK} is down, so
 * that requests for their key, queues and producer wait too.
 */
final class BlockedWrites {
  static final String SOURCE = "blocked-source";
  static final String HELD = "held-outputs";
  static final List<String> QUEUES = List.of(SOURCE, HELD);
  static final String KEY = "k0";
  static final String PRODUCER = "blocked";

  private final TillerClient client;
  private final String lease;
  private final long epoch;

  BlockedWrites(TillerClient client, FloodData data) {
    this.client = client;
    QUEUES.forEach(
        queue -> client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT).join());
    lease = data.createLease(SOURCE, KEY);
    epoch = client.getLowLevelClient().openProducer(PRODUCER).join().epoch();
  }

  /** Starts both writes, and returns the commit's result once it waits for its output. */
  @SuppressWarnings("FutureReturnValueIgnored") // The flood may fence the producer.
  CompletableFuture<?> startWrites() {
    Message blocked = Message.of(FloodData.SINK, KEY, new byte[1]);
    client.getLowLevelClient().send(PRODUCER, epoch, 1, List.of(blocked));
    List<Message> outputs = List.of(Message.of(HELD, KEY, new byte[1]), blocked);
    CompletableFuture<?> commit =
        client.getLowLevelClient().commit(lease, StateChange.set(new byte[1]), outputs);
    await()
        .atMost(SmallClient.TIMEOUT)
        .until(
            () -> client.getAdminClient().getMessageAdmin().describeKey(SOURCE, KEY).join(),
            key -> key.status() == KeyInfo.Status.AWAITING_OUTPUTS);
    return commit;
  }
}
