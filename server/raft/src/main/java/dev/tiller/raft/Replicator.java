package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.AppendResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Sends the leader's log to one follower. While the follower's position is known, entries are
 * pipelined up to a byte limit; otherwise heartbeats probe for it.
 */
final class Replicator {
  /** The congestion window grows by one byte for this many flushed bytes. */
  private static final int FLUSHED_BYTES_PER_WINDOW_BYTE = 4;

  private record InflightRequest(long lastIndex, long sizeBytes, long sendTick) {}

  private final LocalReplica local;
  private final RaftLog log;
  private final FollowerProgress progress;
  private final LogReadSizer readSizer;
  private final ArrayDeque<InflightRequest> inflightRequests = new ArrayDeque<>();
  private long inflightBytes;
  private long nextIndex;
  private boolean isPipelining = true;
  private boolean isSendingSnapshot;

  /** Whether committed entries were still unsent when the follower last flushed a request. */
  private boolean isCatchingUp;

  /**
   * Halves when a request is lost, and grows with each flushed one. All groups share one link, and
   * without this limit their repeated windows would keep overflowing its queue.
   */
  private long congestionWindowBytes;

  private ReadState readState = ReadState.IDLE;
  private long readStartTick;

  Replicator(LocalReplica local, int followerId) {
    this.local = local;
    this.log = local.getLog();
    progress = new FollowerProgress(followerId, local.getSettings().electionTicks());
    readSizer = new LogReadSizer(log::getAppendedBytes, local.getSettings().maxAppendBytes());
    nextIndex = log.getLastIndex() + 1;
    congestionWindowBytes = local.getSettings().getCatchUpWindowBytes();
  }

  FollowerProgress getProgress() {
    return progress;
  }

  long getSentIndex() {
    return nextIndex - 1;
  }

  /** Returns whether the follower responds and its position is known. */
  boolean isReplicating() {
    return isPipelining && progress.isActive();
  }

  /** Returns whether the follower's next entries wait for a WAL read that seems to hang. */
  boolean isReadStalled() {
    return readState == ReadState.PENDING
        && nextIndex <= log.getLastIndex()
        && !log.isCached(nextIndex)
        && log.isReadOverdue(readStartTick);
  }

  void onTick() {
    progress.onTick();
    readState = readState.clearFailure();
    sendEntries();
    sendHeartbeat();
  }

  void onResponse(AppendResponse response) {
    if (response.rejectedIndex() == 0) {
      onAccepted(response);
    } else if (response.rejectedIndex() > progress.getAcceptedIndex()) {
      onRejected(response);
    }
  }

  void onSnapshotTransferEnded() {
    isSendingSnapshot = false;
  }

  /** Sends no entries until the follower reports its position. */
  void stopPipelining() {
    startProbing(log.getLastIndex());
  }

  void sendHeartbeat() {
    probeIfCompacted();
    sendRequest(List.of());
  }

  void sendEntries() {
    probeIfCompacted();
    while (isPipelining && nextIndex <= log.getLastIndex() && inflightBytes < getWindowBytes()) {
      if (!log.isCached(nextIndex)) {
        if (readState == ReadState.IDLE && requestSendPermit()) {
          readState = ReadState.PENDING;
          readStartTick = log.getTickCount();
          int readBytes = readSizer.startRead(getWindowBytes() - inflightBytes);
          log.readEntries(nextIndex, log.getLastIndex(), readBytes, this::onEntriesRead);
        }
        return;
      }
      if (!requestSendPermit()) {
        return;
      }
      sendNextEntries(log.getLastIndex(), log::getCachedEntry);
    }
  }

  private boolean requestSendPermit() {
    return local.requestSendPermit(progress.getId(), /* isRenewal= */ false);
  }

  private long getWindowBytes() {
    RaftSettings settings = local.getSettings();
    return Math.min(
        congestionWindowBytes,
        isCatchingUp ? settings.getCatchUpWindowBytes() : settings.maxInflightBytes());
  }

  /** Sends one request with entries from {@code nextIndex} up to at most {@code lastIndex}. */
  private void sendNextEntries(long lastIndex, LongFunction<Entry> entryByIndex) {
    List<Entry> entries = new ArrayList<>(1);
    long sizeBytes = 0;
    for (long index = nextIndex;
        index <= lastIndex && sizeBytes < local.getSettings().maxAppendBytes();
        index++) {
      Entry entry = entryByIndex.apply(index);
      entries.add(entry);
      sizeBytes += entry.getSizeBytes();
    }
    sendRequest(entries);
  }

  private void onAccepted(AppendResponse response) {
    Invariants.checkOrder(
        "accepted index", response.acceptedIndex(), "last index", log.getLastIndex());
    progress.recordAcknowledgement(response);
    while (!inflightRequests.isEmpty()
        && inflightRequests.element().lastIndex() <= progress.getMatchIndex()) {
      InflightRequest request = inflightRequests.remove();
      if (log.getTickCount() - request.sendTick() > local.getSettings().electionTicks() / 2) {
        local.reportLateAcknowledgement(progress.getId());
      }
      long sizeBytes = request.sizeBytes();
      inflightBytes -= sizeBytes;
      congestionWindowBytes += sizeBytes / FLUSHED_BYTES_PER_WINDOW_BYTE;
      isCatchingUp = nextIndex <= log.getCommitIndex();
    }
    if (!isPipelining || response.acceptedIndex() >= nextIndex) {
      isPipelining = true;
      nextIndex = progress.getAcceptedIndex() + 1;
    }
  }

  private void onRejected(AppendResponse response) {
    long probeIndex =
        Math.max(
            progress.getAcceptedIndex(),
            log.getMetadata().findLastIndex(response.hintIndex(), response.hintTerm()));
    if (probeIndex < log.getBaseIndex()) {
      startProbing(log.getBaseIndex());
      if (!isSendingSnapshot) {
        isSendingSnapshot = true;
        local.sendSnapshot(progress.getId());
      }
    } else if (probeIndex < getSentIndex()) {
      if (isPipelining && progress.getAcceptedIndex() > 0) {
        congestionWindowBytes =
            Math.max(
                local.getSettings().maxAppendBytes(),
                Math.min(inflightBytes, getWindowBytes()) / 2);
      }
      // The rejections of the other pipelined requests yield the same index and send nothing.
      startProbing(probeIndex);
      sendHeartbeat();
    }
  }

  private void onEntriesRead(List<Entry> entries) {
    readState = ReadState.ofResult(entries);
    if (isPipelining && !entries.isEmpty() && entries.get(0).index() == nextIndex) {
      long firstIndex = nextIndex;
      long lastIndex = firstIndex + entries.size() - 1;
      while (nextIndex <= lastIndex
          && local.requestSendPermit(progress.getId(), /* isRenewal= */ nextIndex == firstIndex)) {
        sendNextEntries(lastIndex, index -> entries.get((int) (index - firstIndex)));
      }
    }
    sendEntries();
  }

  private void probeIfCompacted() {
    if (nextIndex <= log.getBaseIndex()) {
      startProbing(log.getBaseIndex());
    }
  }

  private void startProbing(long probeIndex) {
    isPipelining = false;
    nextIndex = probeIndex + 1;
    inflightRequests.clear();
    inflightBytes = 0;
  }

  private void sendRequest(List<Entry> entries) {
    AppendRequest request =
        new AppendRequest(
            getSentIndex(),
            log.getMetadata().getTerm(getSentIndex()),
            entries,
            log.getCommitIndex(),
            progress.getIncarnationToNotify(),
            progress.getBarrierIndex(),
            progress.hasConfirmedVerification()
                ? null
                : log.getMetadata().describeSnapshot(log.getCommitIndex()));
    if (!entries.isEmpty()) {
      nextIndex += entries.size();
      int sizeBytes = request.getSizeBytes();
      inflightRequests.add(new InflightRequest(getSentIndex(), sizeBytes, log.getTickCount()));
      inflightBytes += sizeBytes;
    }
    local.sendMessage(progress.getId(), request);
  }
}
