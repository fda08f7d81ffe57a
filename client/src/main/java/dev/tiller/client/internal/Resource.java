package dev.tiller.client.internal;

/** A producer, worker or operation that must end before its client does. Called on the loop. */
public interface Resource {
  /** Accepts no more work, and ends as soon as the pending work is done. It may be called again. */
  void startClosing();

  /** Fails the pending work and ends now. */
  void abortWork();
}
