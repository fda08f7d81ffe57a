package dev.tiller.queue.outbox;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.PositionIssuer;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.wire.QueryWatermark;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this shard knows of each shard that has transferred to it. All of it stays in memory. */
public final class TransferSources {
  // Upper bounds on encoded sizes. SOURCE_BYTES has the key, the descriptor and all scalar fields.
  private static final long SOURCE_BYTES = 89;
  private static final long QUEUE_WATERMARK_BYTES = 18;

  private final ShardRuntime runtime;
  private final ShardRow.Builder shardRow;
  private final Long2ObjectMap<Source> sources = new Long2ObjectOpenHashMap<>();

  private boolean recovered;

  /** One source shard. */
  public static final class Source {
    private final long startKey;
    private long watermark;

    /** The lower watermarks of the queues whose records the source has skipped. */
    private Map<Integer, Long> watermarksByQueue = Map.of();

    private long issuerId;
    private long completedBelow;
    private long minEpoch;
    private long minEpochLeaderId;
    private int generation;
    private @Nullable DependentTask lastOperation;

    private Source(long startKey) {
      this.startKey = startKey;
    }

    /** Returns whether {@code record}, which has its original queue, is a duplicate. */
    public boolean isStored(RecordView record) {
      return record.position()
          <= getQueueWatermark(RouteKeys.getQueueId(record.message().routeKey()));
    }

    /** Returns the lowest watermark of the queues that the transfer with {@code header} covers. */
    public long getMinWatermark(TransferHeader header) {
      long minWatermark = watermark;
      for (Map.Entry<Integer, Long> entry : watermarksByQueue.entrySet()) {
        if (!header.skippedQueueIds().contains(entry.getKey())) {
          minWatermark = Math.min(minWatermark, entry.getValue());
        }
      }
      return minWatermark;
    }

    private long getQueueWatermark(int queueId) {
      return watermarksByQueue.isEmpty()
          ? watermark
          : watermarksByQueue.getOrDefault(queueId, watermark);
    }

    /** Returns {@link #watermarksByQueue} after a transfer that ends at {@code lastPosition}. */
    private Map<Integer, Long> computeQueueWatermarks(TransferHeader header, long lastPosition) {
      Map<Integer, Long> watermarks = new TreeMap<>();
      for (int queueId : watermarksByQueue.keySet()) {
        watermarks.put(queueId, Math.max(getQueueWatermark(queueId), lastPosition));
      }
      for (int queueId : header.skippedQueueIds()) {
        watermarks.put(queueId, getQueueWatermark(queueId));
      }
      watermarks.values().removeIf(position -> position >= Math.max(watermark, lastPosition));
      return watermarks;
    }

    /**
     * Returns whether only the source can tell if the records of {@code issuer} are stored: either
     * the watermark's issuer came later, or it belongs to a history that a restore has lost.
     */
    public boolean isOverlapping(PositionIssuer issuer) {
      return issuerId != issuer.id()
          && issuerId != issuer.successorId()
          && watermark >= Math.max(1, issuer.firstPosition());
    }

    /** Returns a response with the watermarks and their issuer. */
    public TransferResponse.Builder describeWatermark() {
      return TransferResponse.newBuilder()
          .setWatermark(watermark)
          .putAllWatermarksByQueue(watermarksByQueue)
          .setWatermarkIssuerId(issuerId);
    }

    /** Returns whether a later leader of the source has queried the watermark. */
    public boolean isFenced(long epoch) {
      return epoch < minEpoch;
    }

    /** Also refuses a second leader with one epoch, which only a rollback of the source causes. */
    public boolean isFenced(QueryWatermark query) {
      return isFenced(query.getSourceEpoch())
          || (query.getSourceEpoch() == minEpoch
              && minEpochLeaderId != 0
              && query.getSourceLeaderId() != minEpochLeaderId);
    }

    /** Returns whether an appended operation has not yet run. */
    public boolean hasWaitingOperation() {
      return lastOperation != null && !lastOperation.isFinished();
    }

    /** Orders {@code operation} after those passed here before. */
    public void appendOperation(DependentTask operation) {
      operation.runAfter(lastOperation);
      lastOperation = operation;
    }

    /** Records that the source's commits below {@code position} are complete. */
    public void advanceCompletion(long position) {
      completedBelow = Math.max(completedBelow, position);
    }

    private void recordEpoch(long epoch) {
      generation = Math.max(generation, EpochGenerations.getGeneration(epoch));
    }

    boolean isComplete(long position) {
      return position < completedBelow;
    }
  }

  public TransferSources(ShardRuntime runtime, ShardMetadata metadata) {
    shardRow = metadata.getRow();
    this.runtime = runtime;
  }

  /** Reads the watermarks, then runs {@code onRecovered}. */
  public void recoverWatermarks(Runnable onRecovered) {
    TableScan.scanTable(
        runtime,
        Tables.WATERMARK,
        runtime.range,
        (rows, continuation) -> {
          rows.forEach(this::recoverWatermark);
          continuation.run();
        },
        () -> {
          recovered = true;
          onRecovered.run();
        });
  }

  public boolean isRecovered() {
    return recovered;
  }

  /** Returns the source whose range starts at {@code startKey}. */
  public Source getSource(long startKey) {
    return sources.computeIfAbsent(startKey, Source::new);
  }

  /** Returns whether {@code epoch} is refused for every source, since its watermarks are gone. */
  public boolean isObsolete(long epoch) {
    return EpochGenerations.getGeneration(epoch) < shardRow.getMinSourceGeneration();
  }

  /**
   * Refuses the generations below {@code minGeneration}, and deletes the rows that only they used.
   */
  public void trimWatermarks(int minGeneration) {
    if (minGeneration <= shardRow.getMinSourceGeneration()) {
      return;
    }
    shardRow.setMinSourceGeneration(minGeneration);
    for (Source source : List.copyOf(sources.values())) {
      if (source.generation < minGeneration && !source.hasWaitingOperation()) {
        sources.remove(source.startKey);
        runtime.store.delete(
            Tables.createKey(Tables.WATERMARK, runtime.range.start(), source.startKey));
      }
    }
  }

  /** Stores in the open batch the watermarks after a transfer that ends at {@code lastPosition}. */
  public void advanceWatermark(Source source, TransferHeader header, long lastPosition) {
    if (!source.watermarksByQueue.isEmpty() || !header.skippedQueueIds().isEmpty()) {
      source.watermarksByQueue = source.computeQueueWatermarks(header, lastPosition);
    }
    if (lastPosition > source.watermark) {
      source.watermark = lastPosition;
      source.issuerId = header.issuer().id();
    }
    source.recordEpoch(header.sourceEpoch());
    writeRow(runtime.range.start(), source);
  }

  /** Stores in the open batch that the source's epochs below that of {@code query} are refused. */
  public void fenceEarlierEpochs(Source source, QueryWatermark query) {
    source.minEpoch = query.getSourceEpoch();
    source.minEpochLeaderId = query.getSourceLeaderId();
    source.recordEpoch(query.getSourceEpoch());
    writeRow(runtime.range.start(), source);
  }

  /**
   * Copies the watermarks and fences for the shard that starts at {@code splitKey}, and tells it
   * that this shard's commits below {@code nextOutboxPosition} are complete.
   */
  public void writeChildRows(long splitKey, long nextOutboxPosition) {
    getSource(runtime.range.start()).advanceCompletion(nextOutboxPosition);
    for (Source source : sources.values()) {
      writeRow(splitKey, source);
    }
  }

  /** Returns an upper bound on the bytes that the known sources add to a split for one child. */
  public long estimateChildBytes() {
    return sources.values().stream()
        .mapToLong(source -> SOURCE_BYTES + QUEUE_WATERMARK_BYTES * source.watermarksByQueue.size())
        .sum();
  }

  private void recoverWatermark(Row row) {
    checkState(
        row.key().routeKey() == runtime.range.start(),
        "watermark %s is not of this shard",
        row.key());
    WatermarkRow watermark = RowCodec.parseRow(WatermarkRow.parser(), row.value());
    Source source = getSource(Tables.getLeadingNumber(row.key()));
    source.watermark = watermark.getPosition();
    source.watermarksByQueue = watermark.getPositionsByQueueMap();
    source.issuerId = watermark.getIssuerId();
    source.completedBelow = watermark.getCompletedBelow();
    source.minEpoch = watermark.getMinEpoch();
    source.generation = watermark.getGeneration();
    source.minEpochLeaderId = watermark.getMinEpochLeaderId();
  }

  private void writeRow(long shardStartKey, Source source) {
    WatermarkRow row =
        WatermarkRow.newBuilder()
            .setPosition(source.watermark)
            .putAllPositionsByQueue(source.watermarksByQueue)
            .setIssuerId(source.issuerId)
            .setCompletedBelow(source.completedBelow)
            .setMinEpoch(source.minEpoch)
            .setGeneration(source.generation)
            .setMinEpochLeaderId(source.minEpochLeaderId)
            .build();
    runtime.store.put(
        Tables.createKey(Tables.WATERMARK, shardStartKey, source.startKey), row.toByteString());
  }
}
