package dev.tiller.verifier.verification;

import java.util.List;

/**
 * An atomic step. A send writes a message. A commit reads a message and a state, and writes a state
 * and messages. The read-back at the end of a run reads a state.
 */
public record Operation(List<Item> reads, List<Item> writes) {
  public static Operation ofSend(Item message) {
    return new Operation(List.of(), List.of(message));
  }

  public static Operation ofReadBack(Item state) {
    return new Operation(List.of(state), List.of());
  }
}
