package dev.tiller.verifier.recording;

import dev.tiller.protocol.wire.Wait;
import dev.tiller.verifier.attribution.DeliveryTrace;
import dev.tiller.verifier.load.ErrorLog;
import dev.tiller.verifier.verification.Item;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client sent or got back. An operation without a completion has an unknown outcome. */
public sealed interface RecordedEvent {
  /** The state ID of a key without state. Any other state is identified by its commit's ID. */
  long NO_STATE = 0;

  /** The state ID of bytes that no commit wrote. */
  long DAMAGED_STATE = -1;

  /** The answer to a send or commit. */
  enum Answer {
    SUCCEEDED,
    REFUSED,
    UNKNOWN;

    public static Answer fromFailure(@Nullable Throwable failure) {
      if (failure == null) {
        return SUCCEEDED;
      }
      return ErrorLog.isRefusal(failure) ? REFUSED : UNKNOWN;
    }
  }

  /** A message is about to be passed to the producer {@code sessionId}. */
  record SendInvoked(long sessionId, Item message) implements RecordedEvent {}

  record SendCompleted(long messageId, Answer answer) implements RecordedEvent {}

  /** A send with a stored sequence was answered as newly saved. */
  record ResendUndetected(long messageId) implements RecordedEvent {}

  /** A handler was given a message. The delivery's ID is also that of its commit. */
  record Delivered(
      long deliveryId,
      Item message,
      long fencingToken,
      long stateId,
      long scheduledUs,
      long committableUs)
      implements RecordedEvent {}

  /** A handler is about to return, which commits its delivery. */
  record CommitInvoked(long deliveryId, List<Item> outputs) implements RecordedEvent {}

  record CommitCompleted(long deliveryId, Answer answer) implements RecordedEvent {}

  /** The times of a delivery, which only the attribution uses. */
  record Traced(long deliveryId, DeliveryTrace trace) implements RecordedEvent {}

  /** A wait in a client, sampled {@code timeMs} after the start of the run. */
  record ClientWaited(int partIndex, long timeMs, Wait sample) implements RecordedEvent {}

  /** The state of a key after all clients have stopped. */
  record FinalState(long address, long stateId) implements RecordedEvent {}
}
