package dev.tiller.client.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Inspects and deletes producer names. It is thread-safe and never blocks. */
public interface ProducerAdmin {
  /** Lists up to {@code maxCount} names, in no particular order. */
  CompletableFuture<List<ProducerInfo>> listProducers(int maxCount);

  /**
   * Lists one page of up to 10,000 names, in an order that is fixed but not alphabetical.
   *
   * @param after the last name of the previous page, or empty for the first page
   */
  CompletableFuture<List<ProducerInfo>> listProducers(String after, int limit);

  /** Returns a name's epoch and next sequence without fencing its producer. */
  CompletableFuture<ProducerInfo> describeProducer(String name);

  /**
   * Deletes a name. Opening it with a previous epoch then fails, and opening it without one starts
   * at sequence 1. The call fails with {@code CONFLICT} if the name's epoch is no longer {@code
   * epoch}.
   */
  CompletableFuture<Void> deleteProducer(String name, long epoch);
}
