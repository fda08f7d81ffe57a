package dev.tiller.storage.wal;

import static dev.tiller.storage.wal.WalFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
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

  @Test
  void outageIsNoCorruptionIfThePageCacheHasTheOtherBlocks() {
    long position = fixture.appendDurableRecord(10);
    Segment segment = fixture.findSegment(position);
    FakeFileSystem.FakeFile file = fixture.fileSystem.openFile(segment.getFileName());
    file.cachedOffset =
        WalFormat.alignUp(position - segment.startPosition(), SETTINGS.blockBytes());
    file.failsAllReads = true;

    assertThatThrownBy(fixture::reopenLog).isExactlyInstanceOf(StorageException.class);

    file.failsAllReads = false;
    assertThat(fixture.reopenLog()).containsOnlyKeys(position);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.25, 0.5, 0.9})
  void intermittentReadErrorsAreNoCorruption(double errorProbability) {
    assertReadErrorsAreNoCorruption(() -> fixture.random.nextDouble() < errorProbability);
  }

  /** Like a disk with several paths, of which one has failed. */
  @ParameterizedTest
  @ValueSource(ints = {0b01, 0b011, 0b0111})
  void periodicReadErrorsAreNoCorruption(int errorBits) {
    int period = Integer.bitCount(errorBits) + 1;
    AtomicInteger readCount = new AtomicInteger();
    assertReadErrorsAreNoCorruption(
        () -> ((errorBits >> (readCount.getAndIncrement() % period)) & 1) == 1);
  }

  private void assertReadErrorsAreNoCorruption(BooleanSupplier isReadFailing) {
    long position = fixture.appendDurableRecord(1000);
    fixture.fileSystem.interceptor =
        operation -> {
          if (operation == FakeFileSystem.Operation.READ && isReadFailing.getAsBoolean()) {
            throw new IOException("Input/output error");
          }
        };

    for (int attempt = 0; attempt < 1000; attempt++) {
      try {
        assertThat(fixture.reopenLog()).containsOnlyKeys(position);
      } catch (StorageException failure) {
        assertThat(failure).as("attempt %d", attempt).isNotInstanceOf(CorruptionException.class);
      }
    }
  }

  private void makeUnreadable(long position) {
    Segment segment = fixture.findSegment(position);
    fixture.fileSystem.openFile(segment.getFileName()).unreadableOffset =
        position - segment.startPosition();
  }
}
