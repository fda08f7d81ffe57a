package dev.tiller.queue.enqueue;

import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.runtime.DependentTask;
import java.util.ArrayList;
import java.util.List;

/** Keeps the keys and queues of messages in memory while the request that stores them waits. */
public final class KeyPins {
  private final KeyTable keys;
  private final List<KeyEntry> entries = new ArrayList<>();

  KeyPins(KeyTable keys) {
    this.keys = keys;
  }

  /** Ends the pins. */
  public void releaseKeys() {
    entries.forEach(keys::releaseKey);
  }

  /** Takes over an acquired key, and makes {@code operation} wait until it is loaded. */
  void addKey(KeyEntry entry, DependentTask operation) {
    entries.add(keys.awaitKey(entry, operation));
  }
}
