package dev.tiller.queue.outbox;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.queue.runtime.CoalescingTimer;
import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides committed outbox records among one {@link TransferStream} per destination range. */
final class TransferSender {
  private final ShardRuntime runtime;
  private final Outbox outbox;
  private final CoalescingTimer routingTimer;
  private final CoalescingTimer resumeTimer;
  private final Int2ObjectMap<TransferStream> streamsByShard = new Int2ObjectOpenHashMap<>();
  private final List<OutboxRecord> unroutedRecords = new ArrayList<>();

  TransferSender(ShardRuntime runtime, Outbox outbox) {
    this.runtime = runtime;
    this.outbox = outbox;
    routingTimer = runtime.createTimer(this::refreshRouting);
    resumeTimer = runtime.createTimer(this::resumeStreams);
    Runnable rangeListener = this::onRangesChanged;
    runtime.router.addRangeListener(rangeListener);
    runtime.addStopAction(() -> runtime.router.removeRangeListener(rangeListener));
  }

  /** Transfers committed records, which are in position order. */
  void sendRecords(List<OutboxRecord> records) {
    List<TransferStream> idleStreams = new ArrayList<>();
    long nowMs = runtime.loop.getMonotonicMs();
    for (OutboxRecord record : records) {
      record.group.transferStartMs = Math.min(record.group.transferStartMs, nowMs);
      TransferStream stream = findStream(record.routeKey);
      if (stream == null) {
        unroutedRecords.add(record);
        routingTimer.scheduleWithin(0);
      } else if (stream.addRecord(record)) {
        idleStreams.add(stream);
      }
    }
    idleStreams.forEach(TransferStream::sendTransfers);
  }

  /**
   * Returns whether all {@code messages} have one route key, in another shard whose stream has no
   * backlog. One watermark then covers them all, even after a split or a deferral.
   */
  boolean canSendTogether(List<MessageView> messages) {
    long routeKey = messages.get(0).routeKey();
    TransferStream stream = runtime.range.contains(routeKey) ? null : findStream(routeKey);
    if (stream == null || stream.hasBacklog()) {
      return false;
    }
    for (int index = 1; index < messages.size(); index++) {
      if (messages.get(index).routeKey() != routeKey) {
        return false;
      }
    }
    return true;
  }

  /** Ends the state {@code BLOCKING} of a group. */
  void unblockGroup(OutputGroup group, OutputGroup.State newState) {
    group.state = newState;
    resumeTimer.scheduleWithin(0);
  }

  boolean isRefusingSends(long routeKey) {
    TransferStream stream = findStream(routeKey);
    return stream != null && stream.isRefusingSends(RouteKeys.getQueueId(routeKey));
  }

  boolean isRefusingCopies(long routeKey) {
    TransferStream stream = findStream(routeKey);
    return stream != null
        && (stream.isWindowFull() || stream.hasReportedFullDisk(RouteKeys.getQueueId(routeKey)));
  }

  boolean hasReportedRefusal(long routeKey) {
    TransferStream stream = findStream(routeKey);
    return stream != null && stream.hasReportedRefusal(RouteKeys.getQueueId(routeKey));
  }

  boolean hasReportedFullDisk(long routeKey) {
    TransferStream stream = findStream(routeKey);
    return stream != null && stream.hasReportedFullDisk(RouteKeys.getQueueId(routeKey));
  }

  /** Returns whether the last attempt to reach the shard with {@code routeKey} has failed. */
  boolean isStalled(long routeKey) {
    TransferStream stream = findStream(routeKey);
    return stream == null ? !unroutedRecords.isEmpty() : stream.isStalled();
  }

  boolean isOutOfSpace(long routeKey) {
    TransferStream stream = findStream(routeKey);
    return stream != null && stream.isOutOfSpace(RouteKeys.getQueueId(routeKey));
  }

  int findBlockingQueueId(long routeKey) {
    TransferStream stream = findStream(routeKey);
    return stream == null ? 0 : stream.getBlockingQueueId();
  }

  private @Nullable TransferStream findStream(long routeKey) {
    ShardLocation destination = runtime.router.getTable().findShard(routeKey);
    if (destination == null) {
      return null;
    }
    TransferStream stream = streamsByShard.get(destination.getShardId());
    if (stream == null) {
      stream = new TransferStream(runtime, outbox, destination);
      streamsByShard.put(destination.getShardId(), stream);
    }
    return stream;
  }

  /**
   * Reroutes records before any later one can reach a new range. Otherwise: (1) record 5 waits in
   * the stream of the old range; (2) record 6 goes to the new right half and raises its watermark;
   * (3) record 5 arrives there and is skipped as a duplicate.
   */
  private void onRangesChanged() {
    List<OutboxRecord> records = new ArrayList<>(unroutedRecords);
    unroutedRecords.clear();
    int streamCount = streamsByShard.size();
    for (Iterator<TransferStream> streams = streamsByShard.values().iterator();
        streams.hasNext(); ) {
      TransferStream stream = streams.next();
      if (stream.hasStaleRange()) {
        records.addAll(stream.close());
        streams.remove();
      }
    }
    if (streamsByShard.size() < streamCount) {
      // The outputs of a prepared commit may no longer belong to one shard.
      outbox.getPrepares().fallBackAll();
    }
    records.sort(Comparator.comparingLong(record -> record.position));
    sendRecords(records);
  }

  private void resumeStreams() {
    List.copyOf(streamsByShard.values()).forEach(TransferStream::sendTransfers);
  }

  private void refreshRouting() {
    if (!unroutedRecords.isEmpty()) {
      runtime.router.refreshRouting();
      routingTimer.scheduleWithin(runtime.router.getSettings().maxRetryDelayMs());
    }
  }
}
