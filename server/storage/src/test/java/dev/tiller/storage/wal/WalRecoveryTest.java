package dev.tiller.storage.wal;

import static dev.tiller.storage.wal.WalFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.FakeFileSystem.FakeFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalRecoveryTest {
  private WalFixture fixture = new WalFixture(1);

  @Test
  void tornBatchIsDiscardedAsAWhole() {
    long durable = fixture.appendDurableRecord(10);
    fixture.appendRecord(10);
    long torn = fixture.appendDurableRecord(100);
    zeroSector(torn + 2 * SETTINGS.sectorBytes());

    assertThat(fixture.reopenLog()).containsOnlyKeys(durable);
  }

  @Test
  void unwrittenSectorBeforeALaterBatchIsCorruption() {
    long position = fixture.appendDurableRecord(100);
    fixture.appendDurableRecord(10);
    zeroSector(position);

    assertThatThrownBy(fixture::reopenLog)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("precedes the batch");
  }

  @Test
  void lostSectorOfADurableBatchIsCorruptionAtAnyTimeWithAnEndMarker() {
    fixture.log.setEndMarkerRequired(true);
    long position = fixture.appendRecord(100);
    while (fixture.notifications.stream().noneMatch(durable -> durable > position)) {
      fixture.runRandomTask();
    }
    fixture.fileSystem.losePower(fixture.random, SETTINGS.sectorBytes());
    assertThat(fixture.reopenLog()).containsOnlyKeys(position);

    zeroSector(position + SETTINGS.sectorBytes());

    assertThatThrownBy(fixture::reopenLog).isInstanceOf(CorruptionException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 1000})
  void lostAdjacentBlocksEraseNoDurableRecordWithAnEndMarker(int blockCount) throws IOException {
    // The last batches take each position relative to the ends of the first segments.
    for (int recordCount = 1; recordCount <= 20; recordCount++) {
      fixture = new WalFixture(recordCount);
      fixture.log.setEndMarkerRequired(true);
      long position = 0;
      for (int index = 0; index < recordCount; index++) {
        position = fixture.appendDurableRecord(index % 3 == 1 ? 50 : 10);
      }
      long startPosition = WalFormat.alignDown(position, SETTINGS.blockBytes());
      long allocatedBytes =
          Manifest.decode(fixture.fileSystem.readFile(Manifest.FILE_NAME)).getEndPosition()
              - startPosition;
      for (int offset = 0;
          offset < Math.min(allocatedBytes, (long) blockCount * SETTINGS.blockBytes());
          offset += SETTINGS.sectorBytes()) {
        zeroSector(startPosition + offset);
      }

      assertThatThrownBy(fixture::reopenLog, "recordCount=%d", recordCount)
          .isInstanceOf(CorruptionException.class);
    }
  }

  @Test
  void endMarkerIsCorruptOnlyIfBothOfItsBlocksAre() {
    fixture.log.setEndMarkerRequired(true);
    long position = fixture.appendDurableRecord(10);
    byte[] content = fixture.fileSystem.openFile(EndMarker.FILE_NAME).content;

    content[0] ^= 1;
    assertThat(fixture.reopenLog()).containsOnlyKeys(position);
    content[SETTINGS.blockBytes()] ^= 1;
    assertThatThrownBy(fixture::reopenLog).hasMessageContaining("end-marker is damaged");
    content[0] ^= 1;
    assertThat(fixture.reopenLog()).containsOnlyKeys(position);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void unreadableBlockOfTheEndMarkerCountsAsDamaged(int blockIndex) {
    fixture.log.setEndMarkerRequired(true);
    long position = fixture.appendDurableRecord(10);
    FakeFileSystem.FakeFile marker = fixture.fileSystem.openFile(EndMarker.FILE_NAME);

    marker.unreadableOffset = (long) blockIndex * SETTINGS.blockBytes();
    assertThat(fixture.reopenLog()).containsOnlyKeys(position);
    marker.failsAllReads = true;
    assertThatThrownBy(fixture::reopenLog).hasMessageContaining("end-marker is damaged");
  }

  @Test
  void acceptedLossOfTheEndIsReportedOnce() {
    fixture.log.setEndMarkerRequired(true);
    zeroSector(fixture.appendDurableRecord(10));
    List<CorruptionException> reports = new ArrayList<>();

    fixture.reopenLogWith(
        new RecordHandler() {
          @Override
          public void onRecord(long position, ByteString payload) {}

          @Override
          public void onEndUnconfirmed(CorruptionException damage) {
            reports.add(damage);
          }
        });

    assertThat(reports).hasSize(1);
    assertThat(fixture.reopenLog()).isEmpty();
  }

  @Test
  void recordWaitsUntilTheEndMarkerHasSpace() {
    fixture.log.setEndMarkerRequired(true);
    fixture.fileSystem.failOn(FakeFileSystem.Operation.REPLACE, "No space left on device");
    long position = fixture.appendDurableRecord(10);
    assertThat(fixture.notifications).isEmpty();

    fixture.fileSystem.clearInterceptor();
    fixture.log.retryAllocation();
    fixture.runAllTasks();

    assertThat(fixture.log.getDurablePosition()).isGreaterThan(position);
    assertThat(fixture.fatalErrors).isEmpty();
  }

  @Test
  void everyBitFlipInTheDataOfTheLastBatchIsCorruption() {
    long startPosition = fixture.log.getAppendPosition();
    fixture.appendRecord(100);
    long endPosition = fixture.log.getAppendPosition();
    fixture.runAllTasks();

    for (long position = startPosition; position < endPosition; position++) {
      if (position % SETTINGS.sectorBytes() >= WalFormat.STAMP_BYTES) {
        for (int bitIndex = 0; bitIndex < Byte.SIZE; bitIndex++) {
          fixture.flipBit(position, bitIndex);
          assertThatThrownBy(fixture::reopenLog).isInstanceOf(CorruptionException.class);
          fixture.flipBit(position, bitIndex);
        }
      }
    }
  }

  @Test
  void everyMissingOrTruncatedFileIsCorruption() {
    fixture.appendDurableRecord(3000);

    for (String name : fixture.fileSystem.listFiles()) {
      FakeFile file = fixture.fileSystem.files.remove(name);
      assertThatThrownBy(fixture::reopenLog, name).isInstanceOf(CorruptionException.class);
      fixture.fileSystem.openFile(name).content =
          Arrays.copyOf(file.content, file.content.length - 1);
      assertThatThrownBy(fixture::reopenLog, name).isInstanceOf(CorruptionException.class);
      fixture.fileSystem.files.put(name, file);
    }
  }

  @Test
  void replayedRecordsAreDurableEvenIfTheKilledProcessNeverSyncedThem() {
    long position = fixture.appendRecord(200);
    fixture.flushTasks.remove().run();
    assertThat(fixture.reopenLog()).containsOnlyKeys(position);

    fixture.fileSystem.losePower(fixture.random, SETTINGS.sectorBytes());

    assertThat(fixture.reopenLog()).containsOnlyKeys(position);
  }

  @Test
  void replayedRecordsAreDurableEvenIfTheirSyncFailed() {
    long position = fixture.appendRecord(200);
    fixture.flushTasks.remove().run();
    fixture.fileSystem.files.values().forEach(FakeFileSystem.FakeFile::dropDirtyBytes);
    assertThat(fixture.reopenLog()).containsOnlyKeys(position);

    fixture.fileSystem.losePower(fixture.random, SETTINGS.sectorBytes());

    assertThat(fixture.reopenLog()).containsOnlyKeys(position);
  }

  private void zeroSector(long position) {
    Segment segment = fixture.findSegment(position);
    int offset =
        (int) (WalFormat.alignDown(position, SETTINGS.sectorBytes()) - segment.startPosition());
    byte[] content = fixture.fileSystem.openFile(segment.getFileName()).content;
    Arrays.fill(content, offset, offset + SETTINGS.sectorBytes(), (byte) 0);
  }
}
