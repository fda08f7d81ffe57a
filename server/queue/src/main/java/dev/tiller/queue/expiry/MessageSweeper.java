package dev.tiller.queue.expiry;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.expiry.StaleMessages.Head;
import dev.tiller.queue.expiry.StaleMessages.Outcome;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.MessageTtls;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.StoredMessage;
import dev.tiller.queue.ordering.TailAdmitter;
import dev.tiller.queue.ordering.TailPageRequest;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.QueueRowOrBuilder;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.queue.runtime.WorkBudget.Reservation;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.ScanResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Removes the expired messages that no worker asks for. It scans the key rows of each queue with a
 * TTL, and reads the first messages of the keys that are old enough. Queues take turns page by
 * page.
 */
public final class MessageSweeper implements ShardComponent {
  private static final int SWEEPS_PER_TTL = 4;
  private static final long MAX_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);

  /** Paces the pages in which nothing has expired. */
  private static final int IDLE_ROWS_PER_MS = 5;

  /** A key with ever more expired messages must not keep the sweep at its page. */
  private static final int MAX_STEPS_PER_PAGE = 256;

  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final TailAdmitter tailAdmitter;
  private final MessageTtls ttls;
  private final StaleMessages staleMessages;
  private final Map<Integer, Sweep> lastSweeps = new HashMap<>();

  /** The running sweeps. The first one has a page in progress. */
  private final ArrayDeque<Sweep> runningSweeps = new ArrayDeque<>();

  /** The actions that wait for the scan of the queue rows. Null once it has ended. */
  private @Nullable List<Runnable> scanWaiters = new ArrayList<>();

  private boolean scanStarted;
  private int pendingRemovalCount;

  /** Scans see every message that was stored before this tick, because its batch has committed. */
  private long committedTickMs;

  /** Of the removals since the last wait for a commit, which many small queues thus share. */
  private long unpacedBytes;

  /** Creates an idle sweeper. */
  public MessageSweeper(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      TailAdmitter tailAdmitter,
      MessageTtls ttls,
      StaleMessages staleMessages) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
    this.tailAdmitter = tailAdmitter;
    this.ttls = ttls;
    this.staleMessages = staleMessages;
  }

  @Override
  public void onTick() {
    startScan();
    ttls.stopRemovedQueueTtls(() -> {});
    ttls.storeLongPauses();
    Map<Integer, Long> ttlMsByQueue = findShortestTtls();
    lastSweeps
        .entrySet()
        .removeIf(
            entry -> !ttlMsByQueue.containsKey(entry.getKey()) && entry.getValue().cursor == null);
    ttlMsByQueue.keySet().removeIf(this::isAwaitingRemoval);
    ttlMsByQueue.forEach(this::startSweepIfDue);
    if (ttlMsByQueue.keySet().stream().anyMatch(this::mayHaveMessages)) {
      metadata.limitTickClockLag(runtime.timing.tickMs());
    }
  }

  /**
   * Runs {@code action} once the open batch has the effect of every TTL that the catalog has
   * removed. A shard must not confirm a removal earlier: the controller then accepts a new TTL,
   * which would count from the start of the old one.
   */
  public void runAfterTtlRemovals(Runnable action) {
    if (scanWaiters == null) {
      pendingRemovalCount++;
      ttls.stopRemovedQueueTtls(
          () -> {
            pendingRemovalCount--;
            action.run();
          });
    } else {
      scanWaiters.add(() -> runAfterTtlRemovals(action));
      startScan();
    }
  }

  /** A confirmation covers the range before the split, so each child must inherit its effect. */
  @Override
  public boolean isReadyToSplit(List<Long> splitKeys) {
    return pendingRemovalCount == 0 && (scanWaiters == null || scanWaiters.isEmpty());
  }

  /**
   * Returns whether only messages behind unexpired heads can have a TTL, and no head has left since
   * the sweep that found so.
   */
  private boolean isAwaitingRemoval(int queueId) {
    Sweep last = lastSweeps.get(queueId);
    QueueState queue = keys.getQueues().findLoadedQueue(queueId);
    return last != null
        && queue != null
        && last.foundOnlyHiddenTtls
        && ttls.getQueueTtlMs(queueId) == 0
        && queue.getCounts().getMaxExpiryTickMs() < last.startTickMs
        && countRemovals(queueId) == last.startRemovalCount;
  }

  private long countRemovals(int queueId) {
    QueueState queue = keys.getQueues().findLoadedQueue(queueId);
    return queue == null
        ? Long.MIN_VALUE
        : queue.getCounts().getStoredTotal() - queue.getCounts().getMessageCount();
  }

  private void startScan() {
    if (!scanStarted) {
      scanStarted = true;
      TableScan.scanTable(runtime, Tables.QUEUE, runtime.range, this::loadQueues, this::finishScan);
    }
  }

  private void finishScan() {
    List<Runnable> waiters = requireNonNull(scanWaiters);
    scanWaiters = null;
    waiters.forEach(Runnable::run);
  }

  /** A sweep loads each queue with a TTL that has messages. */
  private boolean mayHaveMessages(int queueId) {
    QueueState queue = keys.getQueues().findLoadedQueue(queueId);
    if (queue == null) {
      return false;
    }
    // Otherwise an empty part of a split queue would log its clock for ever.
    keys.getQueues().recountIfEstimated(queue);
    return queue.mayHaveDueMessages();
  }

  private void loadQueues(List<Row> queueRows, Runnable continuation) {
    for (Row row : queueRows) {
      int queueId = RouteKeys.getQueueId(row.key().routeKey());
      QueueRow counts = RowCodec.parseRow(QueueRow.parser(), row.value());
      if (counts.hasTtlStartTickMs()) {
        ttls.addStartedQueue(queueId);
      }
      if (counts.getMinMessageTtlMs() != 0 && !runtime.catalog.isDeleted(queueId)) {
        keys.getQueues().getQueue(queueId);
      }
    }
    continuation.run();
  }

  private Map<Integer, Long> findShortestTtls() {
    Map<Integer, Long> ttlMsByQueue = new HashMap<>();
    for (int queueId :
        runtime.catalog.findQueuesWithMessageTtl(
            RouteKeys.getQueueId(runtime.range.start()),
            RouteKeys.getQueueId(runtime.range.end() - 1))) {
      ttlMsByQueue.put(queueId, ttls.getQueueTtlMs(queueId));
    }
    if (metadata.getRow().getHasMessageTtls()) {
      for (QueueState queue : keys.getQueues().listLoadedQueues()) {
        long ttlMs = queue.getCounts().getMinMessageTtlMs();
        if (ttlMs != 0 && !runtime.catalog.isDeleted(queue.queueId)) {
          ttlMsByQueue.merge(queue.queueId, ttlMs, MessageTtls::selectShorterTtlMs);
        }
      }
    }
    return ttlMsByQueue;
  }

  private void startSweepIfDue(int queueId, long ttlMs) {
    Sweep last = lastSweeps.get(queueId);
    long intervalMs = Math.min(MAX_INTERVAL_MS, ttlMs / SWEEPS_PER_TTL);
    if (last == null
        || (last.cursor == null
            && (last.incomplete
                || last.queueTtlMs != ttls.getQueueTtlMs(queueId)
                || metadata.getTickClockMs() - last.startTickMs >= intervalMs))) {
      Sweep sweep = new Sweep(queueId, ttlMs);
      lastSweeps.put(queueId, sweep);
      runningSweeps.add(sweep);
      if (runningSweeps.size() == 1) {
        sweep.scanPage();
      }
    }
  }

  private void continueSweeps() {
    Sweep previous = runningSweeps.remove();
    if (previous.cursor != null) {
      runningSweeps.add(previous);
    }
    if (!runningSweeps.isEmpty()) {
      runningSweeps.element().scanPage();
    }
  }

  /** One pass over a queue's keys. */
  private final class Sweep {
    private final int queueId;
    private final long ttlMs;
    private final long queueTtlMs;
    private final long startRemovalCount;
    private final long endNumber = metadata.getRow().getNextNumber();
    private final long startTickMs = metadata.getTickClockMs();
    private final long visibleTickMs = committedTickMs;

    /** Null once the pass has ended. */
    private @Nullable RowKey cursor;

    /** The pass has left an expired message behind. */
    private boolean incomplete;

    /** The pass has left a key whose messages with their own TTL a later pass must remove. */
    private boolean hasRemainingTtls;

    /** The pass was complete, and every own TTL had passed before it. */
    private boolean foundOnlyHiddenTtls;

    /** The pass has visited the messages of the tail that may have expired. */
    private boolean tailVisited;

    /** A full disk has kept the pass from a part of the tail. */
    private boolean tailSkipped;

    private int pageStepCount;
    private long pauseMs;

    Sweep(int queueId, long ttlMs) {
      this.queueId = queueId;
      this.ttlMs = ttlMs;
      queueTtlMs = ttls.getQueueTtlMs(queueId);
      startRemovalCount = countRemovals(queueId);
      cursor = RowKey.of(Tables.KEY, runtime.getQueueRange(queueId).start());
    }

    /** The pages of the tail come first. Their messages join their keys, and leave at once. */
    void scanPage() {
      if (!tailVisited && metadata.getRow().getHasTails() && !runtime.catalog.isDeleted(queueId)) {
        tailAdmitter.admitPage(
            queueId,
            new TailPageRequest(
                endNumber, ttlMs, runtime.sizes.pageRows(), this::shouldAdmit, this::onTailPage));
      } else {
        onTailPage(List.of());
      }
    }

    /** An unexpired message needs a key row only if it may precede an expired one. */
    private boolean shouldAdmit(KeyEntry entry, StoredMessage message) {
      if (ttls.isExpired(entry, message.attributes())) {
        boolean blocked = staleMessages.isDeadLetterQueueFull(entry);
        incomplete |= blocked;
        return !blocked;
      }
      if (!ttls.mayPrecedeOwnTtl(entry.queue, message)) {
        return false;
      }
      tailSkipped |= runtime.store.isDiskFull();
      return !runtime.store.isDiskFull();
    }

    private void onTailPage(List<KeyEntry> entries) {
      if (entries.isEmpty()) {
        tailVisited = true;
        scanKeyRows();
        return;
      }
      pageStepCount = 0;
      pauseMs = 1L + entries.size() / IDLE_ROWS_PER_MS;
      resolveKeys(entries, () -> finishPage(cursor));
    }

    /** Removes the expired messages of acquired keys, and releases the keys. */
    private void resolveKeys(List<KeyEntry> entries, Runnable onFinished) {
      ArrayDeque<Head> heads = new ArrayDeque<>();
      entries.forEach(entry -> heads.add(new Head(entry, 1)));
      resolveHeads(
          heads,
          () -> {
            entries.forEach(keys::releaseKey);
            onFinished.run();
          });
    }

    private void scanKeyRows() {
      RowKey to = RowKey.of(Tables.KEY, runtime.getQueueRange(queueId).end());
      TableScan.scanReservedPage(runtime, requireNonNull(cursor), to, 1, this::onPage);
    }

    private void onPage(ScanResult page, Reservation reservation) {
      pageStepCount = 0;
      pauseMs = 1L + page.rows().size() / IDLE_ROWS_PER_MS;
      if (runtime.catalog.isDeleted(queueId)) {
        reservation.release();
        finishPage(null);
        return;
      }
      if (page.rows().isEmpty()
          && !metadata.getRow().getHasMessageTtls()
          && !metadata.getRow().getHasTails()) {
        // An empty queue stays out of memory.
        reservation.release();
        finishPage(page.nextKey());
        return;
      }
      DependentTask reads = new DependentTask();
      QueueState queue = keys.getQueues().acquireQueue(queueId, reads);
      List<KeyEntry> entries =
          page.rows().stream()
              .filter(this::mayHaveExpired)
              .map(row -> keys.acquireKey(row.key().routeKey(), row.key().suffix(), reads))
              .toList();
      reads.start(
          () -> {
            if ((!page.rows().isEmpty() || queue.hasTail())
                && !runtime.catalog.isDeleted(queueId)) {
              ttls.startQueueTtl(queue);
            }
            resolveKeys(
                entries,
                () -> {
                  reservation.release();
                  if (page.nextKey() == null) {
                    forgetExpiredTtls(queue);
                  }
                  finishPage(page.nextKey());
                });
          });
    }

    /** The wall clock only saves reads. A key from its future is read, too. */
    private boolean mayHaveExpired(Row row) {
      long storedAtMs = RowCodec.parseRow(KeyRow.parser(), row.value()).getHeadStoredAtMs();
      long ageMs = runtime.loop.getWallClockMs() - storedAtMs;
      return ageMs < 0 || ageMs >= ttlMs;
    }

    /** Reads about a page of messages per step, and twice as many of a key after each removal. */
    private void resolveHeads(ArrayDeque<Head> heads, Runnable onFinished) {
      if (heads.isEmpty() || pageStepCount++ == MAX_STEPS_PER_PAGE) {
        incomplete |= !heads.isEmpty();
        onFinished.run();
        return;
      }
      List<Head> step = new ArrayList<>();
      long byteCount = 0;
      while (!heads.isEmpty() && byteCount < runtime.sizes.pageBytes()) {
        Head head = heads.remove();
        step.add(head);
        byteCount += head.maxCount * estimateMessageBytes(head.entry);
      }
      long stepBytes = byteCount;
      Runnable next = () -> resolveHeads(heads, onFinished);
      runtime.reserveMove(
          stepBytes,
          reservation ->
              staleMessages.resolveHeads(
                  step,
                  () -> {
                    if (addChangedKeys(step, heads)) {
                      pauseMs = 0;
                      unpacedBytes += stepBytes;
                      runtime.store.afterCommit(reservation::release);
                    } else {
                      reservation.release();
                    }
                    runPaced(next);
                  }));
    }

    private void runPaced(Runnable next) {
      if (unpacedBytes >= runtime.sizes.pageBytes()) {
        unpacedBytes = 0;
        runtime.store.afterCommit(next);
      } else {
        runtime.scheduleTask(0, next);
      }
    }

    /** Adds the changed keys that have messages left, and returns whether any key has changed. */
    private boolean addChangedKeys(List<Head> step, ArrayDeque<Head> heads) {
      boolean changed = false;
      for (Head head : step) {
        incomplete |= head.getOutcome() == Outcome.BLOCKED;
        hasRemainingTtls |= head.getOutcome() == Outcome.UNCHANGED && head.mayHaveOwnTtls;
        if (head.getOutcome() == Outcome.CHANGED) {
          changed = true;
          long fittingCount = 1 + runtime.sizes.pageBytes() / estimateMessageBytes(head.entry);
          if (head.entry.getMessageCount() > 0) {
            heads.add(new Head(head.entry, (int) Math.min(2L * head.maxCount, fittingCount)));
          }
        }
      }
      return changed;
    }

    private long estimateMessageBytes(KeyEntry entry) {
      return (long) entry.getMaxMessageBytes() + entry.getBaseBytes();
    }

    /** Ends a queue's sweeps once each message's own TTL had passed before a complete pass. */
    private void forgetExpiredTtls(QueueState queue) {
      QueueRowOrBuilder counts = queue.getCounts();
      if (counts.getMinMessageTtlMs() == 0
          || counts.getMaxExpiryTickMs() >= startTickMs
          || incomplete
          || tailSkipped
          || runtime.catalog.isDeleted(queueId)) {
        return;
      }
      if (counts.getMaxExpiryTickMs() >= visibleTickMs) {
        runtime.store.afterCommit(() -> committedTickMs = Math.max(committedTickMs, startTickMs));
      } else if (hasRemainingTtls) {
        foundOnlyHiddenTtls = true;
      } else {
        keys.getQueues().editCounts(queue).clearMinMessageTtlMs().clearMaxExpiryTickMs();
        runtime.store.requestCommit();
      }
    }

    private void finishPage(@Nullable RowKey nextKey) {
      runtime.scheduleTask(
          pauseMs,
          () -> {
            cursor = nextKey;
            continueSweeps();
          });
    }
  }
}
