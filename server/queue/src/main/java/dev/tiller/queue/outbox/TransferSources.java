package dev.tiller.queue.outbox;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.PositionIssuer;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.wire.EpochWatermark;
import dev.tiller.protocol.wire.PositionRange;
import dev.tiller.protocol.wire.QueryWatermark;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.rows.EarlierWatermarksRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Row;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What this shard knows of each shard that has transferred to it. All of it stays in memory. */
public final class TransferSources {
  /** Bounds a source's memory. The restored records of still earlier issuers are stored again. */
  private static final int MAX_EARLIER_ISSUERS = 16;

  // Upper bounds on encoded sizes. SOURCE_BYTES has the keys and descriptors of both rows,
  // completed_below and min_epoch.
  private static final long SOURCE_BYTES = 80;
  private static final long WATERMARK_BYTES = 22;
  private static final long FIRST_EPOCH_BYTES = 20;
  private static final long QUEUE_WATERMARK_BYTES = 18;

  private final ShardRuntime runtime;
  private final Long2ObjectMap<Source> sources = new Long2ObjectOpenHashMap<>();

  private boolean recovered;

  /** One source shard. */
  public static final class Source {
    private final long startKey;
    private long watermark;

    /** The lower watermarks of the queues whose records the source has skipped. */
    private Map<Integer, Long> watermarksByQueue = Map.of();

    /** Copies of the watermarks that apply only to the records of one issuer, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Source> earlierWatermarksByIssuer =
        new Long2ObjectLinkedOpenHashMap<>(0);

    private final DeniedPrepares deniedPrepares = new DeniedPrepares();

    private long issuerId;
    private long firstEpoch;
    private long firstEpochPosition;
    private long completedBelow;
    private long minEpoch;
    private @Nullable DependentTask lastOperation;

    private Source(long startKey) {
      this.startKey = startKey;
    }

    /** Returns the position up to which the source's records for this shard are stored. */
    public long getWatermark() {
      return watermark;
    }

    /** Returns the watermark for the records of {@code issuer}, if they do not overlap it. */
    public long getWatermark(PositionIssuer issuer) {
      return issuer.id() == issuerId || issuer.successorId() == issuerId
          ? watermark
          : Math.max(0, Math.min(watermark, issuer.firstPosition() - 1));
    }

    /** Returns whether {@code record}, which has its original queue, is a duplicate. */
    public boolean isStored(PositionIssuer issuer, RecordView record) {
      int queueId = RouteKeys.getQueueId(record.message().routeKey());
      Source earlier = earlierWatermarksByIssuer.get(issuer.id());
      return record.position() <= getQueueWatermark(issuer, queueId)
          || (earlier != null && record.position() <= earlier.getQueueWatermark(issuer, queueId));
    }

    /** Returns the lowest watermark of the queues that the transfer with {@code header} covers. */
    public long getMinWatermark(TransferHeader header) {
      long minWatermark = getWatermark(header.issuer());
      for (Map.Entry<Integer, Long> entry : watermarksByQueue.entrySet()) {
        if (!header.skippedQueueIds().contains(entry.getKey())) {
          minWatermark = Math.min(minWatermark, entry.getValue());
        }
      }
      return minWatermark;
    }

    /** Returns the part of the watermark that can cover records of {@code recordIssuerId}. */
    private long getMaxStoredPosition(long recordIssuerId) {
      if (recordIssuerId == issuerId) {
        return watermark;
      }
      Source earlier = earlierWatermarksByIssuer.get(recordIssuerId);
      if (earlier != null) {
        return Math.min(watermark, earlier.watermark);
      }
      boolean mayBeEvicted = earlierWatermarksByIssuer.size() == MAX_EARLIER_ISSUERS;
      return mayBeEvicted ? watermark : 0;
    }

    private long getQueueWatermark(PositionIssuer issuer, int queueId) {
      return watermarksByQueue.isEmpty()
          ? getWatermark(issuer)
          : Math.min(getWatermark(issuer), watermarksByQueue.getOrDefault(queueId, watermark));
    }

    /** Returns {@link #watermarksByQueue} after a transfer that ends at {@code lastPosition}. */
    private Map<Integer, Long> computeQueueWatermarks(TransferHeader header, long lastPosition) {
      PositionIssuer issuer = header.issuer();
      Map<Integer, Long> watermarks = new TreeMap<>();
      for (int queueId : watermarksByQueue.keySet()) {
        watermarks.put(queueId, Math.max(getQueueWatermark(issuer, queueId), lastPosition));
      }
      for (int queueId : header.skippedQueueIds()) {
        watermarks.put(queueId, getQueueWatermark(issuer, queueId));
      }
      watermarks
          .values()
          .removeIf(position -> position >= Math.max(getWatermark(issuer), lastPosition));
      return watermarks;
    }

    /**
     * Returns whether only the source can tell if the records of {@code issuer} are stored: either
     * the watermark's issuer came later, or it belongs to a history that a restore has lost.
     */
    public boolean isOverlapping(PositionIssuer issuer) {
      return issuer.replacedId() != issuerId && getWatermark(issuer) < watermark;
    }

    /** Returns a response with the watermarks, their issuer and the denied prepares. */
    public TransferResponse.Builder describeWatermark() {
      return TransferResponse.newBuilder()
          .setWatermark(watermark)
          .putAllWatermarksByQueue(watermarksByQueue)
          .setWatermarkIssuerId(issuerId)
          .addAllDeniedPrepares(deniedPrepares.getRanges())
          .addAllEarlierWatermarks(
              earlierWatermarksByIssuer.values().stream().map(Source::describeFirstEpoch).toList());
    }

    private EpochWatermark describeFirstEpoch() {
      return EpochWatermark.newBuilder()
          .setIssuerId(issuerId)
          .setEpoch(firstEpoch)
          .setPosition(firstEpochPosition)
          .setLastPosition(watermark)
          .build();
    }

    /** Returns whether a later leader of the source has queried the watermark. */
    public boolean isFenced(long epoch) {
      return epoch < minEpoch;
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

    boolean isComplete(long position) {
      return position < completedBelow;
    }

    private void advancePositions(TransferHeader header, long lastPosition) {
      if (!watermarksByQueue.isEmpty() || !header.skippedQueueIds().isEmpty()) {
        watermarksByQueue = computeQueueWatermarks(header, lastPosition);
      }
      watermark = Math.max(getWatermark(header.issuer()), lastPosition);
    }

    /** Keeps an existing entry, which is at least as high because it is never replaced. */
    private void addEarlierWatermark(WatermarkRow row) {
      Source earlier = new Source(startKey);
      earlier.loadPositions(row);
      earlierWatermarksByIssuer.putIfAbsent(earlier.issuerId, earlier);
      if (earlierWatermarksByIssuer.size() > MAX_EARLIER_ISSUERS) {
        earlierWatermarksByIssuer.removeFirst();
      }
    }

    private void loadPositions(WatermarkRow row) {
      watermark = row.getPosition();
      watermarksByQueue = row.getPositionsByQueueMap();
      issuerId = row.getIssuerId();
      firstEpoch = row.getFirstEpoch();
      firstEpochPosition = row.getFirstEpochPosition();
    }

    private long estimateWatermarkBytes() {
      return WATERMARK_BYTES
          + (firstEpoch == 0 ? 0 : FIRST_EPOCH_BYTES)
          + QUEUE_WATERMARK_BYTES * watermarksByQueue.size()
          + earlierWatermarksByIssuer.values().stream()
              .mapToLong(Source::estimateWatermarkBytes)
              .sum();
    }

    private WatermarkRow.Builder encodePositions() {
      return WatermarkRow.newBuilder()
          .setPosition(watermark)
          .putAllPositionsByQueue(watermarksByQueue)
          .setIssuerId(issuerId)
          .setFirstEpoch(firstEpoch)
          .setFirstEpochPosition(firstEpochPosition);
    }
  }

  public TransferSources(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  /** Reads the watermarks, then runs {@code onRecovered}. */
  public void recoverWatermarks(Runnable onRecovered) {
    DependentTask recovery = new DependentTask();
    scanRows(Tables.WATERMARK, this::recoverWatermark, recovery);
    scanRows(Tables.EARLIER_WATERMARKS, this::recoverEarlierWatermarks, recovery);
    recovery.start(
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

  /** Stores in the open batch the watermarks after a transfer that ends at {@code lastPosition}. */
  public void advanceWatermark(Source source, TransferHeader header, long lastPosition) {
    boolean replacesIssuer =
        source.issuerId != header.issuer().id()
            && lastPosition > source.getWatermark(header.issuer());
    Source earlier = source.earlierWatermarksByIssuer.get(header.issuer().id());
    if (earlier != null) {
      earlier.advancePositions(header, lastPosition);
    }
    if (replacesIssuer && source.watermark > 0) {
      source.addEarlierWatermark(source.encodePositions().build());
    }
    if (earlier != null || replacesIssuer) {
      writeEarlierWatermarks(runtime.range.start(), source);
    }
    source.advancePositions(header, lastPosition);
    if (replacesIssuer) {
      // What a lost history has completed says nothing about this issuer's commits.
      source.completedBelow = header.completedBelow();
      source.issuerId = header.issuer().id();
      source.firstEpoch = header.sourceEpoch();
      source.firstEpochPosition = 0;
    }
    if (source.issuerId == header.issuer().id()
        && source.firstEpoch == header.sourceEpoch()
        && header.skippedQueueIds().isEmpty()) {
      source.firstEpochPosition = Math.max(source.firstEpochPosition, lastPosition);
    }
    writeRow(runtime.range.start(), source);
  }

  /** Stores in the open batch that the source's epochs below {@code epoch} are refused. */
  public void fenceEarlierEpochs(Source source, long epoch) {
    source.minEpoch = epoch;
    writeRow(runtime.range.start(), source);
  }

  /**
   * Stores in the open batch the parts of the prepares of {@code query} above the watermarks. Their
   * issuers must be fenced.
   */
  public void denyUnstoredPrepares(Source source, QueryWatermark query) {
    // A transfer with a prepare skips no queue, so only a fallback is stored above this position.
    long queueWatermark =
        source.watermarksByQueue.entrySet().stream()
            .filter(entry -> entry.getKey() >= RouteKeys.getQueueId(query.getMinRouteKey()))
            .filter(entry -> entry.getKey() <= RouteKeys.getQueueId(query.getMaxRouteKey()))
            .mapToLong(Map.Entry::getValue)
            .reduce(source.watermark, Math::min);
    boolean changed = false;
    for (PositionRange range : query.getPreparesList()) {
      long storedPosition =
          Math.min(queueWatermark, source.getMaxStoredPosition(range.getIssuerId()));
      long firstPosition = Math.max(range.getFirstPosition(), storedPosition + 1);
      changed |=
          source.deniedPrepares.addRange(range.toBuilder().setFirstPosition(firstPosition).build());
    }
    if (changed) {
      source.deniedPrepares.evictOldestRanges(source.watermark);
      writeEarlierWatermarks(runtime.range.start(), source);
    }
  }

  /**
   * Copies the watermarks and fences for the shard that starts at {@code splitKey}, and tells it
   * that this shard's commits below {@code nextOutboxPosition} are complete.
   */
  public void writeChildRows(long splitKey, long nextOutboxPosition) {
    getSource(runtime.range.start()).advanceCompletion(nextOutboxPosition);
    for (Source source : sources.values()) {
      writeRow(splitKey, source);
      writeEarlierWatermarks(splitKey, source);
    }
  }

  /** Returns an upper bound on the bytes that the known sources add to a split for one child. */
  public long estimateChildBytes() {
    return sources.values().stream()
        .mapToLong(
            source ->
                SOURCE_BYTES
                    + source.estimateWatermarkBytes()
                    + source.deniedPrepares.estimateEncodedBytes())
        .sum();
  }

  private void scanRows(int table, Consumer<Row> rowHandler, DependentTask recovery) {
    recovery.addDependency();
    TableScan.scanTable(
        runtime,
        table,
        runtime.range,
        (rows, continuation) -> {
          rows.forEach(rowHandler);
          continuation.run();
        },
        recovery::resolveDependency);
  }

  private void recoverWatermark(Row row) {
    WatermarkRow watermark = RowCodec.parseRow(WatermarkRow.parser(), row.value());
    Source source = getSource(Tables.getLeadingNumber(row.key()));
    source.loadPositions(watermark);
    source.completedBelow = watermark.getCompletedBelow();
    source.minEpoch = watermark.getMinEpoch();
  }

  private void recoverEarlierWatermarks(Row row) {
    EarlierWatermarksRow earlier = RowCodec.parseRow(EarlierWatermarksRow.parser(), row.value());
    Source source = getSource(Tables.getLeadingNumber(row.key()));
    earlier.getWatermarksList().forEach(source::addEarlierWatermark);
    earlier.getDeniedPreparesList().forEach(source.deniedPrepares::addRange);
  }

  private void writeRow(long shardStartKey, Source source) {
    WatermarkRow row =
        source
            .encodePositions()
            .setCompletedBelow(source.completedBelow)
            .setMinEpoch(source.minEpoch)
            .build();
    runtime.store.put(
        Tables.createKey(Tables.WATERMARK, shardStartKey, source.startKey), row.toByteString());
  }

  private void writeEarlierWatermarks(long shardStartKey, Source source) {
    List<PositionRange> deniedRanges = source.deniedPrepares.getRanges();
    if (!source.earlierWatermarksByIssuer.isEmpty() || !deniedRanges.isEmpty()) {
      EarlierWatermarksRow.Builder row =
          EarlierWatermarksRow.newBuilder().addAllDeniedPrepares(deniedRanges);
      source
          .earlierWatermarksByIssuer
          .values()
          .forEach(earlier -> row.addWatermarks(earlier.encodePositions()));
      runtime.store.put(
          Tables.createKey(Tables.EARLIER_WATERMARKS, shardStartKey, source.startKey),
          row.build().toByteString());
    }
  }
}
