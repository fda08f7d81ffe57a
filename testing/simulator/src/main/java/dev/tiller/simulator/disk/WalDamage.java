package dev.tiller.simulator.disk;

import com.google.protobuf.ByteString;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.store.Records;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.FlushPacer;
import dev.tiller.storage.wal.RecordHandler;
import dev.tiller.storage.wal.WalEnvironment;
import dev.tiller.storage.wal.WalSettings;
import dev.tiller.storage.wal.WriteAheadLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Damages one shard's part of a WAL that is not in use. {@code docs/internals/storage.md} has the
 * format.
 */
record WalDamage(SimulatedFileSystem files, WalSettings settings, SimulatedDisk scratchDisk) {
  private static final int MANIFEST_HEADER_BYTES = 24;

  /** Older records are rarely needed, because a checkpoint covers them. */
  private static final int RECENT_RECORD_COUNT = 8;

  /** Flips a bit in any byte of a recent record, if there is one. */
  void flipBitInRecord(int shardId, RandomGenerator random) {
    List<Long> positions = drawPositionPerRecord(shardId, random);
    if (positions.isEmpty()) {
      return;
    }
    long position =
        positions.get(
            random.nextInt(Math.max(0, positions.size() - RECENT_RECORD_COUNT), positions.size()));
    ByteBuffer manifest =
        ByteBuffer.wrap(files.openFile("manifest").copyContent()).position(MANIFEST_HEADER_BYTES);
    while (true) {
      long fileId = manifest.getLong();
      long offset = position - manifest.getLong();
      if (offset < manifest.getInt()) {
        files.openFile("segment-" + fileId).flipBit((int) offset, random);
        return;
      }
    }
  }

  private List<Long> drawPositionPerRecord(int shardId, RandomGenerator random) {
    List<Long> positions = new ArrayList<>();
    RecordHandler handler =
        new RecordHandler() {
          @Override
          public void onRecord(long position, ByteString payload) {
            WalRecord record = Records.parseRecord(WalRecord.parser(), payload);
            if (record.getShardId() == shardId) {
              positions.add(
                  skipDataBytes(position, random.nextInt(payload.size() + 2 * Integer.BYTES)));
            }
          }

          @Override
          public void onDamagedBatch(CorruptionException earlierDamage) {}
        };
    WalEnvironment environment =
        new WalEnvironment(
            files.copyToDisk(scratchDisk),
            task -> {},
            task -> {},
            FlushPacer.NONE,
            new SimpleMeterRegistry(),
            failure -> {});
    WriteAheadLog.open(settings, environment, handler).close();
    return positions;
  }

  /**
   * Returns the position of the data byte that {@code byteCount} others separate from the start.
   */
  private long skipDataBytes(long startPosition, int byteCount) {
    int sectorBytes = settings.sectorBytes();
    int dataBytes = sectorBytes - Long.BYTES;
    long offset = Math.max(0, startPosition % sectorBytes - Long.BYTES) + byteCount;
    return (startPosition / sectorBytes + offset / dataBytes) * sectorBytes
        + Long.BYTES
        + offset % dataBytes;
  }
}
