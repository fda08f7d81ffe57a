package dev.tiller.raft;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Yields the committed entries in order, reading back those that are not in memory. */
final class ApplyCursor {
  private final RaftLog log;
  private final LogReadSizer readSizer;
  private final long maxReadBytes;
  private final ArrayDeque<Entry> readBuffer = new ArrayDeque<>(0);
  private long appliedIndex;
  private ReadState readState = ReadState.IDLE;

  ApplyCursor(RaftLog log, RaftSettings settings) {
    this.log = log;
    readSizer = new LogReadSizer(log::getAppendedBytes, settings.maxAppendBytes());
    maxReadBytes = settings.maxAppendBytes() + settings.maxInflightBytes();
    appliedIndex = log.getCommitIndex();
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  @Nullable Entry pollEntry(Predicate<Entry> canApply) {
    if (appliedIndex == log.getCommitIndex()) {
      return null;
    }
    if (!readBuffer.isEmpty() || log.isCached(appliedIndex + 1)) {
      Entry entry =
          readBuffer.isEmpty() ? log.getCachedEntry(appliedIndex + 1) : readBuffer.getFirst();
      if (!canApply.test(entry)) {
        return null;
      }
      readBuffer.poll();
      appliedIndex++;
      return entry;
    }
    if (readState == ReadState.IDLE) {
      readState = ReadState.PENDING;
      log.readEntries(
          appliedIndex + 1,
          log.getCommitIndex(),
          readSizer.startRead(maxReadBytes),
          this::onEntriesRead);
    }
    return null;
  }

  void onTick() {
    readState = readState.clearFailure();
  }

  private void onEntriesRead(List<Entry> entries) {
    readState = ReadState.ofResult(entries);
    if (!entries.isEmpty() && entries.get(0).index() == appliedIndex + 1) {
      readBuffer.addAll(entries);
    }
  }
}
