package dev.tiller.storage.checkpoint;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;

/**
 * The counters of one RocksDB instance. Reading one neither blocks nor fails while the store is
 * being closed and replaced: it then has its last value. Thread-safe.
 */
final class StoreCounters {
  private final Lock sharedLock;
  private final MeterRegistry registry;
  private final LongSupplier writeProgress;
  private final LongSupplier rateLimitUpdate;
  private final List<Meter> meters;
  private volatile long maxWriteBytesPerS;
  private boolean isClosed;

  /** The owner excludes the holders of {@code sharedLock} while it calls {@link #close}. */
  StoreCounters(RocksDbOptions options, Lock sharedLock, MeterRegistry registry) {
    this.sharedLock = sharedLock;
    this.registry = registry;
    writeProgress = createCounter(options::getWriteProgress);
    rateLimitUpdate = createCounter(() -> options.limitWriteRate(maxWriteBytesPerS));
    meters =
        List.of(
            registerCounter("tiller.checkpoint.bytes", options::getWrittenBytes),
            registerCounter("tiller.checkpoint.cache.fill.bytes", options::getCacheFillBytes));
  }

  long getWriteProgress() {
    return writeProgress.getAsLong();
  }

  /** See {@link CheckpointStore#limitWriteRate}. */
  long limitWriteRate(long bytesPerS) {
    maxWriteBytesPerS = bytesPerS;
    return rateLimitUpdate.getAsLong();
  }

  /** Call it before the options are closed. */
  void close() {
    isClosed = true;
    meters.forEach(registry::remove);
  }

  private Meter registerCounter(String name, LongSupplier query) {
    LongSupplier counter = createCounter(query);
    return FunctionCounter.builder(name, this, unused -> counter.getAsLong()).register(registry);
  }

  private LongSupplier createCounter(LongSupplier query) {
    AtomicLong lastValue = new AtomicLong();
    return () -> {
      if (sharedLock.tryLock()) {
        try {
          if (!isClosed) {
            lastValue.set(query.getAsLong());
          }
        } finally {
          sharedLock.unlock();
        }
      }
      return lastValue.get();
    };
  }
}
