package dev.tiller.queue.expiry;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.queue.enqueue.DelayedMessages;
import dev.tiller.queue.ordering.KeyEntry;
import dev.tiller.queue.ordering.KeyStates;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.TailEditor;
import dev.tiller.queue.ordering.TailSearch;
import dev.tiller.queue.rows.IdleStateRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a queue's state TTL, one page at a time. A state has no timestamp. Instead a sweep gives
 * it an idle state row, which the key's next commit deletes. A later sweep deletes the state if
 * that row is older than the TTL and the key has no message.
 *
 * <p>Ages are on the tick clock, so a jump of a machine's clock deletes nothing.
 */
public final class StateSweeper {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final KeyTable keys;
  private final KeyStates states;
  private final DelayedMessages delayedMessages;
  private final KeyActivity activity;

  /** Creates a sweeper. */
  public StateSweeper(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      KeyStates states,
      TailEditor tails,
      DelayedMessages delayedMessages,
      KeyActivity activity) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.keys = keys;
    this.states = states;
    tails.setAppendListener(activity::recordChange);
    this.delayedMessages = delayedMessages;
    this.activity = activity;
    delayedMessages.setInsertListener(activity::recordChange);
  }

  /** Sweeps one page, then passes the start of the next one, or null, to {@code callback}. */
  void sweepPage(RowKey from, Consumer<@Nullable RowKey> callback) {
    QueueDescriptor queue = runtime.catalog.findQueue(RouteKeys.getQueueId(from.routeKey()));
    if (queue == null || queue.getSettings().getStateTtlMs() == 0) {
      callback.accept(null);
      return;
    }
    PageSweep sweep = new PageSweep(queue, activity.startTracking());
    long endKey = runtime.getQueueRange(queue.getQueueId()).end();
    // After this commit, reads see every change that preceded the tracking.
    runtime.store.afterCommit(
        () ->
            TableScan.scanReservedPage(
                runtime,
                from,
                RowKey.of(from.table(), endKey),
                1,
                (page, reservation) ->
                    sweep.inspectRows(
                        page.rows(),
                        () -> {
                          reservation.release();
                          callback.accept(page.nextKey());
                        })));
  }

  /** Reads what it needs about the keys of one page, then changes them all in one task. */
  private final class PageSweep {
    private final QueueDescriptor queue;
    private final QueueSettings settings;
    private final QueueState queueState;
    private final LongSet changedRouteKeys;
    private final DependentTask reads = new DependentTask();
    private final List<RowKey> missingIdleRows = new ArrayList<>();
    private final List<KeyEntry> overdueKeys = new ArrayList<>();

    PageSweep(QueueDescriptor queue, LongSet changedRouteKeys) {
      this.queue = queue;
      settings = queue.getSettings();
      queueState = keys.getQueues().acquireQueue(queue.getQueueId(), reads);
      this.changedRouteKeys = changedRouteKeys;
    }

    void inspectRows(List<Row> stateRows, Runnable onFinished) {
      for (Row row : stateRows) {
        RowKey idleKey = row.key().withTable(Tables.IDLE_STATE);
        reads.addDependency();
        runtime.store.get(
            idleKey,
            value -> {
              onIdleRowRead(idleKey, value);
              reads.resolveDependency();
            });
      }
      reads.start(() -> searchTail(onFinished));
    }

    private void searchTail(Runnable onFinished) {
      TailSearch search = new TailSearch(runtime, 0);
      List<TailSearch.KeyMessages> tailMessages =
          overdueKeys.stream().map(entry -> search.addKey(entry, 0)).toList();
      search.start(
          () -> {
            search.close();
            changeRows(tailMessages);
            onFinished.run();
          });
    }

    private void changeRows(List<TailSearch.KeyMessages> tailMessages) {
      activity.stopTracking();
      if (Objects.equals(queue, runtime.catalog.findQueue(queue.getQueueId()))) {
        writeIdleRows();
        for (int index = 0; index < overdueKeys.size(); index++) {
          if (isUnused(overdueKeys.get(index)) && tailMessages.get(index).getCount() == 0) {
            deleteState(overdueKeys.get(index));
          }
        }
      }
      overdueKeys.forEach(keys::releaseKey);
    }

    private void onIdleRowRead(RowKey idleKey, @Nullable ByteString value) {
      IdleStateRow row = value == null ? null : RowCodec.parseRow(IdleStateRow.parser(), value);
      if (row == null || row.getGeneration() != settings.getStateTtlGeneration()) {
        missingIdleRows.add(idleKey);
        return;
      }
      // The row may have been written at the end of its tick.
      long minAgeMs = metadata.getTickClockMs() - row.getTickClockMs() - runtime.timing.tickMs();
      if (minAgeMs >= settings.getStateTtlMs()) {
        overdueKeys.add(keys.acquireKey(idleKey.routeKey(), idleKey.suffix(), reads));
        reads.addDependency();
        delayedMessages.findFirstDueMs(
            idleKey.routeKey(),
            idleKey.suffix(),
            dueMs -> {
              dueMs.ifPresent(unused -> changedRouteKeys.add(idleKey.routeKey()));
              reads.resolveDependency();
            });
      }
    }

    private void writeIdleRows() {
      if (runtime.store.isDiskReserveLow()) {
        return;
      }
      ByteString value =
          IdleStateRow.newBuilder()
              .setTickClockMs(metadata.getTickClockMs())
              .setGeneration(settings.getStateTtlGeneration())
              .build()
              .toByteString();
      for (RowKey idleKey : missingIdleRows) {
        if (!changedRouteKeys.contains(idleKey.routeKey())) {
          runtime.store.put(idleKey, value);
          keys.getQueues().editCounts(queueState).setHasIdleStates(true);
        }
      }
    }

    private boolean isUnused(KeyEntry entry) {
      return entry.getMessageCount() == 0 && !changedRouteKeys.contains(entry.routeKey);
    }

    private void deleteState(KeyEntry entry) {
      states.writeState(entry, null);
      runtime.store.delete(entry.getRowKey().withTable(Tables.IDLE_STATE));
    }
  }
}
