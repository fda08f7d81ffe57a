package dev.tiller.client.proxy.spi;

import org.jspecify.annotations.Nullable;

/** Receives the progress of a purge after each step. */
public interface PurgeListener {
  /**
   * Receives the number of messages deleted so far.
   *
   * @param cursor where a later call can continue the purge, or null after its last step
   */
  void onProgress(long messageCount, @Nullable String cursor);
}
