package dev.tiller.verifier.load;

/** Ends the waits of one client's handlers. */
@FunctionalInterface
public interface HandlerTimer {
  void scheduleTask(long delayUs, Runnable task);
}
