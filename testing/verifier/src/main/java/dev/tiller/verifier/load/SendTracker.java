package dev.tiller.verifier.load;

import dev.tiller.verifier.load.MessageFactory.IdentifiedMessage;
import dev.tiller.verifier.verification.EffectSummary;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.verification.Operation;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the unresolved sends of one part and summarizes their effects. A send is recorded as saved
 * when it starts, and retracted if it fails, so that only failures take a lock.
 */
final class SendTracker {
  /** Each client's send buffer must be larger, so that a send never blocks. */
  static final int MAX_UNRESOLVED_BYTES = 256 << 20;

  /** The approximate memory of the objects around a payload. */
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  private final AtomicLong unresolvedBytes = new AtomicLong();
  private final AtomicLong unfailedCount = new AtomicLong();
  private final EffectSummary startedSends;
  private final EffectSummary failedSends;

  SendTracker(Part part) {
    startedSends = part.createEffectSummary();
    failedSends = part.createEffectSummary();
  }

  long getUnresolvedBytes() {
    return unresolvedBytes.get();
  }

  /** Returns the number of sends that are saved or unresolved. */
  long getUnfailedCount() {
    return unfailedCount.get();
  }

  /** Only the generator's thread may call this. */
  void onStarted(IdentifiedMessage message) {
    unresolvedBytes.addAndGet(computeSizeBytes(message));
    unfailedCount.incrementAndGet();
    startedSends.recordOperation(Operation.ofSend(message.item()));
  }

  void onResolved(int sizeBytes) {
    unresolvedBytes.addAndGet(-sizeBytes);
  }

  synchronized void onFailed(Item message, boolean refused) {
    unfailedCount.decrementAndGet();
    failedSends.recordOperation(new Operation(List.of(message), List.of()));
    if (!refused) {
      failedSends.recordUncertainOperation(Operation.ofSend(message));
    }
  }

  /** Call it after the generator has ended and every send is resolved. */
  synchronized void addEffectsTo(EffectSummary summary) {
    summary.addAll(startedSends);
    summary.addAll(failedSends);
  }

  static int computeSizeBytes(IdentifiedMessage message) {
    return message.message().body().length + MESSAGE_OVERHEAD_BYTES;
  }
}
