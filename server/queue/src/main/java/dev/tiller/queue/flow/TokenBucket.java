package dev.tiller.queue.flow;

import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A token bucket for one kind of work of one queue on one shard. Work starts while the balance is
 * positive and is charged in full, so the balance can become a debt. Owned by the shard's loop.
 */
public final class TokenBucket {
  /** A lower pressure limits nothing. */
  static final double MIN_PRESSURE = 0.125;

  private static final double NANOS_PER_S = 1e9;
  private static final long NO_LIMIT = Long.MAX_VALUE;

  /** How a pressure limits a flow. */
  enum Role {
    /** The flow gets the pressure's rate, and a share of its shard's {@link SharedRateLimit}. */
    ADMITTING,
    /** Each flow gets twice the pressure's rate. */
    FINISHING
  }

  private final FlowScheduler scheduler;
  private final Supplier<Role> roleSource;
  private final FlowSettings settings;
  private final SharedRateLimit.Share share;
  private final DoubleSupplier pressureSource;
  private final LongSupplier quotaSource;
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>(0);
  private long balanceBytes;
  private long unfinishedBytes;
  private long totalChargedBytes;

  /** The time up to which the rate limit has been used. */
  private long refilledAtNanos;

  /** What the rate limit still allows in the current round. */
  private long allowedBytes;

  /**
   * The unused quota, of which a burst is kept for later rounds. A quota arrives in few rounds,
   * whereas a rate limit allows a little in each.
   */
  private double quotaBytes;

  private boolean registered;
  private boolean inRound;
  private boolean paused;

  TokenBucket(
      FlowScheduler scheduler,
      SharedRateLimit sharedLimit,
      Supplier<Role> roleSource,
      DoubleSupplier pressureSource) {
    this(scheduler, sharedLimit, roleSource, pressureSource, () -> NO_LIMIT);
  }

  /** Creates a flow that gets at most the minimum rate beyond the quotas of {@code quotaSource}. */
  TokenBucket(
      FlowScheduler scheduler,
      SharedRateLimit sharedLimit,
      Supplier<Role> roleSource,
      DoubleSupplier pressureSource,
      LongSupplier quotaSource) {
    this.quotaSource = quotaSource;
    this.roleSource = roleSource;
    this.scheduler = scheduler;
    this.pressureSource = pressureSource;
    settings = scheduler.getSettings();
    share = sharedLimit.createShare(this::onShareAdmitted);
    balanceBytes = settings.getBurstBytes();
  }

  /** Returns whether work may start now without overtaking work that waits. */
  public boolean isOpen() {
    return balanceBytes > 0 && waiters.isEmpty() && !paused && hasShare();
  }

  /** Runs {@code waiter} in a later task, after the earlier waiters, at a positive balance. */
  public void awaitTurn(Runnable waiter) {
    waiters.add(waiter);
    requestTurn();
  }

  /** Charges work that has started. */
  public void chargeCost(long costBytes) {
    balanceBytes = Math.max(-settings.getMaxDebtBytes(), balanceBytes - costBytes);
    totalChargedBytes += costBytes;
    if (roleSource.get() == Role.ADMITTING) {
      share.chargeCost(costBytes);
    }
    registerFlow();
    scheduler.onCostCharged(costBytes);
  }

  /** Counts started work as a pressure on this flow, until a call with the negated cost. */
  public void addUnfinishedCost(long costBytes) {
    unfinishedBytes += costBytes;
  }

  /**
   * Returns a source of quotas for another flow. Each is what this flow was charged since the
   * previous one, times the current factor. An infinite factor means no limit.
   */
  LongSupplier createQuotaSource(DoubleSupplier factorSource) {
    return new LongSupplier() {
      private long reportedBytes;

      @Override
      public long getAsLong() {
        long quotaBytes = totalChargedBytes - reportedBytes;
        reportedBytes = totalChargedBytes;
        double factor = factorSource.getAsDouble();
        return Double.isInfinite(factor) ? NO_LIMIT : (long) (factor * quotaBytes);
      }
    };
  }

  /** Returns the debt as a pressure from 0 to 1. */
  double getDebtPressure() {
    return balanceBytes >= 0 ? 0 : (double) -balanceBytes / settings.getMaxDebtBytes();
  }

  boolean isIdle() {
    return balanceBytes > 0 && unfinishedBytes == 0 && waiters.isEmpty();
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    requestTurn();
  }

  /** Drops the waiters and the debt. */
  void close() {
    waiters.clear();
    balanceBytes = settings.getBurstBytes();
  }

  /** Applies the current pressure, unless the flow has already joined the current round. */
  boolean tryJoinRound() {
    if (inRound) {
      return false;
    }
    inRound = true;
    double pressure = getMissingBytes() == 0 ? 0 : getPressure();
    double elapsedS = (scheduler.getRoundNanos() - refilledAtNanos) / NANOS_PER_S;
    double newQuotaBytes = (double) quotaSource.getAsLong() + settings.minBytesPerS() * elapsedS;
    quotaBytes = Math.min(quotaBytes, (double) settings.getBurstBytes()) + newQuotaBytes;
    double limitBytes = pressure < MIN_PRESSURE ? quotaBytes : getBytesPerS(pressure) * elapsedS;
    allowedBytes = (long) Math.ceil(Math.min(quotaBytes, limitBytes));
    refilledAtNanos = scheduler.getRoundNanos();
    return true;
  }

  /**
   * Adds up to {@code sliceBytes} to the balance, and returns the amount. The scheduler must have
   * removed the flow from its rotation.
   */
  long refillBalance(long sliceBytes) {
    long addedBytes = Math.min(sliceBytes, Math.min(allowedBytes, getMissingBytes()));
    balanceBytes += addedBytes;
    allowedBytes -= addedBytes;
    quotaBytes = Math.max(0, quotaBytes - (double) addedBytes);
    registered = false;
    if (addedBytes == sliceBytes) {
      registerFlow();
    }
    return addedBytes;
  }

  /** Runs the waiters that the balance allows. */
  void finishRound() {
    inRound = false;
    runWaiters();
    if (getMissingBytes() > 0) {
      registerFlow();
    }
  }

  private void onShareAdmitted() {
    runWaiters();
    if (balanceBytes <= 0) {
      requestTurn();
    }
  }

  private void runWaiters() {
    while (balanceBytes > 0 && hasRunnableWaiter()) {
      if (!hasShare()) {
        share.awaitAdmission();
        return;
      }
      waiters.remove().run();
    }
  }

  private boolean hasShare() {
    return roleSource.get() == Role.FINISHING || share.tryAdmit();
  }

  private double getBytesPerS(double pressure) {
    double bytesPerS = settings.getBytesPerS(pressure);
    return roleSource.get() == Role.FINISHING ? 2 * bytesPerS : bytesPerS;
  }

  private double getPressure() {
    return Math.max(
        pressureSource.getAsDouble(), (double) unfinishedBytes / settings.getMaxDebtBytes());
  }

  private boolean hasRunnableWaiter() {
    return !paused && !waiters.isEmpty();
  }

  /** A flow that waits may take a whole round. */
  private long getMissingBytes() {
    long maxBytes = hasRunnableWaiter() ? scheduler.getRoundBytes() : settings.getBurstBytes();
    return Math.max(0, maxBytes - balanceBytes);
  }

  private void requestTurn() {
    if (hasRunnableWaiter()) {
      registerFlow();
      scheduler.scheduleRound();
    }
  }

  private void registerFlow() {
    if (!registered) {
      registered = true;
      refilledAtNanos = scheduler.getRoundNanos();
      scheduler.addFlow(this);
    }
  }
}
