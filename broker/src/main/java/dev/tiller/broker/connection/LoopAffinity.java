package dev.tiller.broker.connection;

import dev.tiller.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Finds the loop that handles the majority of a connection's frames, with the Boyer-Moore vote.
 * Reading the connection there saves a hand-off between threads per frame. Not thread-safe.
 */
final class LoopAffinity {
  static final int DECISIVE_LEAD = 256;

  private @Nullable EventLoop candidate;
  private int lead;

  /** Counts a frame, and returns whether it gave {@code handlingLoop} a decisive lead. */
  boolean recordFrame(EventLoop handlingLoop) {
    if (lead == 0) {
      candidate = handlingLoop;
    }
    lead += handlingLoop.equals(candidate) ? 1 : -1;
    if (lead < DECISIVE_LEAD) {
      return false;
    }
    lead = 0;
    return true;
  }
}
