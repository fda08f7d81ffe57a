package dev.tiller.cli.demo;

import static dev.tiller.cli.demo.FreightPipeline.BILLING_QUEUE;
import static dev.tiller.cli.demo.FreightPipeline.DISPATCH_QUEUE;

import dev.tiller.client.NamedProducer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The steps of {@code tiller demo}. Its producers and workers end with the client. */
final class Demo {
  static final int ORDER_COUNT = 48;

  private static final int FIRST_BATCH_END = 24;
  private static final int FIRST_RESENT_ORDER = 15;
  private static final int INTERRUPTED_ORDER = 10;
  private static final Duration LEASE_DURATION = Duration.ofSeconds(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(45);

  private final LocalCluster cluster;
  private final TillerClient client;
  private final PrintWriter progress;

  /**
   * The state of one key.
   *
   * @param correct it lists each of the key's orders once, those of one container in send order
   */
  record KeyResult(String queue, String key, List<Integer> orders, boolean correct) {}

  record Result(boolean passed, long duplicateSends, List<KeyResult> keys) {}

  Demo(LocalCluster cluster, TillerClient client, PrintWriter progress) {
    this.cluster = cluster;
    this.client = client;
    this.progress = progress;
  }

  Result run() {
    QueueOptions options = QueueOptions.DEFAULT.withLeaseDuration(LEASE_DURATION);
    client.getAdminClient().createQueue(DISPATCH_QUEUE, options).join();
    client.getAdminClient().createQueue(BILLING_QUEUE, options).join();
    client.newWorker(BILLING_QUEUE).start(FreightPipeline::recordOrder);

    sendOrders(1, FIRST_BATCH_END);
    progress.printf("Sent orders 1-%d into the pipeline dispatch -> billing.%n", FIRST_BATCH_END);

    ChildProcess worker = BlockingWorker.startAndAwaitOrder(cluster, INTERRUPTED_ORDER);
    worker.kill();
    progress.printf(
        "Killed the dispatch worker (pid %d) between its work on order %d and the commit.%n",
        worker.getPid(), INTERRUPTED_ORDER);

    String key = FreightPipeline.formatContainerKey(INTERRUPTED_ORDER);
    LocalBroker leader =
        cluster.getBrokerByAddress(Leaders.findLeaderAddress(client, DISPATCH_QUEUE, key));
    leader.getProcess().kill();
    progress.printf("Killed %s, the leader for that order.%n", leader);

    long duplicateCount = sendOrders(FIRST_RESENT_ORDER, ORDER_COUNT);
    progress.printf(
        "Restarted the producer and sent orders %d-%d: %d were recognized as duplicates.%n",
        FIRST_RESENT_ORDER, ORDER_COUNT, duplicateCount);

    client.newWorker(DISPATCH_QUEUE).start(FreightPipeline::dispatchOrder);
    progress.println("Started another dispatch worker. Waiting for both queues to drain.");
    boolean drained =
        Waiting.waitUntil(() -> isEmpty(DISPATCH_QUEUE) && isEmpty(BILLING_QUEUE), DRAIN_TIMEOUT);

    List<KeyResult> keys = new ArrayList<>();
    keys.addAll(checkQueue(DISPATCH_QUEUE, FreightPipeline::formatContainerKey));
    keys.addAll(checkQueue(BILLING_QUEUE, FreightPipeline::formatCustomerKey));
    return new Result(drained && keys.stream().allMatch(KeyResult::correct), duplicateCount, keys);
  }

  /** Sends each order with its number as the sequence, and returns the number of duplicates. */
  private long sendOrders(int first, int last) {
    try (NamedProducer producer = client.openProducer("order-service")) {
      List<CompletableFuture<SendReceipt>> receipts =
          IntStream.rangeClosed(first, last)
              .mapToObj(order -> producer.send(order, FreightPipeline.createOrder(order)))
              .toList();
      return receipts.stream().filter(receipt -> receipt.join().duplicate()).count();
    }
  }

  private boolean isEmpty(String queue) {
    QueueStats stats = client.getAdminClient().getMessageAdmin().getQueueStats(queue).join();
    return stats.ready() + stats.leased() == 0;
  }

  private List<KeyResult> checkQueue(String queue, Function<Integer, String> toKey) {
    return groupByKey(IntStream.rangeClosed(1, ORDER_COUNT).boxed().toList(), toKey)
        .entrySet()
        .stream()
        .map(entry -> checkKey(queue, entry.getKey(), entry.getValue()))
        .toList();
  }

  private KeyResult checkKey(String queue, String key, List<Integer> expected) {
    List<Integer> orders =
        client
            .getLowLevelClient()
            .readState(queue, key)
            .join()
            .map(FreightPipeline::parseState)
            .orElse(List.of());
    boolean correct =
        groupByKey(orders, FreightPipeline::formatContainerKey)
            .equals(groupByKey(expected, FreightPipeline::formatContainerKey));
    return new KeyResult(queue, key, orders, correct);
  }

  private static Map<String, List<Integer>> groupByKey(
      List<Integer> orders, Function<Integer, String> toKey) {
    return orders.stream().collect(Collectors.groupingBy(toKey, TreeMap::new, Collectors.toList()));
  }
}
