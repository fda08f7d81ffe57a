package dev.tiller.client.internal;

/** A producer, worker or operation that must end before its client does. Called on the loop. */
public interface Resource {
  /** Accepts no more work, and ends as soon as the pending work is done. It may be called again. */
  void startClosing();

  /** Returns whether it runs handlers, which may use the client's other resources until it ends. */
  default boolean isWorker() {
    return false;
  }

  /** Fails the pending work and ends now. */
  void abortWork();
}
