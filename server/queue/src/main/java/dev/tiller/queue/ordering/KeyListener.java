package dev.tiller.queue.ordering;

/** Receives the events of a {@link KeyTable} that other parts of the service act on. */
public interface KeyListener {
  /** Reports that a queue has got ready keys or has finished loading. It must change no key. */
  void onQueueChanged(QueueState queue);

  /** Reports that a queue with a tail may have few ready keys. */
  void onTailChanged(QueueState queue);

  /** Reports that a key of a queue with a tail has left the ready list for a grant. */
  void onKeyTaken(KeyEntry entry);

  /** Reports a lease that an earlier leader granted. */
  void onLeaseLoaded(KeyEntry entry);

  /** Reports that a lease has reached its deadline. The listener must end it. */
  void onLeaseDue(KeyEntry entry);

  /** Reports a parked key, possibly more than once. The listener may suspend it. */
  void onKeyParked(KeyEntry entry);
}
