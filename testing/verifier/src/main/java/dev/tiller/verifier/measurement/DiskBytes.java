package dev.tiller.verifier.measurement;

import java.util.function.ToDoubleFunction;

/**
 * The brokers' disk traffic in bytes per commit, by cause.
 *
 * @param log the log's batches, with their padding
 * @param zeroFill the zeros in new log segments
 * @param checkpoint RocksDB's flushes and compactions
 * @param outboxBodies the messages that were logged in an outbox too, counted for one replica
 * @param kernelWritten all writes as the kernel counts them, which is 0 on tmpfs
 * @param kernelRead the reads that missed the page cache
 */
public record DiskBytes(
    double log,
    double zeroFill,
    double checkpoint,
    double outboxBodies,
    double kernelWritten,
    double kernelRead) {

  /** {@code getBytesPerCommit} takes the name of a counter. */
  static DiskBytes compute(ToDoubleFunction<String> getBytesPerCommit) {
    return new DiskBytes(
        getBytesPerCommit.applyAsDouble(MetricNames.WAL_BYTES),
        getBytesPerCommit.applyAsDouble(MetricNames.WAL_ZEROED_BYTES),
        getBytesPerCommit.applyAsDouble(MetricNames.CHECKPOINT_BYTES),
        getBytesPerCommit.applyAsDouble(MetricNames.OUTBOX_WRITTEN_BYTES)
            + getBytesPerCommit.applyAsDouble(MetricNames.OUTBOX_FALLBACK_BYTES),
        getBytesPerCommit.applyAsDouble(MetricNames.DISK_WRITTEN_BYTES),
        getBytesPerCommit.applyAsDouble(MetricNames.DISK_READ_BYTES));
  }

  /** Returns the sum of all writers. */
  double sumWrittenBytes() {
    return log + zeroFill + checkpoint;
  }
}
