package dev.tiller.queue.runtime;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.ShardRowOrBuilder;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The shard's counters, secret and clock: one row, which every batch rewrites. */
public final class ShardMetadata {
  /** The {@link #limitTickClockLag} of the retention times that are only a minimum. */
  public static final long MAX_RETENTION_LAG_MS = 10_000;

  /** The low bits of a tagged number. The others come from the leader's random ID. */
  private static final int COUNTER_BITS = 53;

  private final ShardRuntime runtime;
  private final ShardRow.Builder row;
  private final IssuerHistory issuers;
  private final ShardClock clock;
  private long lastTickMs;

  /** The tick clock when a batch last logged it, or was requested for that. */
  private long loggedTickClockMs;

  /** Continues from the stored row, or starts a new shard if {@code value} is null. */
  public ShardMetadata(ShardRuntime runtime, @Nullable ByteString value) {
    this.runtime = runtime;
    row =
        value == null
            ? createFirstRow()
                .setSecretHigh(runtime.random.nextLong())
                .setSecretLow(runtime.random.nextLong())
            : RowCodec.parseRow(ShardRow.parser(), value).toBuilder();
    runtime.store.getCutClock().restoreNumber(row.getCutNumber());
    issuers = new IssuerHistory(runtime, row);
    clock = new ShardClock(runtime, row);
    lastTickMs = runtime.loop.getMonotonicMs();
    loggedTickClockMs = row.getTickClockMs();
    runtime.metrics.currentParkedKeys.add(row.getParkedKeyCount());
    runtime.addStopAction(() -> runtime.metrics.currentParkedKeys.add(-row.getParkedKeyCount()));
  }

  /** Returns the key of the row of the shard that starts at {@code startKey}. */
  public static RowKey getRowKey(long startKey) {
    return RowKey.of(Tables.SHARD, startKey);
  }

  /**
   * Returns whether {@code routeKey}, of the shard with {@code row}, may have been a retired one's.
   */
  public static boolean mayBeAbsorbed(ShardRowOrBuilder row, long routeKey) {
    return row.hasMerges() && routeKey >= row.getMerges().getFirstKey();
  }

  /** Returns the mutable row. A change is stored with the next batch. */
  public ShardRow.Builder getRow() {
    return row;
  }

  public IssuerHistory getIssuers() {
    return issuers;
  }

  /** Counts keys that were parked or, if {@code delta} is negative, released. */
  public void addParkedKeys(int delta) {
    row.setParkedKeyCount(row.getParkedKeyCount() + delta);
    runtime.metrics.currentParkedKeys.add(delta);
  }

  public ShardClock getClock() {
    return clock;
  }

  /** Returns the shard clock. */
  public long getClockMs() {
    return clock.getClockMs();
  }

  /**
   * Returns the clock of retention times. It counts ticks, so neither a jump of a machine's clocks
   * nor a pause of its process shortens a retention time.
   */
  public long getTickClockMs() {
    return row.getTickClockMs();
  }

  /** Returns the tick clock plus the elapsed part of the current tick. */
  public long getPreciseTickClockMs() {
    long elapsedMs = runtime.loop.getMonotonicMs() - lastTickMs;
    return row.getTickClockMs() + Math.min(runtime.timing.tickMs(), elapsedMs);
  }

  /** Counts one tick. */
  public void advanceTickClock() {
    lastTickMs = runtime.loop.getMonotonicMs();
    row.setTickClockMs(row.getTickClockMs() + runtime.timing.tickMs());
  }

  /**
   * Logs the tick clock if no batch has done so for {@code maxLagMs}. Whoever has a retention time
   * running calls it at each tick, because a new leader continues from the logged value.
   */
  public void limitTickClockLag(long maxLagMs) {
    if (row.getTickClockMs() - loggedTickClockMs >= maxLagMs) {
      loggedTickClockMs = row.getTickClockMs();
      runtime.store.requestCommit();
    }
  }

  /** Returns the real time until the shard clock reaches {@code clockMs}. */
  public long getDelayMs(long clockMs) {
    return clock.getDelayMs(clockMs);
  }

  /** Returns a number that neither this shard nor a shard that it was split from has used. */
  public long allocateNumber() {
    return allocateNumbers(1);
  }

  /** Returns the first of {@code count} consecutive new numbers. */
  public long allocateNumbers(int count) {
    long number = row.getNextNumber();
    row.setNextNumber(number + count);
    return number;
  }

  /**
   * Like {@link #allocateNumber}, but a restored shard returns others even if its clock is wrong.
   */
  public long allocateTaggedNumber() {
    long issuerId = issuers.findTokenIssuerId(row.getNextToken());
    return ((issuerId & Long.MAX_VALUE) >>> COUNTER_BITS << COUNTER_BITS) | allocateNumber();
  }

  /** Returns the first of {@code count} consecutive new fencing tokens. */
  public long allocateTokens(int count) {
    long firstToken = Math.max(row.getNextToken(), runtime.catalog.getMinFencingToken());
    row.setNextToken(firstToken + count);
    return firstToken;
  }

  /** Writes the row to the open batch. */
  public void writeRow() {
    writeRow(UnaryOperator.identity());
  }

  /** Writes the result of {@code amendment}, which only a later service reads. */
  public void writeRow(UnaryOperator<ShardRow> amendment) {
    issuers.trimIssuers();
    clock.logClock();
    row.setCutNumber(runtime.store.getCutClock().getNumber());
    if (runtime.catalog.hasFeatureLevel(FeatureLevel.V4)) {
      row.setFeatureLevel(Math.max(row.getFeatureLevel(), runtime.catalog.getFeatureLevel()));
    }
    // A successor keeps the elapsed part of this tick. Otherwise frequent elections stop the clock.
    long tickClockMs = row.getTickClockMs();
    loggedTickClockMs = tickClockMs;
    row.setTickClockMs(getPreciseTickClockMs());
    runtime.store.put(
        getRowKey(runtime.range.start()), amendment.apply(row.build()).toByteString());
    row.setTickClockMs(tickClockMs);
  }

  /** Writes the row of a split's child. Children must be passed in descending order. */
  public void writeChildRow(KeyRange childRange) {
    long splitKey = childRange.start();
    double childFraction =
        (double) (childRange.end() - splitKey) / (childRange.end() - runtime.range.start());
    long childProducerCount = Math.round(row.getNamedProducerCount() * childFraction);
    row.setNamedProducerCount(row.getNamedProducerCount() - childProducerCount);
    ShardRow childRow =
        row.clone()
            .clearParkedKeyCount()
            .setCutNumber(runtime.store.getCutClock().getNumber())
            .setClockMs(getClockMs())
            .setNamedProducerCount(childProducerCount)
            .build();
    runtime.store.put(getRowKey(splitKey), childRow.toByteString());
    issuers.getArchive().writeChildRows(splitKey);
  }

  /** Returns the row of a new shard, without its secret. */
  public static ShardRow.Builder createFirstRow() {
    return ShardRow.newBuilder()
        .setNextNumber(1)
        .setNextToken(1)
        .setTokenHorizon(1)
        .setNextTokenHorizon(1)
        .setNextOutboxPosition(1)
        .setLegacyDelaysMigrated(true);
  }
}
