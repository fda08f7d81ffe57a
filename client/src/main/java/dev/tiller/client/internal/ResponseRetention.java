package dev.tiller.client.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tiller.client.proxy.ResponseBudget;
import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.Frames;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges what an operation keeps to its {@link ResponseBudget}, if it has one. Methods throw that
 * budget's refusal. Immutable.
 */
public final class ResponseRetention {
  private static final ResponseRetention UNLIMITED = new ResponseRetention(null);
  private static final ThreadLocal<ResponseRetention> CURRENT =
      ThreadLocal.withInitial(() -> UNLIMITED);

  /** Loading descriptors is slow, and a client without a budget needs none. */
  private static final class Schemas {
    static final DecodedSize.Schema RESPONSE = new DecodedSize.Schema(Response.getDescriptor());
    static final DecodedSize.Schema GRANT = new DecodedSize.Schema(Grant.getDescriptor());
  }

  private final @Nullable ResponseBudget budget;

  private ResponseRetention(@Nullable ResponseBudget budget) {
    this.budget = budget;
  }

  /** Gives {@code budget} to the operations that {@code starter} starts on this thread. */
  public static <T> T startWithBudget(ResponseBudget budget, Supplier<T> starter) {
    CURRENT.set(new ResponseRetention(budget));
    try {
      return starter.get();
    } finally {
      CURRENT.remove();
    }
  }

  static ResponseRetention getCurrent() {
    return CURRENT.get();
  }

  public boolean isFull() {
    return budget != null && budget.isFull();
  }

  /** Charges for objects that are not part of a response. */
  public void reserveObjects(long objectCount) {
    if (budget != null) {
      budget.reserveResponse(0, objectCount);
    }
  }

  /** Returns the grant to keep, whose deliveries have {@code deliveryBytes} together. */
  public Grant retainGrant(Grant grant, long deliveryBytes) {
    return budget == null
        ? grant
        : copyMessage(budget, grant, deliveryBytes, Schemas.GRANT, Grant.parser());
  }

  Response retainResponse(Response response) {
    return budget == null
        ? response
        : copyMessage(
            budget, response, response.getSerializedSize(), Schemas.RESPONSE, Response.parser());
  }

  /** The original would keep its whole frame, with the responses to other requests. */
  private static <T extends MessageLite> T copyMessage(
      ResponseBudget budget,
      T message,
      long contentBytes,
      DecodedSize.Schema schema,
      Parser<T> parser) {
    ByteString encoded = message.toByteString();
    try {
      budget.reserveResponse(contentBytes, schema.measureMessage(encoded).getObjectCount());
      return Frames.parseAliased(parser, encoded);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a response cannot be parsed a second time", exception);
    }
  }
}
