package dev.tiller.storage.wal;

/** Spaces flushes apart under load, so that each one carries more records. */
@FunctionalInterface
public interface FlushPacer {
  /** Starts each flush as soon as the previous one has ended. */
  FlushPacer NONE = () -> {};

  /** Called on the flush executor after each flush; returns when the next flush may start. */
  void awaitNextFlush();
}
