package dev.tiller.queue.enqueue;

import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueTail;
import dev.tiller.queue.ordering.TimerRows;
import dev.tiller.queue.runtime.DependentTask;
import java.util.ArrayList;
import java.util.List;

/** Keeps the keys and queues of messages in memory while the request that stores them waits. */
public final class KeyPins {
  private final KeyTable keys;
  private final List<KeyEntry> entries = new ArrayList<>();
  private final List<TimerRows.Pin> timers = new ArrayList<>(0);
  private final List<QueueTail> tails = new ArrayList<>(0);

  KeyPins(KeyTable keys) {
    this.keys = keys;
  }

  /** Ends the pins. */
  public void releaseKeys() {
    entries.forEach(keys::releaseKey);
    timers.forEach(TimerRows.Pin::releaseRow);
    tails.forEach(QueueTail::releasePin);
  }

  void addTail(QueueTail tail) {
    tails.add(tail);
  }

  void addTimer(TimerRows.Pin timer) {
    timers.add(timer);
  }

  /** Takes over an acquired key, and makes {@code operation} wait until it is loaded. */
  void addKey(KeyEntry entry, DependentTask operation) {
    entries.add(keys.awaitKey(entry, operation));
  }
}
