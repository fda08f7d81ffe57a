package dev.tiller.gateway.api;

import dev.tiller.client.Message;
import dev.tiller.gateway.http.ApiRequest;
import java.util.stream.Stream;

/**
 * Charges a request for the calls to brokers that it starts together, which can wait until their
 * timeout. Methods throw the request's refusal.
 */
public final class OperationMemory {
  private static final long OPERATION_BYTES = 2048;
  private static final long LOOKUP_BYTES = 1024;

  private OperationMemory() {}

  public static void reserveOperations(ApiRequest request, int operationCount) {
    request.reserveBytes(operationCount * OPERATION_BYTES);
  }

  /** Reserves memory for one lookup of each queue that {@code messages} name. */
  static void reserveLookups(ApiRequest request, Stream<Message> messages) {
    request.reserveBytes(messages.map(Message::queue).distinct().count() * LOOKUP_BYTES);
  }
}
