package dev.tiller.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/** A bound on the heap of several kinds of connections. Its monitor guards all their slots. */
final class ConnectionMemory {
  private final LongSupplier maxBytes;
  private final List<ConnectionSlots> kinds = new ArrayList<>();
  private volatile long usedBytes;

  ConnectionMemory(LongSupplier maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized void addKind(ConnectionSlots kind) {
    kinds.add(kind);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  boolean hasRoom(int byteCount) {
    return usedBytes + byteCount <= maxBytes.getAsLong();
  }

  /** Returns the limit of one kind. Its busy connections cannot be evicted for another kind. */
  long getMaxKindBytes() {
    return maxBytes.getAsLong() / 8 * 7;
  }

  synchronized void addBytes(int byteCount) {
    usedBytes += byteCount;
  }

  /** Returns the kinds that use at least {@code minBytes}, the largest first. */
  synchronized List<ConnectionSlots> listKinds(long minBytes) {
    return kinds.stream()
        .filter(kind -> kind.getUsedBytes() >= minBytes)
        .sorted(Comparator.comparingLong(ConnectionSlots::getUsedBytes).reversed())
        .toList();
  }
}
