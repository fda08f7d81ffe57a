package dev.tiller.storage.wal;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.file.BlockFile;
import dev.tiller.storage.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log's manifest and open segment files. Any thread may read and write segments; one thread at a
 * time may change the set of segments.
 */
final class SegmentFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  /** A disk can take seconds for each failed read. */
  private static final int MAX_UNREADABLE_BLOCKS_PER_READ = 64;

  private static final int BLOCK_READ_ATTEMPT_COUNT = 7;

  /** A backlog has 16 segments per GiB, and needs only those open that are being read. */
  static final int MAX_OPEN_ARCHIVED_FILES = 128;

  /** The log is dense while list values are about one part in this many of its recent bytes. */
  private static final int DENSE_DIVISOR = 8;

  /** The count of recent values loses one part in this many with each segment. */
  private static final int DECAY_DIVISOR = 4;

  private final FileSystem fileSystem;
  private final Map<Long, BlockFile> filesById = new ConcurrentHashMap<>();
  private final boolean foundManifest;
  private final Set<String> unlistedNames;
  private volatile Manifest manifest;

  /** The archived segments whose files are open, oldest first. Guarded by this object's monitor. */
  private final Set<Segment> openArchivedSegments = new LinkedHashSet<>();

  private final Set<Long> cachedFileIds = new HashSet<>();
  private boolean isClosed;

  private final AtomicLong recentValueBytes = new AtomicLong();
  private volatile long minDenseBytes;

  private SegmentFiles(
      FileSystem fileSystem, Manifest manifest, boolean foundManifest, List<String> segmentNames) {
    this.foundManifest = foundManifest;
    this.unlistedNames = new TreeSet<>(segmentNames);
    this.fileSystem = fileSystem;
    this.manifest = manifest;
  }

  /** Opens the segments that the manifest lists, without changing any file. */
  static SegmentFiles open(FileSystem fileSystem, WalSettings settings) throws IOException {
    // A killed process may have left a manifest that is visible but not yet durable.
    fileSystem.syncDirectory();
    List<String> fileNames = new ArrayList<>(fileSystem.listFiles());
    boolean hasManifest = fileNames.contains(Manifest.FILE_NAME);
    fileNames.removeIf(name -> !name.startsWith(Segment.FILE_PREFIX));
    if (!hasManifest && !fileNames.isEmpty()) {
      throw new CorruptionException("WAL has " + fileNames.size() + " segments but no manifest");
    }
    Manifest manifest =
        hasManifest ? readManifest(fileSystem, settings) : Manifest.createEmpty(settings);
    SegmentFiles files = new SegmentFiles(fileSystem, manifest, hasManifest, fileNames);
    try {
      files.openListedSegments();
    } catch (IOException | RuntimeException e) {
      files.close();
      throw e;
    }
    return files;
  }

  private static Manifest readManifest(FileSystem fileSystem, WalSettings settings) {
    Manifest manifest;
    try {
      manifest = Manifest.decode(fileSystem.readFile(Manifest.FILE_NAME));
    } catch (IOException e) {
      throw CorruptionException.wrapReadFailure("cannot read the WAL manifest", e);
    }
    if (manifest.sectorBytes() != settings.sectorBytes()
        || manifest.blockBytes() != settings.blockBytes()) {
      throw new StorageException(
          "WAL was created with sectorBytes=%d and blockBytes=%d, but is opened with %s"
              .formatted(manifest.sectorBytes(), manifest.blockBytes(), settings));
    }
    return manifest;
  }

  private void openListedSegments() throws IOException {
    for (Segment segment : manifest.listAllSegments()) {
      if (!unlistedNames.remove(segment.getFileName())) {
        throw new CorruptionException("WAL file " + segment.getFileName() + " is missing");
      }
    }
    for (Segment segment : manifest.segments()) {
      long sizeBytes = openFile(segment).getSizeBytes();
      if (sizeBytes < segment.sizeBytes()) {
        throw new CorruptionException(
            "WAL file %s has %d bytes, expected %d"
                .formatted(segment.getFileName(), sizeBytes, segment.sizeBytes()));
      }
    }
  }

  /** Writes the manifest of a new log, and deletes the segments that the manifest does not list. */
  void prepareForWrites() throws IOException {
    if (!foundManifest) {
      commitManifest(manifest);
    }
    for (String name : unlistedNames) {
      fileSystem.deleteFile(name);
    }
  }

  Manifest getManifest() {
    return manifest;
  }

  /** Makes {@code newManifest} durable, and only then visible to writers. */
  void commitManifest(Manifest newManifest) throws IOException {
    fileSystem.replaceFile(Manifest.FILE_NAME, newManifest.encode());
    synchronized (this) {
      List<Segment> oldSegments = manifest.segments();
      manifest = newManifest;
      openArchivedSegments.addAll(oldSegments);
      openArchivedSegments.removeIf(segment -> !newManifest.isArchived(segment));
      closeExcessFiles();
    }
  }

  private void closeExcessFiles() throws IOException {
    Iterator<Segment> segments = openArchivedSegments.iterator();
    while (openArchivedSegments.size() > MAX_OPEN_ARCHIVED_FILES) {
      closeFile(segments.next());
      segments.remove();
    }
  }

  private synchronized void closeFile(Segment segment) throws IOException {
    BlockFile file = filesById.remove(segment.fileId());
    cachedFileIds.remove(segment.fileId());
    if (file != null) {
      file.close();
    }
  }

  BlockFile openFile(Segment segment) throws IOException {
    BlockFile file = fileSystem.openFile(segment.getFileName());
    filesById.put(segment.fileId(), file);
    return file;
  }

  private synchronized BlockFile openCachedFile(Segment segment) throws IOException {
    BlockFile file = fileSystem.openCachedFile(segment.getFileName());
    filesById.put(segment.fileId(), file);
    cachedFileIds.add(segment.fileId());
    return file;
  }

  void recordValueBytes(long sizeBytes) {
    recentValueBytes.addAndGet(sizeBytes);
  }

  boolean isDense() {
    return recentValueBytes.get() >= minDenseBytes;
  }

  /**
   * Chooses whether a segment that is still unwritten goes through the page cache. Direct and
   * cached access to the same data are not reliably coherent, so the choice lasts for all writes.
   */
  private synchronized void selectAccessMode(Segment segment) throws IOException {
    minDenseBytes = (DECAY_DIVISOR - 1L) * segment.sizeBytes() / DENSE_DIVISOR;
    boolean isCached = isDense();
    recentValueBytes.updateAndGet(sizeBytes -> sizeBytes - sizeBytes / DECAY_DIVISOR);
    if (!isClosed && isCached != cachedFileIds.contains(segment.fileId())) {
      closeFile(segment);
      if (isCached) {
        openCachedFile(segment);
      }
    }
  }

  BlockFile getFile(Segment segment) throws IOException {
    BlockFile file = filesById.get(segment.fileId());
    return file != null ? file : reopenFile(segment);
  }

  /** Opening the file of a segment that is no longer listed would create it again. */
  private synchronized BlockFile reopenFile(Segment segment) throws IOException {
    if (isClosed || !manifest.containsSegment(segment)) {
      throw new ClosedChannelException();
    }
    BlockFile file = filesById.get(segment.fileId());
    if (file == null) {
      boolean isArchived = manifest.isArchived(segment);
      file = isArchived ? openCachedFile(segment) : openFile(segment);
      if (isArchived) {
        openArchivedSegments.add(segment);
        closeExcessFiles();
      }
    }
    return file;
  }

  void deleteFile(Segment segment) throws IOException {
    closeFile(segment);
    fileSystem.deleteFile(segment.getFileName());
  }

  /**
   * Fills {@code destination} from index 0 to its limit. A block that the disk cannot read is
   * filled with {@link WalFormat#UNREADABLE_STAMP}, so its records fail their checksums.
   */
  void readBlocks(Segment segment, long position, ByteBuffer destination) throws IOException {
    if (tryRead(segment, position, destination)) {
      return;
    }
    int blockBytes = manifest.blockBytes();
    int unreadableCount = 0;
    for (int offset = 0; offset < destination.limit(); offset += blockBytes) {
      ByteBuffer block = destination.slice(offset, blockBytes);
      if (!tryReadBlock(segment, position + offset, block)) {
        if (++unreadableCount > MAX_UNREADABLE_BLOCKS_PER_READ) {
          throw new IOException("WAL file " + segment.getFileName() + " is unreadable");
        }
        LOG.error("The WAL block at position {} is unreadable", position + offset);
        block.clear();
        while (block.hasRemaining()) {
          block.putLong(WalFormat.UNREADABLE_STAMP);
        }
      }
    }
  }

  /**
   * Returns false if the block fails every attempt, while all reads of a distant one between them
   * succeed. Throws if one of those fails, since the data of a disk that fails arbitrary reads may
   * be intact. Their number varies, so that no periodic fault matches the sequence.
   */
  private boolean tryReadBlock(Segment segment, long position, ByteBuffer block)
      throws IOException {
    long segmentBytes = segment.getEndPosition() - segment.startPosition();
    long distantOffset = (position - segment.startPosition() + segmentBytes / 2) % segmentBytes;
    for (int attempt = 1; !tryRead(segment, position, block.clear()); attempt++) {
      if (attempt == BLOCK_READ_ATTEMPT_COUNT) {
        return false;
      }
      fileSystem.probeDisk(segment.getFileName(), distantOffset, 1 << attempt);
    }
    return true;
  }

  private boolean tryRead(Segment segment, long position, ByteBuffer destination)
      throws IOException {
    BlockFile file = getFile(segment);
    try {
      file.read(destination, position - segment.startPosition());
      return true;
    } catch (IOException e) {
      if (!file.equals(filesById.get(segment.fileId()))) {
        // Another thread has closed the file.
        return tryRead(segment, position, destination);
      }
      if (CorruptionException.isUnreadable(e)) {
        return false;
      }
      throw e;
    }
  }

  /** Overwrites part of a segment from the zeroed buffer {@code zeros}, without syncing. */
  void writeZeros(Segment segment, long startPosition, long endPosition, ByteBuffer zeros)
      throws IOException {
    for (long position = startPosition; position < endPosition; position += zeros.capacity()) {
      zeros.clear().limit((int) Math.min(zeros.capacity(), endPosition - position));
      getFile(segment).write(zeros, position - segment.startPosition());
    }
  }

  /**
   * Writes a batch and returns the file that remains to be synced. Each filled segment is synced
   * before the next is written, so recovery finds a torn batch's header before its continuation.
   */
  BlockFile writeBatch(Batch batch) throws IOException {
    long position = batch.startPosition();
    Segment segment = manifest.findSegment(position);
    for (ByteBuffer buffer : batch.buffers()) {
      int offset = 0;
      long usedBytes = Math.min(buffer.capacity(), batch.endPosition() - position);
      while (offset < usedBytes) {
        if (position == segment.getEndPosition()) {
          getFile(segment).sync();
          segment = manifest.findSegment(position);
        }
        if (position == segment.startPosition()) {
          selectAccessMode(segment);
        }
        int length = (int) Math.min(usedBytes - offset, segment.getEndPosition() - position);
        getFile(segment).write(buffer.slice(offset, length), position - segment.startPosition());
        offset += length;
        position += length;
      }
    }
    return getFile(segment);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    for (Map.Entry<Long, BlockFile> entry : filesById.entrySet()) {
      try {
        entry.getValue().close();
      } catch (IOException e) {
        LOG.warn("Cannot close WAL segment {}", entry.getKey(), e);
      }
    }
    filesById.clear();
  }
}
