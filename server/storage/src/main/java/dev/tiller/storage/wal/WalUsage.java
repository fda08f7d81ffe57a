package dev.tiller.storage.wal;

/**
 * The space that a write-ahead log occupies.
 *
 * @param retainedBytes the bytes from the released position to the append position
 * @param allocatedBytes the total size of the segment files that are replayed or spare
 * @param archivedBytes the total size of the released segments that are kept for references or
 *     readers
 * @param allocationFailed whether the log could not grow because the disk is full; flushes wait
 *     once the existing segments are used up
 */
public record WalUsage(
    long retainedBytes, long allocatedBytes, long archivedBytes, boolean allocationFailed) {}
