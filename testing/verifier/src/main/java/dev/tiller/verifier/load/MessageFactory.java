package dev.tiller.verifier.load;

import dev.tiller.client.Message;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.verifier.attribution.MessageTrace;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.workload.PayloadPool;
import dev.tiller.verifier.workload.TrafficModel;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Converts between the addresses of items and the names of queues and keys. Immutable. */
public final class MessageFactory {
  private static final String KEY_PREFIX = "key-";

  private final String[][] queueNames;
  private final PayloadPool payloads;

  /** A message and its identity. */
  public record IdentifiedMessage(Message message, Item item) {}

  MessageFactory(LoadPlan plan) {
    payloads = new PayloadPool(plan.workload(), MessageHeader.BYTES);
    queueNames = new String[plan.workload().stages().size()][plan.workload().queues().count()];
    for (int stage = 0; stage < queueNames.length; stage++) {
      for (int queue = 0; queue < queueNames[stage].length; queue++) {
        queueNames[stage][queue] = plan.formatQueueName(stage, queue);
      }
    }
  }

  public IdentifiedMessage createMessage(
      long address, MessageHeader header, MessageTrace trace, RandomGenerator random) {
    byte[] payload =
        header.scheduledUs() == MessageHeader.MINIMAL
            ? new byte[MessageHeader.BYTES]
            : payloads.createPayload(random);
    header.writeTo(payload);
    trace.writeTo(ByteBuffer.wrap(payload).position(MessageHeader.BYTES));
    @Nullable String key =
        Item.decodeKey(address) == TrafficModel.UNKEYED ? null : formatKey(address);
    return new IdentifiedMessage(
        Message.of(getQueueName(address), key, payload),
        Item.ofMessage(address, header.messageId(), payload, payload.length));
  }

  public String getQueueName(long address) {
    return queueNames[Item.decodeStage(address)][Item.decodeQueue(address)];
  }

  public static String formatKey(long address) {
    return KEY_PREFIX + Item.decodeKey(address);
  }

  /** Returns the address at which {@code message} was delivered, whatever its payload says. */
  public static long parseAddress(int stage, ReceivedMessage message) {
    String key = message.key();
    return Item.encodeAddress(
        stage, parseSuffix(message.queue()), key == null ? TrafficModel.UNKEYED : parseSuffix(key));
  }

  private static int parseSuffix(String name) {
    return Integer.parseInt(name, name.lastIndexOf('-') + 1, name.length(), 10);
  }
}
