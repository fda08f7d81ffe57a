package dev.tiller.storage.wal;

/**
 * The range of positions that one preallocated file currently holds. Reuse assigns the file a new
 * {@code startPosition}, which therefore also serves as its generation.
 */
public record Segment(long fileId, long startPosition, int sizeBytes) {
  static final String FILE_PREFIX = "segment-";

  String getFileName() {
    return FILE_PREFIX + fileId;
  }

  public long getEndPosition() {
    return startPosition + sizeBytes;
  }
}
