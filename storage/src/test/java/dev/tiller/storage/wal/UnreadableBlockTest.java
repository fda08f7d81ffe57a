package dev.tiller.storage.wal;

import static dev.tiller.storage.wal.WalFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of one block of the log fail with EIO. */
class UnreadableBlockTest {
  private final WalFixture fixture = new WalFixture(1);

  @Test
  void blockInSpareSpaceCostsNoRecord() {
    long position = fixture.appendDurableRecord(10);
    makeUnreadable(fixture.log.getAppendPosition() + SETTINGS.blockBytes());

    assertThat(fixture.reopenLog()).containsOnlyKeys(position);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void blockOfTheLastBatchIsCorruptionAndNoTornWrite(int blockIndex) {
    long position = fixture.appendDurableRecord(100);
    makeUnreadable(position + (long) blockIndex * SETTINGS.blockBytes());

    assertThatThrownBy(() -> fixture.log.read(position)).isInstanceOf(CorruptionException.class);
    assertThatThrownBy(fixture::reopenLog).isInstanceOf(CorruptionException.class);
  }

  @Test
  void replayContinuesAfterTheBlock() {
    long first = fixture.appendDurableRecord(10);
    makeUnreadable(fixture.appendDurableRecord(10));
    long third = fixture.appendDurableRecord(10);
    List<Object> events = new ArrayList<>();

    fixture.reopenLogWith(
        new RecordHandler() {
          @Override
          public void onRecord(long position, ByteString payload) {
            events.add(position);
          }

          @Override
          public void onDamagedBatch(CorruptionException damage) {}

          @Override
          public void onRecordsLost(long endPosition) {
            events.add("lost");
          }
        });

    assertThat(events).containsExactly(first, "lost", third);
  }

  @Test
  void diskThatFailsEveryReadIsNoCorruption() {
    long position = fixture.appendDurableRecord(10);
    FakeFileSystem.FakeFile file =
        fixture.fileSystem.openFile(fixture.findSegment(position).getFileName());
    file.failsAllReads = true;

    assertThatThrownBy(() -> fixture.log.read(position))
        .isExactlyInstanceOf(StorageException.class);
    assertThatThrownBy(fixture::reopenLog).isExactlyInstanceOf(StorageException.class);

    file.failsAllReads = false;
    assertThat(fixture.reopenLog()).containsOnlyKeys(position);
  }

  private void makeUnreadable(long position) {
    Segment segment = fixture.findSegment(position);
    fixture.fileSystem.openFile(segment.getFileName()).unreadableOffset =
        position - segment.startPosition();
  }
}
