package dev.tiller.queue.flow;

import dev.tiller.shard.RowStore;
import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;

/**
 * Limits the sum of the work that one shard's flows admit under pressure, however many flows there
 * are. Flows take turns by bytes (deficit round robin), and one without a debt overtakes those that
 * have one. Owned by the shard's loop.
 */
final class SharedRateLimit {
  private static final double NANOS_PER_S = 1e9;
  private static final long REFILL_INTERVAL_MS = 1;

  /** Unused rate is kept for this long. */
  private static final double MAX_BURST_S = 0.02;

  /** A refill covers at most this time, since the pressure during it is unknown. */
  private static final double MAX_REFILL_S = 0.05;

  /** One flow's account. */
  final class Share {
    private final Runnable onAdmitted;
    private double balanceBytes;
    private boolean isWaiting;

    private Share(Runnable onAdmitted) {
      this.onAdmitted = onAdmitted;
    }

    /** Returns whether the flow may start work now. */
    boolean tryAdmit() {
      if (balanceBytes <= 0 && getWaitingCount() == 0) {
        refillBudget();
        if (isLimited && budgetBytes > 0) {
          takeBudget(Math.min(budgetBytes, settings.getSliceBytes() - balanceBytes));
        }
      }
      return balanceBytes > 0 || !isLimited;
    }

    /** Runs the flow's callback in a later task, once {@link #tryAdmit} succeeds. */
    void awaitAdmission() {
      if (!isWaiting) {
        isWaiting = true;
        (balanceBytes < -settings.getSliceBytes() ? indebtedShares : sparseShares).add(this);
        scheduleRefill();
      }
    }

    void chargeCost(long costBytes) {
      rate.recordAdmission(costBytes);
      balanceBytes =
          isLimited ? Math.max((double) -settings.getMaxDebtBytes(), balanceBytes - costBytes) : 0;
    }

    private void takeBudget(double sizeBytes) {
      balanceBytes += sizeBytes;
      budgetBytes -= sizeBytes;
    }
  }

  private final EventLoop loop;
  private final FlowSettings settings;
  private final RowStore store;
  private final DoubleSupplier delaySource;
  private final AdmissionRate rate;
  private final ArrayDeque<Share> sparseShares = new ArrayDeque<>(0);
  private final ArrayDeque<Share> indebtedShares = new ArrayDeque<>(0);
  private double budgetBytes;
  private long refilledAtNanos;
  private boolean isLimited;
  private boolean isRefillScheduled;
  private boolean isSparseTurn;

  SharedRateLimit(
      EventLoop loop, FlowSettings settings, RowStore store, DoubleSupplier delaySource) {
    this.delaySource = delaySource;
    this.loop = loop;
    this.settings = settings;
    this.store = store;
    rate = new AdmissionRate(settings);
  }

  Share createShare(Runnable onAdmitted) {
    return new Share(onAdmitted);
  }

  boolean isLimited() {
    return isLimited;
  }

  private int getWaitingCount() {
    return sparseShares.size() + indebtedShares.size();
  }

  private void refillBudget() {
    double bytesPerS =
        rate.updateRate(
            loop.getMonotonicMs(),
            delaySource.getAsDouble(),
            store.getLogShareBytesPerS(),
            getWaitingCount() > 0);
    double pressure = store.getWritePressure();
    if (pressure >= TokenBucket.MIN_PRESSURE) {
      bytesPerS = Math.min(bytesPerS, settings.getBytesPerS(pressure));
    }
    boolean wasLimited = isLimited;
    isLimited = bytesPerS != AdmissionRate.UNLIMITED;
    if (!isLimited) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    double burstBytes = bytesPerS * MAX_BURST_S;
    double elapsedS = Math.min(MAX_REFILL_S, (nowNanos - refilledAtNanos) / NANOS_PER_S);
    budgetBytes =
        wasLimited ? Math.min(budgetBytes, burstBytes) + bytesPerS * elapsedS : burstBytes;
    refilledAtNanos = nowNanos;
  }

  private void scheduleRefill() {
    if (!isRefillScheduled) {
      isRefillScheduled = true;
      loop.schedule(REFILL_INTERVAL_MS, this::serveShares);
    }
  }

  private void serveShares() {
    isRefillScheduled = false;
    refillBudget();
    int count = getWaitingCount();
    double sliceBytes = Math.max((double) settings.getSliceBytes(), budgetBytes / count);
    for (; count > 0 && (budgetBytes > 0 || !isLimited); count--) {
      isSparseTurn = indebtedShares.isEmpty() || (!isSparseTurn && !sparseShares.isEmpty());
      Share share = (isSparseTurn ? sparseShares : indebtedShares).remove();
      share.isWaiting = false;
      if (isLimited) {
        share.takeBudget(sliceBytes);
      }
      share.onAdmitted.run();
    }
    if (getWaitingCount() > 0) {
      scheduleRefill();
    }
  }
}
