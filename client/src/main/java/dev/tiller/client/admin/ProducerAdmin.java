package dev.tiller.client.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Inspects and deletes producer names. It is thread-safe and never blocks. */
public interface ProducerAdmin {
  /** Lists up to {@code maxCount} names, in no particular order. */
  CompletableFuture<List<ProducerInfo>> listProducers(int maxCount);

  /** Returns a name's epoch and next sequence without fencing its producer. */
  CompletableFuture<ProducerInfo> describeProducer(String name);

  /**
   * Deletes a name. If it is opened again, its sequences start at 1. The call fails with {@code
   * CONFLICT} if the name's epoch is no longer {@code epoch}.
   */
  CompletableFuture<Void> deleteProducer(String name, long epoch);
}
