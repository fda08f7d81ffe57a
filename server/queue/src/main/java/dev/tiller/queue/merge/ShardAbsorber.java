package dev.tiller.queue.merge;

import dev.tiller.protocol.wire.AbsorbShards;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.outbox.EpochGenerations;
import dev.tiller.queue.outbox.TransferSources;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Handles {@link AbsorbShards}. The next service has the wider range, and recovers as usual. */
public final class ShardAbsorber {
  private final ShardRuntime runtime;
  private final ShardMetadata metadata;
  private final TransferSources sources;
  private final ShardRow.Builder row;

  /** The call that the next seal executes. */
  private @Nullable Call pendingCall;

  /** Creates the handler of one shard. */
  public ShardAbsorber(ShardRuntime runtime, ShardMetadata metadata, TransferSources sources) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.sources = sources;
    row = metadata.getRow();
  }

  /** Handles a broker's request. */
  public void onAbsorbShards(Call call) {
    AbsorbShards request = call.getRequest().getTransfer().getAbsorbShards();
    if (request.getStartKey() != runtime.range.start()) {
      call.fail(runtime.createWrongShard());
    } else if (request.getRangeVersion() <= row.getMerges().getRangeVersion()) {
      runtime.respondAfterCommit(call, Response.newBuilder());
    } else if (pendingCall != null || request.getOldEndKey() != runtime.range.end()) {
      call.fail(FailureCode.UNAVAILABLE, "shard " + runtime.shardId + " has split or is merging");
    } else {
      refuseEarlierGenerations(request);
      pendingCall = call;
      runtime.store.requestCommit();
    }
  }

  /** Call it after every other write of the seal. It may replace the shard row. */
  public void beforeSeal() {
    Call call = pendingCall;
    if (call == null) {
      return;
    }
    pendingCall = null;
    AbsorbShards request = call.getRequest().getTransfer().getAbsorbShards();
    if (row.getRetiredVersion() != 0
        || !runtime.store.tryExtendRange(request.getNewEndKey(), request.getRangeVersion())) {
      call.fail(FailureCode.UNAVAILABLE, "shard " + runtime.shardId + " cannot merge yet");
      return;
    }
    List<ShardRow> finalRows = parseFinalRows(request);
    finalRows.forEach(finalRow -> runtime.store.getCutClock().raiseNumber(finalRow.getCutNumber()));
    metadata.writeRow(current -> createMergedRow(current, request, finalRows));
    runtime.respondAfterCommit(call, Response.newBuilder());
  }

  /**
   * Refuses the transfers from before the drain, whose generation the retired shards have logged.
   * Otherwise: (1) a transfer to this shard is delayed; (2) a split gives its route keys to a part,
   * which stores its repetition; (3) the merge restores its end key, without that part's watermark.
   */
  private void refuseEarlierGenerations(AbsorbShards request) {
    parseFinalRows(request).stream()
        .mapToInt(finalRow -> EpochGenerations.getGeneration(finalRow.getEpoch()))
        .min()
        .ifPresent(sources::trimWatermarks);
  }

  /**
   * The running service must not see this row, because the merge may never commit. Otherwise: (1)
   * its empty outbox reports all positions below the raised one as complete; (2) the next leader,
   * without the merge, assigns one of them; (3) the destination ignores that commit's hold.
   */
  private static ShardRow createMergedRow(
      ShardRow current, AbsorbShards request, List<ShardRow> finalRows) {
    ShardRow.Builder merged = current.toBuilder();
    if (!ShardMetadata.mayBeAbsorbed(current, request.getOldEndKey())) {
      merged.getMergesBuilder().setFirstKey(request.getOldEndKey());
    }
    merged.getMergesBuilder().setRangeVersion(request.getRangeVersion());
    finalRows.forEach(finalRow -> FinalRows.raiseCounters(merged, finalRow));
    return merged.build();
  }

  private static List<ShardRow> parseFinalRows(AbsorbShards request) {
    return request.getFinalRowsList().stream()
        .map(value -> RowCodec.parseRow(ShardRow.parser(), value))
        .toList();
  }
}
