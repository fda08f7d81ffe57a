package dev.tiller.client.internal;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.proxy.spi.ResponseBudget;
import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.wire.Response;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges what an operation keeps to its {@link ResponseBudget}, if it has one. Methods throw that
 * budget's refusal. Immutable.
 */
public final class ResponseRetention {
  private static final int OBJECTS_PER_GRANT = 3;
  private static final int OBJECTS_PER_MESSAGE = 2;
  private static final int OBJECTS_PER_HEADER = 3;
  private static final ResponseRetention UNLIMITED = new ResponseRetention(null);
  private static final ThreadLocal<ResponseRetention> CURRENT =
      ThreadLocal.withInitial(() -> UNLIMITED);

  /** Loading descriptors is slow, and a client without a budget needs none. */
  private static final class Schemas {
    static final DecodedSize.Schema RESPONSE = new DecodedSize.Schema(Response.getDescriptor());
  }

  private final @Nullable ResponseBudget budget;

  private ResponseRetention(@Nullable ResponseBudget budget) {
    this.budget = budget;
  }

  /**
   * Gives {@code budget} to the operations that {@code starter} starts on this thread, and to those
   * that their futures' non-async stages start.
   */
  public static <T> T startWithBudget(ResponseBudget budget, Supplier<T> starter) {
    return new ResponseRetention(budget).runInScope(starter);
  }

  /** Runs {@code completion} of a future, whose dependent stages inherit the budget. */
  void runCompletion(Runnable completion) {
    runInScope(
        () -> {
          completion.run();
          return this;
        });
  }

  private <T> T runInScope(Supplier<T> action) {
    ResponseRetention previous = CURRENT.get();
    CURRENT.set(this);
    try {
      return action.get();
    } finally {
      CURRENT.set(previous);
    }
  }

  static ResponseRetention getCurrent() {
    return CURRENT.get();
  }

  public boolean isFull() {
    return budget != null && budget.isFull();
  }

  /** Returns whether a proxy's caller has closed its connection. */
  public boolean isAbandoned() {
    return budget != null && budget.isAbandoned();
  }

  /** Returns whether the operation may repeat a request. */
  public boolean tryReserveRetryMemory() {
    return budget == null || budget.tryReserveRetryMemory();
  }

  public @Nullable ResponseBudget findBudget() {
    return budget;
  }

  boolean hasBudget() {
    return budget != null;
  }

  /** Charges for objects that are not part of a response. */
  public void reserveObjects(long objectCount) {
    if (budget != null) {
      budget.reserveResponse(0, objectCount);
    }
  }

  /** Charges for a grant whose deliveries have {@code deliveryBytes} together. */
  public void reserveGrant(GrantView grant, long deliveryBytes) {
    if (budget != null) {
      long objectCount = OBJECTS_PER_GRANT;
      for (GrantView.Message message : grant.messages()) {
        objectCount +=
            OBJECTS_PER_MESSAGE + (long) OBJECTS_PER_HEADER * message.content().getHeaderCount();
      }
      budget.reserveResponse(deliveryBytes, objectCount);
    }
  }

  /** Charges for {@code response} and returns it. */
  Response retainResponse(Response response) {
    if (budget != null) {
      budget.reserveResponse(response.getSerializedSize(), countObjects(response));
    }
    return response;
  }

  private static long countObjects(Response response) {
    try {
      return Schemas.RESPONSE.measureMessage(response.toByteString()).getObjectCount();
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a parsed response cannot be measured", exception);
    }
  }
}
