package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.ClientBuilder;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A two-stage pipeline. Dispatch books a truck for each order of a container and sends an invoice;
 * billing adds the invoice to its customer's balance. Each order is booked once and billed once,
 * whichever process fails.
 *
 * <p>Usage: {@code FreightPipeline BOOTSTRAP}. A second run resends the same orders and prints the
 * same balances, unless the producer name was deleted. A sender that has storage guards against
 * that by passing its previous epoch, as {@code OutboxRelay} does.
 */
public final class FreightPipeline {
  private static final String DISPATCH_QUEUE = "freight.dispatch";
  private static final String BILLING_QUEUE = "freight.billing";
  private static final List<String> CUSTOMERS = List.of("customer-a", "customer-b", "customer-c");
  private static final int ORDER_COUNT = 300;
  private static final int CONTAINER_COUNT = 20;
  private static final long TRUCK_PRICE = 250;

  private FreightPipeline() {}

  public static void main(String[] arguments) throws InterruptedException {
    try (TillerClient client = connectClient(arguments[0])) {
      runPipeline(client)
          .forEach((customer, balance) -> System.out.println(customer + " owes " + balance));
    }
  }

  static Map<String, Long> runPipeline(TillerClient client) throws InterruptedException {
    client.getAdminClient().putQueue(DISPATCH_QUEUE, QueueOptions.DEFAULT).join();
    client.getAdminClient().putQueue(BILLING_QUEUE, QueueOptions.DEFAULT).join();
    try (Worker dispatch =
            client.newWorker(DISPATCH_QUEUE).concurrency(16).start(FreightPipeline::bookTruck);
        Worker billing =
            client.newWorker(BILLING_QUEUE).concurrency(16).start(FreightPipeline::addInvoice)) {
      sendOrders(client);
      waitForCommits(client, DISPATCH_QUEUE);
      waitForCommits(client, BILLING_QUEUE);
    }
    Map<String, Long> balances = new TreeMap<>();
    for (String customer : CUSTOMERS) {
      balances.put(
          customer,
          decodeNumber(
              client.getLowLevelClient().readState(BILLING_QUEUE, customer).join().orElse(null)));
    }
    return balances;
  }

  /** The order's number is its sequence, so an order that is sent again is stored once. */
  private static void sendOrders(TillerClient client) {
    try (NamedProducer producer = client.openProducer("freight.orders")) {
      List<CompletableFuture<SendReceipt>> receipts = new ArrayList<>();
      for (int order = 1; order <= ORDER_COUNT; order++) {
        byte[] customer = CUSTOMERS.get(order % CUSTOMERS.size()).getBytes(UTF_8);
        receipts.add(
            producer.send(
                order,
                Message.of(DISPATCH_QUEUE, "container-" + order % CONTAINER_COUNT, customer)));
      }
      receipts.forEach(CompletableFuture::join);
    }
  }

  /** The container's booking count, the invoice and the acknowledgement are committed together. */
  private static void bookTruck(ReceivedMessage order, Transaction transaction) {
    transaction.setState(encodeNumber(decodeNumber(transaction.getState()) + 1));
    transaction.send(BILLING_QUEUE, new String(order.body(), UTF_8), encodeNumber(TRUCK_PRICE));
  }

  private static void addInvoice(ReceivedMessage invoice, Transaction transaction) {
    transaction.setState(
        encodeNumber(decodeNumber(transaction.getState()) + decodeNumber(invoice.body())));
  }

  private static void waitForCommits(TillerClient client, String queue)
      throws InterruptedException {
    MessageAdmin admin = client.getAdminClient().getMessageAdmin();
    while (admin.getQueueStats(queue).join().committedTotal() < ORDER_COUNT) {
      Thread.sleep(50);
    }
  }

  private static byte[] encodeNumber(long number) {
    return Long.toString(number).getBytes(UTF_8);
  }

  private static long decodeNumber(byte @Nullable [] bytes) {
    return bytes == null ? 0 : Long.parseLong(new String(bytes, UTF_8));
  }

  private static TillerClient connectClient(String bootstrap) {
    ClientBuilder builder =
        TillerClient.builder(bootstrap).token(System.getenv().getOrDefault("TILLER_TOKEN", ""));
    String caFile = System.getenv().getOrDefault("TILLER_TLS_CA", "");
    return (caFile.isEmpty() ? builder : builder.tlsCaFile(Path.of(caFile))).build();
  }
}
