package dev.tiller.storage.wal;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a log that no process has open, and changes no file. Not thread-safe. */
public final class WalReader implements PayloadSource, AutoCloseable {
  private final SegmentFiles files;
  private final RecordReader reader;
  private final ByteBuffer rangeWindow;
  private final long endPosition;

  private WalReader(SegmentFiles files, FileSystem fileSystem, int windowBytes, long endPosition) {
    this.files = files;
    this.reader = new RecordReader(files, fileSystem.allocateBuffer(windowBytes), 0);
    this.rangeWindow = fileSystem.allocateBuffer(windowBytes);
    this.endPosition = endPosition;
  }

  /** Passes the log's records to {@code replayHandler}, like {@link WriteAheadLog#open}. */
  public static WalReader open(FileSystem fileSystem, RecordHandler replayHandler) {
    try {
      WalSettings settings = readSettings(fileSystem);
      SegmentFiles files = SegmentFiles.open(fileSystem, settings);
      try (EndMarker endMarker = new EndMarker(fileSystem, settings.blockBytes())) {
        long endPosition =
            new WalRecovery(settings, fileSystem, files).readRecords(replayHandler).endPosition();
        endMarker.checkEnd(endPosition, replayHandler);
        replayHandler.onReplayEnded(files.getManifest().getReleasedPosition(), endPosition);
        return new WalReader(files, fileSystem, settings.bufferBytes(), endPosition);
      } catch (IOException | RuntimeException e) {
        files.close();
        throw e;
      }
    } catch (IOException e) {
      throw new StorageException("cannot open the WAL", e);
    }
  }

  /** Returns the payload of a record that was replayed. */
  public ByteString readRecord(long position) {
    try {
      ByteString payload = reader.readRecord(position, endPosition);
      if (payload == null) {
        throw new CorruptionException("WAL record at position " + position + " is damaged");
      }
      return payload;
    } catch (IOException e) {
      throw new StorageException("cannot read the WAL from position " + position, e);
    }
  }

  @Override
  public List<byte @Nullable []> readRanges(List<PayloadRange> ranges, Runnable onProgress) {
    return new RangeReader(files, rangeWindow).readRanges(ranges, onProgress);
  }

  @Override
  public void close() {
    files.close();
  }

  /** Returns settings with the sector and block size of the log's creation. */
  private static WalSettings readSettings(FileSystem fileSystem) throws IOException {
    if (!fileSystem.listFiles().contains(Manifest.FILE_NAME)) {
      return WalSettings.DEFAULTS;
    }
    Manifest manifest = Manifest.decode(fileSystem.readFile(Manifest.FILE_NAME));
    int blockBytes = manifest.blockBytes();
    int bufferBytes = (int) WalFormat.alignUp(WalSettings.DEFAULTS.bufferBytes(), blockBytes);
    return new WalSettings(
        manifest.sectorBytes(), blockBytes, bufferBytes, blockBytes, blockBytes, blockBytes, 1);
  }
}
