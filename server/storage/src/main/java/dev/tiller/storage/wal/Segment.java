package dev.tiller.storage.wal;

/**
 * The range of positions that one preallocated file currently holds. Reuse assigns the file a new
 * {@code startPosition}, which therefore also serves as its generation.
 */
record Segment(long fileId, long startPosition, int sizeBytes) {
  static final String FILE_PREFIX = "segment-";

  String getFileName() {
    return FILE_PREFIX + fileId;
  }

  long getEndPosition() {
    return startPosition + sizeBytes;
  }
}
