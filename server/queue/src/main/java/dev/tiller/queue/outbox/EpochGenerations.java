package dev.tiller.queue.outbox;

import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowStore;

/**
 * Bounds the watermarks, those of retired shards included. The high bits of an epoch are its
 * generation. Once every shard has started a generation and drained its earlier records, no earlier
 * transfer is needed. A destination then refuses those and deletes their watermarks.
 */
public final class EpochGenerations {
  private static final int COUNTER_BITS = 32;

  private final RowStore store;
  private final Outbox outbox;
  private final TransferSources sources;

  /** Creates the handler of one shard. */
  public EpochGenerations(RowStore store, Outbox outbox, TransferSources sources) {
    this.store = store;
    this.outbox = outbox;
    this.sources = sources;
  }

  /** Returns the generation of {@code epoch}. */
  public static int getGeneration(long epoch) {
    return (int) (epoch >>> COUNTER_BITS);
  }

  /** Acts on the generations of a {@link LogCatalogVersion}, and then runs {@code answer}. */
  public void applyGenerations(Call call, Runnable answer) {
    LogCatalogVersion request = call.getRequest().getLogCatalogVersion();
    sources.trimWatermarks(request.getDrainedGeneration());
    if (request.getNewGeneration() == 0) {
      answer.run();
    } else {
      // A record for a deleted queue must never travel in the new generation, because the shard
      // that absorbs its range recognizes a late copy only by its generation.
      int generation = request.getNewGeneration();
      outbox.answerWhenAllStored(call, () -> startGeneration(call, generation, answer));
    }
  }

  private void startGeneration(Call call, int generation, Runnable answer) {
    outbox.raiseEpoch((long) generation << COUNTER_BITS);
    store.afterCommit(() -> outbox.answerWhenAllStored(call, answer));
  }
}
