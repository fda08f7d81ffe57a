package dev.tiller.queue.producer;

import dev.tiller.protocol.packed.SendView;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.LongSupplier;

/**
 * Estimates how many messages wait in producers for one shard, as the sum of each session's last
 * report in a period. Owned by the shard's loop.
 */
public final class ProducerBacklog {
  private static final long PERIOD_MS = 1000;

  /** Further sessions are ignored until the period ends. */
  private static final int MAX_SESSION_COUNT = 4096;

  private final LongSupplier clockMs;
  private final Int2IntMap countsBySessionHash = new Int2IntOpenHashMap(0);
  private long periodIndex;
  private long currentCount;
  private long previousCount;

  public ProducerBacklog(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Records the report in {@code send}, if it has one. */
  public void recordSend(SendView send) {
    int waitingCount = send.waitingCount();
    if (waitingCount > 0) {
      advancePeriod();
      if (countsBySessionHash.size() < MAX_SESSION_COUNT) {
        currentCount +=
            waitingCount
                - countsBySessionHash.put(send.session().toByteString().hashCode(), waitingCount);
      }
    }
  }

  /** Returns the estimate, which is 0 at most two periods after the last report. */
  public long getWaitingCount() {
    advancePeriod();
    return Math.max(previousCount, currentCount);
  }

  private void advancePeriod() {
    long newIndex = Math.floorDiv(clockMs.getAsLong(), PERIOD_MS);
    if (newIndex != periodIndex) {
      previousCount = newIndex == periodIndex + 1 ? currentCount : 0;
      currentCount = 0;
      countsBySessionHash.clear();
      periodIndex = newIndex;
    }
  }
}
