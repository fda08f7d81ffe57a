package dev.tiller.protocol.waits;

import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.LoopTimes;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.protocol.wire.WaitReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/** The most recent waits and incidents of one broker or client. Thread-safe. */
public final class WaitLog {
  /** The oldest entries beyond these counts are dropped, which keeps a report under 256 KiB. */
  static final int MAX_WAIT_COUNT = 4096;

  private static final int MAX_INCIDENT_COUNT = 512;

  /** Receives each entry, under the log's lock. */
  public interface Listener {
    default void onWait(Wait wait) {}

    default void onIncident(Incident incident) {}
  }

  private record Entry<T>(long sequence, T value) {}

  private final Listener listener;
  private final Deque<Entry<Wait>> waits = new ArrayDeque<>();
  private final Deque<Entry<Incident>> incidents = new ArrayDeque<>();
  private final List<LoopTimes> loopTimes = new ArrayList<>();
  private long lastSequence;

  /** Creates a log without a listener, for readers in this process. */
  public WaitLog() {
    this(0, new Listener() {});
  }

  /** Creates a log whose sequences exceed those of a process that ended before {@code startMs}. */
  public WaitLog(long startMs, Listener listener) {
    this.listener = listener;
    lastSequence = startMs * MAX_WAIT_COUNT;
  }

  /** Returns the retained entries that follow {@code afterSequence}, which is 0 for all. */
  public synchronized WaitReport.Builder createReport(long afterSequence) {
    return WaitReport.newBuilder()
        .setLastSequence(lastSequence)
        .addAllWaits(listValuesAfter(waits, afterSequence))
        .addAllIncidents(listValuesAfter(incidents, afterSequence))
        .addAllLoops(loopTimes);
  }

  /** Returns the loop index for {@link #addWindow}. */
  synchronized int addLoop() {
    loopTimes.add(LoopTimes.getDefaultInstance());
    return loopTimes.size() - 1;
  }

  synchronized void addWindow(int loopIndex, LoopTimes times, Collection<Wait> longestWaits) {
    loopTimes.set(loopIndex, times);
    for (Wait wait : longestWaits) {
      addEntry(waits, wait, MAX_WAIT_COUNT);
      listener.onWait(wait);
    }
  }

  synchronized void addIncident(Incident incident) {
    addEntry(incidents, incident, MAX_INCIDENT_COUNT);
    listener.onIncident(incident);
  }

  private <T> void addEntry(Deque<Entry<T>> entries, T value, int maxCount) {
    if (entries.size() == maxCount) {
      entries.removeFirst();
    }
    entries.add(new Entry<>(++lastSequence, value));
  }

  private static <T> List<T> listValuesAfter(Deque<Entry<T>> entries, long sequence) {
    return entries.stream().filter(entry -> entry.sequence > sequence).map(Entry::value).toList();
  }
}
