package dev.tiller.verifier.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.verifier.recording.RecordedEvent.Answer;
import dev.tiller.verifier.verification.Item;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFilesTest {
  private static final Item ITEM = new Item(1, 2, 3);
  private static final List<RecordedEvent> EVENTS =
      List.of(
          new RecordedEvent.SendInvoked(4, ITEM),
          new RecordedEvent.SendCompleted(2, Answer.UNKNOWN),
          new RecordedEvent.ResendUndetected(2),
          new RecordedEvent.Delivered(5, ITEM, 6, 7, 8, 9),
          new RecordedEvent.CommitInvoked(5, Collections.nCopies(1000, ITEM)),
          new RecordedEvent.CommitCompleted(5, Answer.REFUSED),
          new RecordedEvent.FinalState(1, 5));

  @TempDir Path directory;

  @Test
  void eventsOfUnclosedWritersAreMergedInTimeOrderAcrossChunks() throws IOException {
    AtomicLong clock = new AtomicLong();
    List<RecordedEvent> written = new ArrayList<>();
    List<RecordedEvent> read = new ArrayList<>();
    try (HistoryWriter first = new HistoryWriter(directory, "first", clock::incrementAndGet);
        HistoryWriter second = new HistoryWriter(directory, "second", clock::incrementAndGet)) {
      for (int index = 0; index < 8000; index++) {
        written.add(EVENTS.get(index % EVENTS.size()));
        (index % 3 == 0 ? first : second).appendEvent(written.get(index));
      }
      HistoryReader.readEvents(directory, (event, timeNanos) -> read.add(event));
    }

    assertThat(directory.resolve("second.history")).hasSize(2L * HistoryWriter.CHUNK_BYTES);
    assertThat(read).isEqualTo(written);
  }

  @Test
  void truncatedFileIsRefused() throws IOException {
    Files.write(directory.resolve("process.history"), new byte[100]);

    assertThatThrownBy(() -> HistoryReader.readEvents(directory, (event, timeNanos) -> {}))
        .hasMessageContaining("truncated at 100 bytes");
  }
}
