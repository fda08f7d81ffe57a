package dev.tiller.gateway.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combines futures. */
public final class FutureLists {
  private FutureLists() {}

  /** Returns the results in the order of {@code futures}, once all are complete. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }
}
