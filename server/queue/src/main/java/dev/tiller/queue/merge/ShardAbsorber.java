package dev.tiller.queue.merge;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.AbsorbShards;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Call;
import org.jspecify.annotations.Nullable;

/** Handles {@link AbsorbShards}. The next service has the wider range, and recovers as usual. */
public final class ShardAbsorber {
  private final ShardRuntime runtime;
  private final ShardRow.Builder row;

  /** The call that the next seal executes. */
  private @Nullable Call pendingCall;

  /** Creates the handler of one shard. */
  public ShardAbsorber(ShardRuntime runtime, ShardMetadata metadata) {
    this.runtime = runtime;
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
      pendingCall = call;
      runtime.store.requestCommit();
    }
  }

  /** Call it after every other write of the seal, except that of the shard row. */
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
    if (!ShardMetadata.mayBeAbsorbed(row, request.getOldEndKey())) {
      row.getMergesBuilder().setFirstKey(request.getOldEndKey());
    }
    row.getMergesBuilder().setRangeVersion(request.getRangeVersion());
    for (ByteString value : request.getFinalRowsList()) {
      ShardRow finalRow = RowCodec.parseRow(ShardRow.parser(), value);
      FinalRows.raiseCounters(row, finalRow);
      runtime.store.getCutClock().raiseNumber(finalRow.getCutNumber());
    }
    runtime.respondAfterCommit(call, Response.newBuilder());
  }
}
