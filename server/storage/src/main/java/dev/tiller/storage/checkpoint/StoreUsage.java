package dev.tiller.storage.checkpoint;

/**
 * The space that a checkpoint store occupies.
 *
 * @param fileBytes the total size of its data files
 * @param unflushedBytes the size by which the next flush will grow them
 */
public record StoreUsage(long fileBytes, long unflushedBytes) {}
