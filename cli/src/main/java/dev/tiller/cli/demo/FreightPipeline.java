package dev.tiller.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.Message;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.Transaction;
import java.util.List;
import java.util.stream.Stream;

/**
 * The demo's application. An order is a number. Each handler appends it to its key's state, so the
 * state shows any order that was lost, repeated or reordered.
 */
final class FreightPipeline {
  static final String DISPATCH_QUEUE = "dispatch";
  static final String BILLING_QUEUE = "billing";

  private static final int CONTAINER_COUNT = 4;
  private static final int CUSTOMER_COUNT = 3;

  private FreightPipeline() {}

  static String formatContainerKey(int order) {
    return "container-" + order % CONTAINER_COUNT;
  }

  static String formatCustomerKey(int order) {
    return "customer-" + order % CUSTOMER_COUNT;
  }

  static Message createOrder(int order) {
    return Message.of(
        DISPATCH_QUEUE, formatContainerKey(order), Integer.toString(order).getBytes(UTF_8));
  }

  static int parseOrder(ReceivedMessage message) {
    return Integer.parseInt(new String(message.body(), UTF_8));
  }

  static List<Integer> parseState(byte[] state) {
    return Stream.of(new String(state, UTF_8).split(" ", -1)).map(Integer::valueOf).toList();
  }

  /** The handler of {@link #DISPATCH_QUEUE}. */
  static void dispatchOrder(ReceivedMessage message, Transaction transaction) {
    recordOrder(message, transaction);
    transaction.send(BILLING_QUEUE, formatCustomerKey(parseOrder(message)), message.body());
  }

  /** The handler of {@link #BILLING_QUEUE}. */
  static void recordOrder(ReceivedMessage message, Transaction transaction) {
    byte[] state = transaction.getState();
    String prefix = state == null ? "" : new String(state, UTF_8) + " ";
    transaction.setState((prefix + parseOrder(message)).getBytes(UTF_8));
  }
}
